# `last_stored_tag` skipped a refused high message

**Found by** an independent tester (a model) of [the order of tags](last-tag-skips-held-or-withdrawn-send.md).

**Symptom.** A high `send` returned `would_block`, and the gateway sent a later normal message before it repeated that one. After a kill, it continued after the normal tag.

**Cause.** Only an urgent lane recorded a tag that its messages had passed.

**Fix.** `TagOrder` keeps the refused tags of each priority, and the normal connections of a series record a passed high tag in the same record. A withdrawn high message counts as refused.
At a start, each priority's last tag is limited by the record of the connection that has this tag.

A program that holds the message and one that has dropped it make the same calls, so one of them must get the wrong tag. The one that has dropped it now repeats normal messages, flagged, where the other lost a message.

| Option | Why not |
| --- | --- |
| Block normal messages behind the refused one | A program that drops it stops for good. |
| Keep the record in the urgent lane | A group does not write to the lane of a former plain connection, so that record would limit the last tag for good. |
| Exactly the rule of the normal class | The skipped tags count as held until the next high message. With gaps in the series, a program that has repeated its message would repeat a day of normal ones. So a new tag ends that hold once no failed call is left. |

**Cost.** While a high tag is passed, each change of that tag is one record for each lane. A program that drops a high message repeats its normal ones until its next high message is stored.

**Tests.** Four cases of `TagOrderTest`, and `WithdrawnTagTest.LastTagStaysBelowAnAbortedHighMessage`.
