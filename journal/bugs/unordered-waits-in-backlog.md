# An unordered message waited on the disk behind a failing ordered one

**Found by:** an independent tester (a model) of the reports.

**Symptom:** With more than `send_buffer` of ordered messages behind a released one, a later unordered message was never sent.

**Cause:** The backlog is loaded by sequence, and the blocked messages filled the window. A first attempt let unordered messages
overtake, but needed a second `send_buffer`.

**Fix:** While the receiver says that messages wait by its application's choice, and the backlog has an unordered message, the sender frees
the payloads that the receiver has acknowledged. It reads them again if the receiver drops them. A first version
[did not advance](loaded-message-search-loops.md) past a cancelled message whose payload was freed.

**Test:** `BacklogTest.UnorderedMessagePassesMoreBlockedOnesThanTheSendBufferHolds`.

**Cost:** All ordered messages before the unordered one are transmitted first, and again if the receiver evicts them.

**Second fix:** An independent tester (a model) of the operator's tools found that the message still waited if `send_buffer` was below two of the
blocked ones, because the window kept room to reload one beside the next. A single loaded payload now needs no such room, since it can be
unloaded. `UnorderedMessagePassesBlockedOnesThatEachFillMostOfTheSendBuffer`

**What remains:** Each blocked message still counts 256 bytes and one of the connection's 65,536 messages. Segments of earlier
releases do not state whether they have an unordered message.

A reconnect also starts the evicted messages again. If they take longer than a session lasts, as under a small `memory_quota`, the unordered message
waits until the first one succeeds (`ReconnectsKeepUnorderedMessageBehindBacklog`). A developer (a model) of attaches found that with a tester's load script.
