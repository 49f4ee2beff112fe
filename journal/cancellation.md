# Cancellation, expiry and headers

A queued batch could not be withdrawn, and delayed all behind it.

## A frame of its own

A data flag already told a receiver to skip a sequence. It does not serve a message that was partly sent: the ack of an old packet
covers the same positions and would acknowledge the cancellation. It also needs credit and admission, which a paused or full
receiver withholds. The cancel frame needs neither, covers 256 messages, and is repeated until the outcomes arrive. Withdrawn and
damaged messages use it too, and the flag is gone.

## Rules

- The payload stops at once, and the frame waits for the outbox's sync. Otherwise a restart could send the payload to a second store.
- The outbox only marks the message. A read then returns its tag without its payload, as it does for an expired one, so a backlog of
  withdrawn messages is not read. Its disk space returns with the outcome.
- A request is stored after its message. Stored before it, a crash would apply it to the next start's first message.
- A message that the application holds is not cancelled until it is released. Committing at once would give `unknown` where
  waiting gives the true verdict. The cost: a hung application delays that outcome.
- The delivery queue is searched once per receipt write, not per frame, and a hand-over checks nothing.
- Cancelled runs split a stream's row as rejections do, and are trimmed with them.

## What the simulator found

Of the first 1,625 seeds, 20 failed. One was a bug: a cancelled message was listed with size 0, the receiver reserved that, and a delayed
frame with the true size ended the session. It now keeps its size. The others were the oracle's assumption that only a lost receipt
gives the verdict `forgotten`. Then 12,000 seeds withdrew 403,241 messages: 317,550 `not_delivered`, 37,786 delivered, 15,322 rejected and
32,583 `unknown`. None was `not_delivered` with an effect, and no reply differed from a committed one. At seed 9976 the oracle wrongly refused an `outbox_behind` for a withdrawn message.

The oracle allows one case: a restored outbox that lacks the cancellation can deliver the message to a store that has lost the verdict.

## Headers

The data frame's extensions field would have to fit the first packet, and repair frames do not cover it. Headers therefore follow the payload
in the same bytes, so that fragments, repair, checksums and every memory bound treat them as payload, and the payload stays aligned.
The cost is one copy of a shared payload, and that they count toward `max_message_size`.
