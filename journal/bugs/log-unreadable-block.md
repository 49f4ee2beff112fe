# One unreadable sector refused a whole outbox

**Found by:** an independent tester (a model) who followed the leads of the others.

**Symptom:** Each start failed with an I/O error for a block of the spare file that held no record.

**Cause:** Recovery scans both files to their ends, and failed at any error.

**Fix:** It passes over up to 32 unreadable blocks in a retired file or beyond the end of an undamaged log. The receipt log shares
this code. A first version treated every unreadable block as damage; another tester showed that a transient error then destroyed
an intact message.

**Test:** `OutboxGapTest.AnUnreadableBlockFailsTheOpeningOnlyIfItMayBeInUseAndLosesNothing`.

**Cost:** None.

**Second fix:** A lasting error in a used block still failed each opening, and one in a segment stalled its connection for ever. Up to
32 blocks now count as damage once the error has lasted while the device took a write: in the journal at the second opening that
meets the same blocks, and in a segment after 30 s of retries. The messages before an unreadable one no longer wait.
`OutboxGapTest.OneLastinglyUnreadableBlockCostsNoRecord` restores the checks of the first version's test, and
`OutboxSchedulerTest.UnreadableBlockOfASegmentCostsOnlyItsMessageAndOnlyIfItLasts` covers segments.

No endpoint can know whether a block will become readable later. One that does has then cost its messages, which are reported.

**Third fix:** An independent tester (a model) of the operator's tools used a loop device with a bad sector.

| Symptom | Cause | Fix and test |
| --- | --- | --- |
| One sector cost dozens of messages, or refused the journal. | The page cache fails every read of a large folio. | A failed read is repeated block by block with `O_DIRECT`. `PosixFile.BadSectorFailsOnlyTheReadsOfItsBlock` |
| `send`, `inspect --export` and `get_recovered_state` failed for ever. | Only the sender's drain passed over a block. | The records are read from their other copy, and an inspection lists the payload as damaged. `AnUnreadableBlockOfASegmentHidesNoTagAndNoOtherEntry` |
| An outage of most of a segment destroyed 32 blocks every 30 s. | The limit counted only the blocks read so far. | The first error scans the whole file. `ReadOutageOfMostOfASegmentCostsNoMessage` |
| A bad sector in `outbox.withdrawn` refused the outbox. | Only the first copy of its records was read. | The second is used, also if the first is damaged. `AnUnreadableBlockOfTheWithdrawalFileCostsNothing` |

An unreadable `revocations.pem` still refuses the start, since going on could send to a revoked receiver. The error now names the remedy.
