# `last_stored_tag` skipped a message that was held back or withdrawn

**Found by** an independent tester (a model) of [the order of tags](last-tag-skips-waiting-send.md), on real processes.

**Symptoms.**

1. Row 121 found no room. The gateway held row 123 behind it, as the manual asks, and sent the high rows 122 and 124. Row 123 then got `invalid_argument`, and a restart skipped it. Release 0.3.0 accepted it.
2. A normal `send` timed out on a failing disk, a high message followed, and a restart skipped the normal one. That needed a second connection with higher tags, or a message that had been passed before.
   The abort that Go, Java and asyncio use needed neither.

**Causes.** `TagOrder` knew only the tags of failed calls. And it learnt of a withdrawal only from the result of a blocking call, and only if the tag was above all accepted ones.

**Fix.** While a normal tag is refused, the tags that a high message skips count as refused too. A withdrawal itself marks its tag, if that is above the stored normal tags of its series.
The commit of a retry clears the passed tag, and may reach the disk although the retry is withdrawn, so `outbox.withdrawn` restates the passed tags.

**Cost.** An unstored message takes 12 more bytes of memory. In a series with gaps, the high messages after a refusal can repeat at a restart until the next normal message is stored.

**What remains.** A normal message that passes a refused high one still raises `last_stored_tag` above it. The outbox cannot tell whether the application has dropped the high message.
Holding the last tag down would make a program that drops one high message repeat all its later normal ones, and blocking them would stop it. The manual had allowed this order, and now forbids it.

The same doubt makes a program that drops a normal message repeat its later high ones, which release 0.3.0 did not. The changelog has the upgrade step.

**Tests.** `TagOrderTest.MessagesHeldBehindARefusedOneAreAcceptedAndNotSkipped` and `WithdrawnTagTest`. The refused high message was [fixed later](last-tag-skips-refused-high-message.md).
