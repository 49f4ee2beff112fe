# Cut paths made a consumer reject a valid message

**Found by** an independent tester (a model) of the group's failovers, before a release had the fault.

**Symptom.** Three consumers had `max_delivery_count = 2`, and `apply` took 1.5 s. After five short cuts between a gateway and its present member, a valid message was rejected because "2 receivers ended". No process had ended.

**Cause.** Every unfinished [attempt at a suspect](fatal-message.md) counted as a crash, also that of a member which was still applying the message, or could not reach the store.

**Fix.** An attempt names its receiver by certificate, host and `listen` addresses. It counts only once a later process of that receiver has found it.

| Option | Why not |
| --- | --- |
| A member removes its attempt when it is fenced | One that is paused or cut off from the store cannot. |
| An attempt counts after a timeout | A longer pause or partition would still reject a valid message. |
| Each receiver marks its former attempts at its start | It saves the further crashes, but adds a write to every start. |

**Cost.** A fatal message can crash each other member once more, because a member marks its attempts only at its next suspect. The crashes of a receiver whose host name changes at each restart never count.

**Test.** `FatalMessageTest.AttemptOfAMemberThatStillRunsDoesNotCount`. `OnlyThatMessageIsRejected` now bounds the crashes from both sides instead of expecting the lower bound.

**What remains.** The same cuts still make the whole backlog suspects. After a table lock, 6,000 messages took 38 s instead of 0.2 s (`ThreeFailoversSlowTheBacklog`).
Naming only the first suspects was not built: a fatal message far behind a deferred one would then never be found.
