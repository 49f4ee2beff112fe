# A group's connection stayed at a hung member

**Found by** an independent checker (a model) of groups, twice, and an independent tester (a model) of the receiver.

**Symptom.** Messages waited without limit at a member whose application hung, while another member was healthy.

**Cause.** Three rules each forbade the move. A member that had recently released a message counted as throttled, and so
was no target. A member that had all connections left no other wait to compare with, and never finished the drain for a
return. And a message may cause only one move, which stayed spent after the automatic return had undone it.

**Fix.** A throttled member is a target if it has a recent outcome and the slow one has none. After a wait of 5 s at a
standby, the return needs no drain. A return or failover gives the message its move back. A receiver that reports its
own wait would avoid the return to a hung member, but needs a new field on the wire.

**Test.** `SlowMemberTest.HungMemberLosesItsConnectionToOneThatReleasesMessages`,
`MemberThatHangsWithAllConnectionsLosesThem` and `ConnectionLeavesAHungMemberAgainAfterItsReturn`, which the correction below
replaced with `ConnectionDoesNotReturnWithTheMessageThatMovedIt`.

**Cost.** A message that a standby member holds for 5 s comes again at its own member, flagged.

**Corrected** after an independent tester (a model) of this fix found that one slow message could now cause several
moves. A forced return counts as its move, and a return no longer gives it another. Instead the connection does not
return while that message is pending. `ConnectionDoesNotReturnWithTheMessageThatMovedIt` replaces the third test, and
`ForcedReturnIsTheOnlyMoveOfItsMessage` is new.

A second tester found that this kept a connection at a hung member that it had moved to. After 5 s there it returns by a
drain (`MovedMessageReturnsFromAMemberThatNeverTookIt`). It stays if that member holds the message, since a message that
is slow everywhere looks the same.

A third tester found that the drain can lead back to a member that still hangs. All these cases had one cause: the limit
of one move never ended. It cannot hold together with "every message gets through". In one execution a message takes a
time T at every member; in another the first two members hang, and the first recovers. Until T the sender sees the same
in both, for every T, and it must move in the second. So the limit now ends after 45 s, which doubles with each further
move. A message that is slow everywhere still finishes.
Tests: `SlowMemberTest.MovedMessageLeavesAMemberThatHoldsItForGood`, `MessageLeavesAHungMemberAgainAfterADrainHasReturnedIt`
and `MessageThatHangsEveryApplicationReachesOnlyTwoMembers`; `MessageThatTakesMinutesEverywhereIsFinished` guards the doubling. Cost: a message that the
application holds for over 45 s can come again, flagged, once for each doubling.

A first version tried the next member at each move. An independent tester (a model) of this fix showed that one message then hung
every member in turn, and stopped all senders. Further moves now stay between the first two members, so the message waits while both hang.

**No design avoids that wait** once both members have taken the message. In one execution two members hang for reasons of their own,
each just after it has taken the message, and the third is healthy. In another the message itself hangs every handler. Until the message
is handed over at the third member, every endpoint sees the same in both. Progress of the message requires that hand-over in the first. In the
second it stops the last member, and with it all other senders, which the promise on a message that cannot be processed forbids. The
wait delays one connection and loses nothing, so it is the lesser fault. The proof does not cover a member that hung before it took the
message, which a successful drain would show; that case waits too.
