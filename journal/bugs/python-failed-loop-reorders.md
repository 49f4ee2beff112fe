# A Python loop reorders messages after a caught exception

This is fixed: see [the messages of a failed Python loop](../python-failed-loops.md).

**Found by** an independent tester (a model) who followed up other testers' leads.

**Symptom.** Inside `try` and `except`, the loop that the manual showed committed 2, 3, 4, 5, 1.

**Cause.** The exception releases the rest of the batch, but the loop variable keeps the failed message until a later one
replaces it.

**One attempt failed, and was undone.** The next receive released the messages of a failed loop if their reference count
suggested that only the loop had them. An independent tester (a model) of that change showed that it also released a batch
in a retry list, and a message that a worker thread was committing. The library cannot tell a forgotten reference from one
that the application will use.

**Why no rule at the receive is right.** Take two programs that hold message 1 in a variable and receive again. One then rebinds that
variable, and the other keeps it, and consumes both messages together. The library sees the same calls and reference counts. Releasing
message 1 or withholding message 2 breaks the second program, and returning message 2 reorders the first. The release that follows comes
after message 2 was handed over, so P4 holds as written. Reading the caller's bytecode was rejected, since it covers only some forms of
loop, and so was exchanging the contents of handles that the program already has.

**What changed at first.** The manual's loop released its unsettled messages. A program with the former loop still had the fault.
