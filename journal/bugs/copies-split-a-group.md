# Two running copies of an outbox split its connections

**Found by** independent testers (models) of lanes and priority, and of suspected losses.

**Symptom.** After a pause of the original, each copy kept some lanes, and 32 to 55 of 110 batches were applied again without a flag.
A superseded copy also took an urgent lane that the original had not opened yet. Its message took effect, and the original's high class stalled.

**Cause.** Receivers contest each connection by itself, and the sender drew no conclusion for the others from one refusal.

**Fix.** While one connection of a group is superseded, none transmits, and those after it in a fixed order detach. Once it attaches, all are verified again, as after a revert.
[The design](../connection-owners.md) has the other options, and the two faults that the simulator found in the first version. A false refusal now pauses the whole group until the next attach.

**What remains.** A copy stops only once it hears that it has lost a connection. Reading shows two windows, and neither was reproduced. Two copies that start together can both transmit for one round trip.
And if the attaches of both get no answer for 3 s while each has some connections, the later copy flags every message, but the earlier one does not.

**Test.** The configuration seeds of the simulator run two copies with pauses. They require a flag on every repeat, and that one copy delivers everything.
