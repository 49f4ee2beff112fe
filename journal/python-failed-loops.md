# The messages of a failed Python loop

An exception that leaves a `for` statement over a batch makes the next receive of its thread or task release that batch, and `with` blocks cover every other form.

This supersedes [the earlier page](bugs/python-failed-loop-reorders.md), whose proof covers only rules that look at the receive alone.

## The problem

Inside `try` and `except`, `for message in receiver.receive_batch()` committed 2, 3, 4, 5, 1. The loop variable kept the failed message
while the next call returned the later ones. C++ has no such fault, because unwinding destroys the batch.

## Options

| Option | Result |
| --- | --- |
| At the next receive, release what seems unused by its reference count | Tried earlier. It released a retry list, and a message that a worker was committing. |
| Document `try` and `finally` | The former state. The obvious loop stayed wrong. |
| A native iterator releases the current and the later messages at the exception | The prototype. It fixed the loop, and had the two faults below. |
| That iterator only marks them, and the thread's next receive releases them | Chosen. |

CPython destroys a loop's iterator while the error indicator is set. That is the evidence that a receive lacks: `break`, `any` and a
finished loop leave the indicator clear.

**The prototype broke exception handlers.** `except BadBatch: message.reject(...)`, `message.release(5)` and even logging `message.tag`
raised `ValueError`, because the message was already released. All of these follow the manual of 639a5f2. A mark leaves the message usable
until the thread receives again, which is the first moment at which a later message could overtake it. The marks are weak references, so
dropping the last reference still releases at once.

**The prototype reordered a loop that commits at its end.** With `batch = receive_batch()`, a failure at the third message released the
third and the later ones, while `batch` kept the first two. The loop's earlier messages are therefore marked too, unless something besides
the batch refers to them. That exception keeps the messages that a loop has put on a worker's queue.

Marks are per thread and per asyncio task, and only for the latest batch. Another receiver of messages proves nothing about a running
handler, and a program that holds several batches orders them itself. The first version had one list per thread, which
[reordered such programs](bugs/python-failed-loop-releases-kept-batch.md).

## A worker that has the current message

After a timeout or Ctrl-C in `pool.submit(commit, message).result()`, the release made the worker's `consume` fail, and the message committed
twice. `close` now releases nothing, since it hands over nothing that could overtake. For a receive, these rules were considered:

| Rule | Result |
| --- | --- |
| Keep the current message, and hand over no later one until it is settled | Argued only. In the plain loop only the loop variable has it, and that changes only when a later message comes, so the connection would stall. |
| Keep it if its reference count is high | The count cannot tell a worker from a frame of the traceback. |
| Keep it if another thread has read it | Argued only. A worker whose own exception ends the loop has read it too, and that loop would reorder. |
| Keep it while it is a named argument of a running call on another thread | Built in `171ecac`, and removed. Reading `f_locals` leaves a copy in the other thread's frame, which keeps its messages alive, and clearing that copy emptied the `locals()` of an unrelated thread. |

So the current message is released, as the `finally` block in the earlier manual did too, and its repeat is flagged. A loop that lends it to a worker
iterates over `list(batch)`.

## A batch that another thread drops

With `await asyncio.to_thread(receiver.receive_batch)`, 15 of 100 runs committed 1, 2, 4, 5, 3. The event loop dropped the failed batch just
after it had started the next receive. Message 3 had lost its last reference, so its mark was dead, but its release was still running without
the GIL. A receive that finds a dead mark now waits for such releases, and 100 of 100 runs keep the order.

## A variable that the next receive replaces

`message = receiver.receive()` in a loop committed 1, 2, 4, 3: the assignment dropped the failed message only after the call had taken its successor.
If the previous result is unsettled and has one reference, the receive reads its caller's next instruction. If that stores into the variable that has the
reference, the result is about to be released anyway, so it is released first. Unlike a rule on reference counts alone, this releases nothing that the program
could still use after the statement. Only the caller's own frame is read, and only in that case.

## What `with` covers

The iterator sees nothing of a single `receive`, a slice, `async for`, or a commit that fails after the loop, and the assignment rule needs the only reference. In Python 3.11 the traceback
keeps a comprehension's iterator alive. `with message:` and `with batch:` release whatever is unsettled at the end of the block, with or
without an exception. They never consume: `delivered` needs an explicit call. The manual shows only these forms.

## C and C++

C frees nothing by itself, and the manual's loop consumed a batch without checking that it was stored. It now releases the rest after a
failure. In C++ a batch variable that outlives the failed iteration has Python's former fault, which the manual now says.

## Tests

`tests/python/test_failed_loops.py` replaces the known issue `test_python_loop_reorders_after_exception`. It ran on CPython 3.11 only.
