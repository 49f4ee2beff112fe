# One receipt store for a group

All connections of a group require one store id at every member, and the id changes only after every member has refused it.

This supersedes [bugs/removed-member-after-store-change.md](bugs/removed-member-after-store-change.md).

**Problem.** Only a standby had to have a connection's store. Reading the code showed three ways into a second store: the connection of a new member had no id,
a preferred member could bring any store, and each connection of a new outbox took the store of its own member.

## The rule

- The id is the one that most of the group's connections have in the outbox, those of removed members included. A drained one counts only if no other has an id.
- Without one, the first reply supplies it. A later reply with another id is dropped before it changes any state.
- A connection transmits only once the outbox has synced the id. Otherwise a restart could choose another store for messages that the first has applied.
- The id is given up after two rounds in which every member has answered `store_mismatch`. One round could combine an old refusal of a member that
  has been repaired since with a new refusal of another.

## Options

- **Never change the id.** A replaced database would need a command at every gateway, and stores in memory could not restart.
- **Follow a majority of the members, or all that answer.** A silent member may have applied pending messages in the former store. The cost of waiting is
  that a member which is gone for good must be removed from the list before the group follows a new store.
- **Let one fixed connection attach first in a new outbox.** Its member is as likely to be the wrong one, and the others would wait for its failover.

**Limit.** A new outbox cannot know which of two stores is the intended one. It uses one, and reports `store_mismatch` for the members with the other.

**Wrong guess.** The first test of the sync passed without it: with increasing tags, a group waits for all its first replies, which took longer than the sync.

At first, drained connections counted like the others. Release 0.2.0 left a former store's id in them, so after an upgrade 3 drained members outvoted 2 current ones.
With one of those down, no round of refusals ended: 0 of 60 messages were delivered in 40 s, against all in 3 s with 0.2.0. A drained connection has no message that a second store could apply again.

**Tests.** `GroupStoreTest.*` and `GroupStoreSimulation.*`, with four planted bugs. In every simulated world, the sender host reports a group that transmits to two stores.
