# Open bugs

[known-issues.md](../docs/known-issues.md) has the symptoms. The tests are in `tests/known_issues`. Each was seen to fail its final
check, and to pass with its trigger left out.
"Tester" is an independent tester (a model) of the part named, and "developer" a
model that fixed a neighbouring bug. The causes are as the finders traced them. No fix was attempted unless the row says so.

| Test | Found by | Cause, and any attempt |
| --- | --- | --- |
| `test_full_spool_never_drains` | Tester, command fixes | A safe removal needs a free name. [A reserve](bugs/full-spool-never-drains.md) covers a disk that fills during the run. Truncating a delivered file lost data, and was undone. |
| None: a group name that is not UTF-8 breaks the fleet's metrics | Tester, fleet | The name becomes a label as it is. `pullwire group add --group $'\xff'` makes `promtool check metrics` fail. Gateways cannot set it. |
| None: a member hangs soon after an outage of the database | Tester, group faults | Every member's peak wait holds for four times the outage, so none offers a shorter wait. Simulated: a pause of 8 s, and `stall_consumer` 8 s after its end, cost 17 s. The peaks also keep the catch-up from moving connections. |
| None: a member pauses while the database is slow for all | Tester, late fixes | Not traced. With four members and a proxy that delays each request by 120 ms, a pause of 3 s left one member with up to 73% of the messages. The longest wait was 6.2 and 6.8 s in two runs, 2.5 s without the pause, and 4.5 s in release 0.2.0 (one run each). |
| None: a gateway's owner and standby both lose the database | Tester, lanes | That looks like an outage for all, in which [probes are sparing](lanes.md#failover). With four of five members cut off, one of five gateways waited 26 s on real sockets. `LanesFindTheOnlyMemberThatReachesTheDatabase` allows 30 s. |
| None: a gateway starts while one member's store hangs | Tester, group faults | Early in the outage, that member refuses the first attach only at its limit of 3 s ([later it does so at once](bugs/start-waits-for-hung-store.md)), and the gateway's other connections start transmitting together with that one. The worst-second p99 was 4.5 s, against 1.7 s without the hang. |
| None: a gateway's overloaded uplinks move its connections | Tester, group faults | Not traced. With both paths of 10 gateways at 1 Mbit/s for 20 s, their 40 connections made 12 moves on real sockets. |
| None: a return after a freeze and a restart of the database | Tester, group faults | Not traced, and not repeated in one further run. The member's link was idle for 0.6 s with all connections attached, while it held 6 MB of the earlier ownerships. |
| `UndecryptableValueIsNeverRejected` | Tester, clients | Counting the error was undone: [a wrong key has the same one](bugs/consumer-blames-wrong-party.md), and valid messages were rejected. That page has the proof. |
| `VerdictWriteFailsOwnRepeatableReadClaim` | Tester, clients | The receiver's write changes the stream's row after the snapshot. [The fix](bugs/serializable-receipts-conflict.md) covers only a consumer's workers. The test shows one conflict. |
| `test_callback_takes_interrupt_from_main_thread` | Tester, clients | [The fix](bugs/consumer-threads-take-signals.md) leaves a race between two system calls, and blocking signals in callbacks was undone. The test imitates the race. |
| `UnorderedMessageWaitsBehindManyBlockedOnes` | Developer, outbox | [Each blocked message](bugs/unordered-waits-in-backlog.md) stays in the window, and the wire protocol bounds their number. |
| `UnorderedMessageWaitsBehindOneThatFillsTheBuffer` | Tester, operations | Each unloaded message keeps 256 bytes of `send_buffer`, so the large one is never loaded. No fix was tried. |
| `VeryLongRoundTripNeverConnects` | A reviewer (a model) | A receiver keeps an idle handshake, and an unauthenticated TCP connection, for [a fixed 10 s](bugs/long-round-trip.md). The test covers UDP. |
| `ReflinkCopyStallsOutboxOnFullDisk` | Developer, outbox | An overwrite of [shared extents](bugs/outbox-reserve-missing.md) needs space, and only an opening or a growing file unshares them. A check at each commit would miss a copy that is made on a full disk. The test imitates XFS. |
| None: `flush` on a full disk without acknowledgements | Tester, groups | An unacknowledged outcome is in both copies of the records of both journal files, so a reply of 1,000 bytes needs over 4 KB, and its message of 2 KiB frees less. Storing it once would only move that limit. Reserving room for the largest reply would take over 4 KB for each message. No fix was tried. |
| `network_collapse` | Developer, random networks | [The backoffs](bugs/shared-buffer-overflows.md) need four lossy senders, and time. About 1 of 2,000 networks still drops over 20%; that page lists the attempts. |
| `MessageWaitsForTwoHungMembers` | Developer, groups | Trying the third member was [undone](bugs/group-stays-at-hung-member.md): a message that hangs its handler looks the same, and stopped every member. That page has the proof for members that have taken the message. |
| `SlowFailurePullsBacklog` | Tester, network fixes | [The successors](bugs/evicted-backlog-pulled-again.md) follow a message that is held for 2 s, since the application may wait for them. A hold time that grows with each failure was not built: that page shows how it could stop such an application. |
| `ReconnectsKeepUnorderedMessageBehindBacklog` | Developer, attaches | Admission goes by sequence, and [each attach](bugs/unordered-waits-in-backlog.md) starts at the first evicted message. |
| `CappedSenderOverflowsBufferOfOnePacket` | The simulator, seed 31007925 | Each grant leaves as [one burst](stalls.md#a-search-of-97000-seeds), of which one packet passes, so no sample lowers the uplink's rate. |

These tests were seen to fail their final check, but were not run without their triggers:

| Test | Cause, and any attempt |
| --- | --- |
| `ResubmissionAfterShortRevertIsNotFlagged` | [No end has evidence of that revert](group-resubmissions.md#what-remains). Untried: an exact index of each outbox's tags in the shared store, which costs a write for each message. |
| `CloseAfterRevertReportsDeliveredMessageAsNotDelivered`, `RevertAndRestoreRepeatMessageWithoutFlag` | Both ends are [in the same state as without a revert](bugs/revert-hides-transmission.md). `unknown` at every close, or a flag at every first attach, would avoid the wrong answer, so these are bugs and no limits. |
| `MessageRepeatsUnderAnotherId` | A restarted sender has [no record of the ack](bugs/acked-message-repeats-under-a-new-id.md). Answering `unknown` instead of moving the message would avoid the repeat. |
| `MessageWithoutFingerprintGetsOutcomeOfAnotherMessage` | Such a message [takes any verdict](fingerprints.md). `unknown` would affect each upgrade with a missed outcome. The test writes the record without a fingerprint itself. |
| `RowCommitsWithoutReceiptBehindTransactionPooler` | After the `ROLLBACK`, the pooler assigns a session without [the guard](bugs/pooler-shares-session-state.md). Refusing the driver's own connection would avoid it, but also in session mode. |
| `test_crash_skips_lower_tag_of_another_thread` | The outbox cannot tell an unsent tag from one that the series omits. Requiring consecutive tags would avoid it. |
| `test_message_with_second_reference_is_overtaken` | The [assignment rule](python-failed-loops.md) needs the only reference. |
| `test_copy_in_consumer_process_drops_locks` | Closing any descriptor of a file drops the process's POSIX locks on it. The test checks the lock, and does not provoke the SIGBUS. |
| `test_trigger_is_refused_as_replace` | The check for `REPLACE` takes a trigger's `DELETE` and `UPDATE` of one table for one. |
| `test_listing_changes_backup` | Opening a store records its path, also for a listing. |
| `test_named_outbox_is_listed_twice` | The attach that names an outbox leaves its former gateway row. |
| `test_recreated_file_counts_as_pending_file`, `test_copy_of_file_with_future_time_is_not_flagged` | The file looks like [a restored copy](bugs/copied-gateway-imports-twice.md) or [a new file](bugs/flags-follow-wrong-clock.md). Sending or flagging both would avoid the wrong answer. |
| `test_backlog_grows_after_member_returns` | Lanes move for slowness although all links are full, and each move sends data again. That was traced at four times this test's load. |
| `test_scattered_expiries_leave_rows` | Each gap starts a new page of verdicts, and pages are never merged. |
| `test_search_path_costs_session_for_each_batch` | The store's statements name no schema, so the next claim fails as in an outage. |
| `test_restore_after_rename_is_refused` | The recorded name is not updated while the database's OID matches. |
| `test_receive_ignores_priority` | `receive` has one queue for each sender name, and reads no priority. |

Developers found those without a test, as the limits of their fixes:

| Bug | Cause, and any attempt |
| --- | --- |
| A missing cause in `connect_failed` | `test_paused_sqlite_primary` failed once on an overloaded machine: no event said "database is locked" within 60 s. 252 further runs, 40 at a time on that machine, passed. Not traced. |
| A late replica beside a paused member | Not reproduced in 12 further runs of 30 s, with three members, six gateways and a replica that was 150 ms late, half of them with keys. The largest latency was 1.6 s. |
| A lane stays at an inactive member | The simulator, seeds 9000000302379 and 9000000315434, each with a greedy sender. The return probe succeeds, and `FailoverPolicy::decide_return` refuses because of the target's peak wait. It does not consider that the current member is inactive. No fix was tried. |
| The same on a backup uplink | The simulator, seed 9000000308424. The handshakes of the return probes time out after 5 s. Unconfirmed: without detached messages, `HandshakeLimiter` needs a turn for a backup uplink, and the probe ends before it gets one. No fix was tried. |

## Closed by the rules of wire version 5

These were open at `639a5f2`. Each is now fixed or is a documented limit; the [decisions](README.md) name the tests that took over. The rows are kept for their failed attempts.

| Test | Found by | Cause, and any attempt |
| --- | --- | --- |
| `CopyOfRevertedOutboxGetsFalseOutcomes`, `RevertRepeatsPendingMessages` | Developer, outcomes | The store keeps only a sample of the fingerprints. [The proof](bugs/reverted-sender.md) shows that these need one for every message, for ever. A `chown` or `touch` after the kill leaves the metadata of a restore in place. [A `touch` before the last message](bugs/touch-hides-revert.md) is fixed; for one between that and the kill, or a deleted stamp, no fix was tried. |
| `PartialRestoreLooksLikeARevert` | Tester, operations | The files and their times equal those of [a reverted sender that was killed](bugs/killed-reverted-sender.md), where `delivered` would be false. No fix was tried. The test checks only the stamp. |
| `RestoreAfterWipingBothEndsIsNotReported` | The simulator, seed 13036293 | The replacement's stream looks like one that the backup has forgotten. [The fix](bugs/replacement-taken-for-forgotten-stream.md) keeps the ids of the first 256. |
| `LostAttachReplyFlagsTheNextStart` | Developer, attaches | The unanswered attach looks like a copy's, but [the proof](limits-of-the-promises.md#where-a-promise-yields-to-another) covers only what was stored before it. Replying with the time since the previous attach is untried. |
| `HeldMessageCommitsAfterItsSuccessors` | Developer, attaches | The next start has other connections, so it [fences no claim](bugs/key-reordered-after-restart.md). |
| `UnnamedOutboxIsReorderedAfterASiblingsStart` | Developer, attaches | A message waits for its sender after one start only. [The fix](bugs/key-reordered-after-restart.md) covers named outboxes, and has the proof for the others. |
| `SecondStoreReportsAReceiptThatItHas`, `LateReceiptOfAFormerStoreIsReported`, `RestoreReportsAnUnacknowledgedReceipt` | The simulator, 8 seeds | The store's receipt is not the one that gave the outcome. [The proofs](bugs/loss-reported-for-stored-receipt.md) show the same rows and request after a real loss. Switching the rule off ended seven of them, and hid a true report. |
| `RestoredUnstoredMessageArrivesLate` | The simulator, seeds 13018723 and 13038911 | The start after the crash lacked the message. [The proof](bugs/restored-message-arrives-late.md) shows that dropping it would lose a stored one. |
| `test_repeat_unflagged_after_snapshot` | Developer, command | The disk equals that of a receiver that was stopped at that time, and a plain `send` keeps no state. [The fix](bugs/lost-history-unflagged.md) covers restores by copying or renaming. The test imitates the snapshot. |
| `test_running_sender_hides_expiry_from_paused_tcp_receiver` | Tester, command | The sender's probes keep the socket's timestamp fresh, and [the hand-over can precede its cancellation](bugs/expired-message-handed-over.md). No fix was tried. |
| `TcpOutageHandsOverExpiredMessage` | Tester, recorded histories | The kernel retransmits the frame with [the lifetime that it had at the write](bugs/expired-message-handed-over.md). No fix was tried. |
| `test_corrected_clock_withdraws_unexpired_message` | Tester, recorded histories | A regression: the receiver [trusts the first frame's lifetime](bugs/unexpired-message-withdrawn.md), which the sender does not restate after a step. No fix was tried. |
| `test_second_upgrade_leaves_repeat_unflagged` | Tester, operations | The restored log [gets the incarnation 1 again](bugs/second-upgrade-repeat-unflagged.md), so the stale file history passes for complete. No fix was tried. The test imitates 0.1.0. |
| `test_restored_audit_log_lists_no_gap`, `test_run_without_audit_log_lists_no_gap` | Tester, operations | The time between a close and the next opening [counts as complete](bugs/audit-log-lists-no-gap.md). No fix was tried. |
| `test_outbox_of_the_first_release_fails_the_send` | Tester, operations | That release set no tags, so [a stored outcome names no file](bugs/file-delivered-by-default.md). No fix was tried. The test covers only `unknown`, and has no control. |
| `test_copied_gateway_repeats_raw_file` | Tester, operations | A copy has another inode, and so another tag. [The fix](bugs/copied-gateway-imports-twice.md) matches by name, which a raw message lacks; matching without it could delete an unsent file. |
| `test_audit_log_without_a_free_name_stops_the_start` | Tester, operations | A start [needs one empty file](bugs/audit-log-stops-start-on-full-disk.md), or its missing records would be no gap. A reserved file is untried. |
| `test_raw_file_near_a_lowered_limit_is_rejected` | Tester, command fixes | The header was added under the earlier limit. [A retry without it](bugs/raw-file-near-lowered-limit.md) was undone. The test omits the crash. |
| `SecondRevertForgetsUnverifiedMessages` | Tester, revert fixes | Only the outbox remembers the unverified range, and the store stops naming it once it has a later fingerprint. After an expired message, `mark_ambiguous_messages` keeps its range only in memory; the test omits that case. Storing that range too is untried. |
| `SecondRestoreRevivesAWithdrawnMessage` | The simulator, seed 42036704 | The outcome was true in the store that gave it. The sender keeps it, and nothing reports that the restored store has another verdict. |
| `RepeatedRestoresHideOutboxBehind`, `RepeatedRestoresHideALostReceipt` | The simulator, seeds 42040282 and 42093839 | Not traced. The first misses a replacement's first stream, like [an outbox that has had a report](bugs/predecessor-taken-for-replacement.md). |
| `UnnamedOutboxReordersAKeyAtAFormerMember` | Developer, attaches | A start without that member raises no count that it reads. A count over all members [was undone](bugs/starts-slow-other-receiver.md); one for groups alone is untried. |
| `test_restored_version_is_lost_after_unacknowledged_outcomes` | Tester, command fixes | A file with an outcome has no name or content in the outbox, so [the rule for later versions](bugs/restored-version-is-overwritten.md) omits it. |
| `test_copied_gateway_repeats_a_name_of_two_directories` | Tester, command fixes | A regression of that rule, which cannot know that a program replaces nothing. Undoing it would lose a file without any fault. |
| `test_read_hides_missing_own_commit`, `test_read_since_upgrade_hides_restore` | Developer and tester, SQL stores | Checkpointing an empty commit fixed the case without a read, and fails beside one. [The proof](bugs/sqlite-wal-of-replaced-file.md) shows that the rest needs a read of the whole file after each checkpoint, or a stall. |
| `test_late_verdict_stops_old_aggregator` | Tester, operations | The fence fails a transaction that 0.1.0 retries without end. [The fix](bugs/upgrade-stalls-old-aggregator.md) covers equal verdicts; dropping the fence was undone. The test runs that release's statement. |
| `test_wal_of_own_commits_hides_restore` | Tester, SQL fixes | [The empty commit](bugs/sqlite-wal-of-replaced-file.md) precedes the store's next write, and none has come yet. No fix was tried for this case. |
| `test_large_wal_hides_missing_own_commit` | Tester, SQL fixes | Comparing a WAL of over 2,000 frames at each commit was [undone](bugs/sqlite-wal-of-replaced-file.md): one reader then stopped deliveries. |
| `test_paused_primary_blocks_standby` | Tester, documented limits | The primary holds the file's write lock; [no safe takeover exists](bugs/paused-sqlite-primary.md). |
| `test_unread_output_blocks_program` | Tester, command | The output may be the only copy of a confirmed file, so [it cannot be dropped](bugs/unread-output-stops-program.md). |
| `test_python_loop_reorders_after_exception` | Tester, other testers' leads | The loop variable holds the failed message. [One attempt](bugs/python-failed-loop-reorders.md) was undone. |
| `EarlierFormatConfirmsInWrongStream` | Developer, outbox | Such a journal has no second record of a stream start. [Discarding those outcomes](bugs/outbox-lost-commits.md) was undone. |
| `EarlierFormatWithholdsIntactMessages` | Developer, outbox | The lost frame may have started a stream. [The proof](bugs/old-outbox-changes-ids.md) shows that the files cannot tell. |
| `ExtendedReceiptGivesUnknownAfterAKill` | Developer, outcomes | The cost of [a fix](bugs/extended-receipt-hides-revert.md) for a false `delivered`; that page has the proof. For a recovered backlog, which the test does not cover, no fix was tried. |
| `LaterTagsContinueAfterAnOmittedTag` | Developer, outbox; tester, revert fixes | The receiver's own rejections [now store their tags](bugs/later-tags-omitted.md), but these verdicts have none. Ending the list at an unknown tag was not tried: it would hide settled tags, at a receiver without an error. The test has no control. |
| `EarlierFormatLosesDamagedCheckpoint` | Tester, outbox fixes | Such a frame has one checksum, so the damaged record is unknown, and none is salvaged. Quarantining all of them is untried. |
| `EarlierFormatMisreadsStreamStart` | Tester, outbox fixes | The search for a stream start trusts bytes that failed their checksum; 1 of 1,172 changed bytes misled it. No fix was tried. |
| `test_quarantine_fails_every_send` | Tester, outbox fixes | A regression of [the quarantine](bugs/old-outbox-changes-ids.md), which `send` counts as another receiver. No fix was tried; undoing it would repeat effects under other ids. The test checks only the advice. |
| `LargeAttachStateIsLostWithItsCommit` | Developer, outbox | [The fix](bugs/lost-attach-state.md) restates up to 4 KiB in each commit. A separate record for the marks is untried. |
| `EarlierFormatStallsOnFullDisk` | Developer, outbox | [Such a journal](bugs/outbox-reserve-missing.md) has no reserve, and frees nothing before its state fits into the spare file. |
| `SlowSenderFillsSmallBudget` | Tester, documented limits | A slow transfer keeps the reservation for its whole message. [The proof](bugs/slow-transfers-fill-budget.md) shows that in such a budget one of the two must wait. |
| Omitted `later_tags` | A tester | Seed 9203 of the audit, which failed `missing_settled_tag` once and passed a second run. Not traced: 240 random histories of one row, half with trimmed verdicts, left no gap in [the list](bugs/later-tags-omitted.md). Eight further runs of the seed passed. No fix was tried. |
| A late `apply` after two lock waits | A tester | Found by a tester of the consumer's fixes, in 5 of 10 trials. A batch is checked for expiries after only its first wait. |
