# Bugs

Each page has the symptom, the cause, the fix and the tests of one bug, as of the day of that fix. A later [decision](../README.md) may have replaced
the fix and its test. The areas are model-labelled. [known-issues.md](../../docs/known-issues.md) lists the bugs that are open.

## Audit log

| Effect | First test |
| --- | --- |
| [The audit log lists no gap after a restore or a run without it](audit-log-lists-no-gap.md) | `test_restored_audit_log_lists_no_gap` |
| [An endpoint with an audit log did not start on a full disk](audit-log-stops-start-on-full-disk.md) | `RunsOnAFullDiskStartAndBecomeAGap` |
| [The audit record of a dropped message had no tag](audit-loses-tag-of-dropped-message.md) | `RecordedOutcomes.CancellationOfAnEvictedMessageHasItsTagSizeAndDeliveryCount` |
| [The audit log omitted a message whose commit was in doubt](audit-omits-committed-messages.md) | `RecordedOutcomes.ReleasedMessageWithACommittedReceiptIsRecordedAndCounted` |
| [The sender's audit log omitted removed messages](audit-omits-removed-messages.md) | `AuditRemoval.SenderRecordsEachRemovedMessageOnce` |
| [The receiver's audit log omitted messages that it never queued](audit-omits-unqueued-messages.md) | `RecordedOutcomes.ReceiverRecordsMessagesThatItNeverQueued` |
| [The audit log said `delivered` for messages that were never handed over](audit-records-fenced-messages.md) | `RecordedOutcomes.FencedMessageThatWasNeverHandedOverHasNoRecord` |
| [The audit log listed no gap after a restore into a running endpoint](audit-restore-with-equal-numbers.md) | `AuditPathChange.RestoredLogWithEqualBlockNumbersHasAGap` |
| [Renaming the audit directory deleted the log and blocked the exit](moved-audit-directory.md) | `AuditPathChange.*` |
| [A gap of the audit log ended before it began](audit-gap-reversed.md) | `AuditFiles.ACrashGapCoversTheLostRecordsIfTheNextStartHasAnEarlierClock` |

## Bindings and examples

| Effect | First test |
| --- | --- |
| [A program linked to the previous build crashed with the new library](abi-changed-under-one-soname.md) | `AbiTest.PublicTypesKeepTheirSizes` |
| [An `async def on_event` was accepted and never run](asyncio-event-handler-never-runs.md) | `tests/python/test_asyncio.py` |
| [A second asyncio `flush` also waited for later messages](asyncio-flush-waits-for-later-messages.md) | `test_overlapping_flushes_ignore_later_messages` |
| [The asyncio adapters misjudged when their endpoint had closed](asyncio-misjudges-end-of-close.md) | `tests/python/test_asyncio_close.py` |
| [A durable asyncio `send` dropped a cancellation that coincided with a timeout](asyncio-send-drops-cancellation.md) | `test_a_cancellation_survives_a_simultaneous_timeout_of_a_send` |
| [A second asyncio task acknowledged a report before its handler ran](asyncio-tasks-acknowledge-report.md) | `test_no_task_polls_events_before_the_handler_has_the_previous_ones` |
| [An asyncio timeout did not end a `send` that waited for a failed disk](asyncio-timeout-waits-for-disk.md) | `test_a_timeout_withdraws_a_send_that_waits_for_a_failed_outbox` |
| [`pullwire_receiver_close` called `destroy_context`](c-context-destroyed-early.md) | `CustomStore.ContextOutlivesItsReceiversAndTheirMessages` |
| [A C aggregator could not claim for an outbox name with a NUL](c-receipt-truncates-outbox-name.md) | `CustomStore.ClaimsForAnOutboxNameWithANul` |
| [A C send with an unknown option never released its payload](c-refused-options-keep-payload.md) | `CApi.SendWithAnUnknownOptionReleasesItsPayload` |
| [Six C functions crashed on NULL](c-store-functions-crash-on-null.md) | `CApi.StoreFunctionsRefuseNull` |
| [In C, a failed call on the transaction did not fail it](c-transaction-ignores-failed-call.md) | `SqlCApi.ConsumerCommitsRejectsAndIsolates` |
| [Entries of `read_outbox` were a use-after-free once their sender was destroyed](entries-outlive-sender.md) | `BacklogTest.EntriesOwnTheirPayloadsAndOutliveTheSender` |
| [The Go and Java gateways acknowledged outcomes that they could not print](example-gateways-drop-outcomes.md) | `test_an_outcome_that_was_not_printed_comes_again` |
| [The Go and Java gateways lost stored lines without a report](example-gateways-hide-damage.md) | `test_a_missing_segment_is_reported` |
| [The Go and Java gateways delivered a truncated line, and skipped it in the rerun](example-gateways-send-truncated-line.md) | `test_an_unterminated_line_is_left_for_the_next_run` |
| [The Go and Java gateways hung with a backlog above 65,536 lines](example-gateways-stop-polling.md) | `test_a_backlog_drains_while_the_input_is_idle` |
| [`epoll_aggregator.c` confirmed messages that it could not print](examples-ignore-failed-prints.md) | `tests/python/test_example_errors.py` |
| [A forked child hung when it opened its own sender](forked-child-inherits-openssl-lock.md) | `ForkTest.WaitsFor*` |
| [A forked child hung when it opened its own SQLite consumer](forked-child-inherits-sqlite-mutex.md) | `SqliteFork.WaitsForAThreadInSqlitesAllocator` |
| [A forked child kept its dead parent's transaction open](forked-child-keeps-postgres-socket.md) | `PostgresStore.AForkedChildDoesNotKeepATransactionOpen` |
| [The Go gateway stopped for good at a line above 64 KiB](go-gateway-stops-at-long-line.md) | `test_a_line_may_have_the_maximum_message_size` |
| [The Java gateway changed lines that were not UTF-8](java-gateway-changes-bytes.md) | `test_lines_keep_their_bytes` |
| [The example gateway repeated all batches at its second start after a wipe](ledger-gateway-forgets-report.md) | `LedgerExample.NoStartAfterAWipedOutboxRepeatsABatch` |
| [Python aborted at a normal exit while `authorize` ran](python-aborts-at-exit-during-callback.md) | `test_exit_during_a_callback` |
| [`claim_receipts` swallowed Ctrl-C and `sys.exit()`](python-claim-swallows-interrupt.md) | `test_an_interrupt_in_a_store_method_reaches_the_caller` |
| [A failed Python loop released a batch that the program was retrying](python-failed-loop-releases-kept-batch.md) | `test_batch_is_kept_once_a_later_one_was_received` |
| [A Python loop reorders messages after a caught exception](python-failed-loop-reorders.md) | See the page |
| [Ctrl-C during Python's `poll_completions` discarded outcomes](python-interrupt-discards-outcomes.md) | `test_an_interrupted_poll_*` |
| [Ctrl-C inside `MessageBatch` let later messages overtake the batch](python-interrupt-keeps-batch.md) | `test_interrupts_of_a_plain_loop` |
| [After an interrupted `close`, Python's `poll_completions` never raised `Closed`](python-interrupted-close-never-ends-polling.md) | `test_polling_ends_*` |
| [An interrupted Python `send` hid that it had accepted the message](python-interrupted-send-hides-acceptance.md) | `test_an_interrupted_send_names_the_message_that_it_accepted` |
| [After `socket.setdefaulttimeout`, Python's log thread died](python-log-thread-times-out.md) | `tests/python/test_callback_threads.py` |
| [A receiver that was collected inside its own store's call hung](python-receiver-collected-in-store-call.md) | `test_a_receiver_that_is_collected_in_its_store_call_frees_its_port` |
| [A large Python `send` starved while other threads computed](python-send-loses-turn.md) | `test_a_waiting_send_keeps_its_turn_while_another_thread_holds_the_gil` |
| [`threading.local` was wiped between the calls of one store transaction](python-thread-locals-are-wiped.md) | `test_thread_local_values_last_until_their_thread_ends` |
| [Sending one batch again lowered `last_stored_tag`](resend-lowers-last-stored-tag.md) | `LastStoredTagTest` |
| [A second `fork` replaced the child's own descriptors](second-fork-replaces-descriptors.md) | `ForkTest.AChildMayReuseTheNumbersOfItsParentsDescriptors` |
| [Forked children shared their parent's pooled connections](sql-pool-shared-after-fork.md) | `PostgresStore.AForkedChildUsesConnectionsOfItsOwn` |
| [A forked child confirmed messages into a deleted WAL](sqlite-store-in-forked-child.md) | `SqliteFiles.AForkedChildOpensOnlyADatabaseThatItsParentHadClosed` |
| [A receipt store without RTTI crashed the receiver](store-without-rtti-crashes.md) | `StoreWithoutRtti.AReceiverDeliversWithIt` |
| [Go's `Send` outlasted its context by seconds on a hung disk, and then sent](aborts-wait-for-hung-disk-in-turn.md) | `test_aborts_do_not_each_wait_for_a_hung_disk` |
| [A signal handler that raised made an `AsyncSender` drop outcomes](asyncio-interrupt-loses-outcomes.md) | `test_interrupt_at_any_call_loses_no_outcome` |
| [An asyncio `send` outlasted the start of a close, or raised although it sent](asyncio-send-after-close-or-without-threads.md) | `test_close_refuses_a_send_that_waits_for_space` |
| [A negative delay in C stopped a connection for 100 years](c-negative-release-delay.md) | `CApi.NegativeReleaseDelayCountsAsZero` |
| [The Go and Java gateways exited with 0 after a failure](example-gateways-exit-with-zero.md) | `tests/runtimes/test_gateways.py` |
| [Go's `Consume` returned `ErrClosed` for a message that was then delivered](go-consume-error-is-delivered.md) | `TestConsumeThatFailsDuringCloseHasNoEffect` |
| [Go stored an empty payload as NULL](go-empty-payload-is-null.md) | `TestAnEmptyPayloadIsNotStoredAsNull` |
| [Go reported the end of the outcomes while the handler still had some](go-outcomes-end-early.md) | `TestReceiveCompletionWaitsForTheHandler` |
| [A Go receiver acknowledged a report whose handler had panicked](go-report-acknowledged-after-panic.md) | `TestAcknowledgementOmitsAReportWhoseHandlerHasPanicked` |
| [`Shutdown` in a Go consumer's `HandleEvent` never returned](go-shutdown-in-event-handler-hangs.md) | `TestHandleEventMayShutDownItsConsumer` |
| [With a full heap, a Java `send` threw although it had sent, and `close` hung](java-full-heap-send-and-close.md) | `FullHeapSendTest` |
| [Python acknowledged a report whose handler had raised or was still running](python-report-acknowledged-unhandled.md) | `tests/python/test_event_handlers.py` |
| [A Python loop over single receives reordered messages after an exception](python-single-receive-reorders.md) | `test_loop_over_single_receives` |

## Certificates and reloads

| Effect | First test |
| --- | --- |
| [`--allow gw1` admitted the different sender `GW1`](allow-ignores-case.md) | `test_allow_is_case_sensitive` |
| [A revocation list in DER was skipped without an error](appended-list-is-skipped.md) | `Hierarchy.ListThatWouldBeSkippedFailsTheFile` |
| [128 blocked `authorize` calls locked out all other senders](blocked-authorize-fills-pool.md) | `BlockedAuthorizeTest.ManyBlockedNamesDoNotLockOutAnother` |
| [Concurrent `cert revoke` commands lost revocations](concurrent-revocations-lost.md) | `test_concurrent_revocations_all_apply` |
| [A failed reload let a paused sender's files in](failed-reload-resumes-sender.md) | `test_failed_reload_does_not_resume_a_paused_sender` |
| [A hangup was lost behind a pending `pullwire reload`](hangup-merged-with-reload.md) | `test_hangup_is_not_merged_with_a_pending_reload` |
| [An idle connection of the same name made every outage restart a message](idle-sibling-causes-revocations.md) | `SiblingTest.OutagesBesideAnIdleProgramDoNotRestartAMessage` |
| [A CA's own list was taken for that of another CA of its name](list-taken-for-a-namesakes.md) | `Hierarchy.IntermediateRevokesThoseBelowItInAFileWithoutARoot` |
| [A reload accepted a chain that no peer accepts](reload-checks-only-the-leaf.md) | `Hierarchy.LocalChainIsRefusedForItsIssuersRoleOrStart` |
| [`pullwire reload` ended a process that was starting](reload-ends-starting-process.md) | `test_reload_does_not_end_a_process_that_is_starting` |
| [A renewal at another issuing CA readmitted revoked senders](renewal-drops-revocation-list.md) | `Hierarchy.RenewalAtAnotherIssuerMustKeepTheListOfTheFirst` |
| [A renewal gave a sender both roles](renewal-widens-role.md) | `test_renewal_keeps_the_role_after_the_directory_was_moved` |
| [A restart readmitted a revoked sender](restart-undoes-revocation.md) | `StoredRevocationTest` |
| [A reverted endpoint kept sealing packets under used nonces](reverted-nonces.md) | `RevertTest.SenderFarBehindItsPacketNumbersLeavesTheSessionInOneRoundTrip` |
| [A renewed gateway survived its revocation](revocation-misses-earlier-certificate.md) | `test_revoking_a_name_revokes_each_of_its_certificates` |
| [Adding a root disconnected the peers of an intermediate](root-demotes-unrelated-anchor.md) | `Hierarchy.UnrelatedRootLeavesAnIntermediateTrusted` |
| [One of two simultaneous reloads timed out](simultaneous-reloads-time-out.md) | `test_simultaneous_reloads_are_each_answered` |

## Diagnostics

| Effect | First test |
| --- | --- |
| [`bench` ran far beyond `--duration`](bench-ignores-duration.md) | `test_burst_ends_with_the_duration` |
| [An unstored cancellation raised a false `outbox_behind`](cancellation-reported-as-held.md) | `LostRecordTest.UnstoredCancellationDoesNotMakeAnOutboxBehind` |
| [`doctor` passed a standby with another receipt store](doctor-accepts-foreign-standby.md) | `tests/python/test_doctor_standbys.py` |
| [`doctor` passed a receiver whose certificate had only the sender role](doctor-accepts-wrong-role.md) | `tests/command/test_doctor.py` |
| [doctor judged a receiver by the sender's certificate](doctor-checks-other-certificate.md) | `test_credentials_of_both_tables_are_checked` |
| [`doctor` passed a receiver that the outbox's revocation lists refuse](doctor-ignores-stored-revocations.md) | `test_revocation_lists_that_the_outbox_stores_apply` |
| [`doctor` failed a path over which TCP carries the data](doctor-verdict-after-late-packets.md) | `test_doctor_tries_tcp_after_a_handshake_that_ended_on_udp` |
| [A full inbox left `storage_failing` at 0](full-inbox-not-in-metrics.md) | `StorageMetricsTest` |
| [`inspect --export` did not know cancelled messages](inspect-cancelled-messages.md) | `tests/python/test_inspect.py` |
| [`inspect --export` listed delivered messages as damaged](inspect-draining-outbox.md) | `test_export_omits_messages_that_are_delivered_while_it_runs` |
| [inspect listed a consumed message as expired](inspect-omits-pending-state.md) | `tests/python/test_inspect.py` |
| [`inspect` exported kept verdicts as `forgotten`](inspect-omits-verdict-pages.md) | `ReceiptDirectory.InspectionHasTheTrimmedVerdicts` |
| [A purge after an upgrade left resubmissions unflagged](purge-drops-tags.md) | `KeptReceipts.PurgeKeepsTagsThatWereSettledWithoutATagRow` |
| [A purge discarded unsettled messages and hid later ones](purge-invents-state.md) | `KeptReceipts.PurgeForgetsOnlyVerdictsAndHidesNoLaterOne` |
| [`read_outbox` listed an expired message like a valid one](read-outbox-ignores-expiry.md) | `test_expired_message_is_listed_as_expired` |
| [64 KiB seemed to stay reserved after all senders had ended](reserved-memory-after-kill.md) | See the page |
| [A failed `setsockopt` did not name its option](setsockopt-error-lacks-option.md) | `SocketOptions.ErrorNamesTheOption` |
| [The alert for a slow application needed a stopped one](slow-application-alert.md) | See the page |
| [`storage_failing` stayed true after a request that stalled and then failed](storage-failing-after-stall.md) | `HealthRecovery.StallThatEndsInAnErrorIsOneFailure` |
| [An idle receiver never reported that its store had recovered](storage-failing-while-idle.md) | `HealthRecovery.FailedAttachNeedsNoLaterAttach` |
| [A name with nearly 4,096 streams in use could not attach again](streams-counted-twice.md) | `SenderLimitsTest.AConnectionAtTheStreamLimitAttachesAgain` |
| [The gateway's unit could write no outbox](unit-cannot-write-outbox.md) | `test_units_can_write_the_directories_of_the_example_files` |
| [`pullwire fleet` lost a gateway's last tag after a changeover to lanes](fleet-omits-last-tag.md) | `FleetTest.AReportHasTheLastTagOfARemovedMember` |

## Expiry and retries

| Effect | First test |
| --- | --- |
| [Cancellations behind a deferred message grew the receiver's memory without bound](cancelled-ids-grow.md) | `EvictedBacklogTest.CancellationsBehindADeferredMessageLeaveNoState` |
| [A sender that closed cleanly left its last rejections and replies in the store](closed-sender-leaves-verdicts.md) | `LostRecordTest.RunsThatCloseAfterTheirRejectionsAreNotThrottled` |
| [A message at `max_delivery_count` committed after the one behind it](delivery-limit-blocks-nothing.md) | `ReleaseOrderTest.MessageAtTheDeliveryLimitBlocksUntilItsRejectionIsStored` |
| [An evicted message that was due was evicted again before the application took it](due-message-evicted-again.md) | `RetryTest.EvictedMessageThatIsDueWaitsForABusyApplication` |
| [Retries and expiries transmitted a whole evicted backlog again](evicted-backlog-pulled-again.md) | `EvictedBacklogTest` |
| [One expired message dropped the whole queue of its connection](expired-message-drops-queue.md) | `QueuedExpiryTest.ExpiredMessageDelaysOnlyWhatIsOrderedBehindIt` |
| [A queued message was handed over long after its expiry](expired-message-handed-over.md) | `QueuedExpiryTest` |
| [A send that expired and then timed out stopped its connection](expired-send-refunded-twice.md) | `OutboxSchedulerTest.MessageThatExpiresAndIsThenWithdrawnLeavesTheWindowOpen` |
| [Retries of evicted messages kept a connection's new messages out](pulls-keep-new-messages-out.md) | `SiblingTest.RetriesOfEvictedMessagesLeaveTimeForNewOnes` |
| [One sender's rejected messages delayed the others](rejected-backlog-delays-other-senders.md) | `ConsumerProgress.ABacklogOfRejectedMessagesDoesNotDelayAnotherSender` |
| [Retries of an evicted ordered backlog stopped an unordered message](retries-stop-unordered-message.md) | `SiblingTest.RetriesOfAnEvictedOrderedBacklogLeaveTimeForALargeUnorderedMessage` |
| [One retry pulled every deferred message again](retry-pulls-deferred-messages.md) | `SiblingTest.DueMessageIsPulledWithoutTheOtherEvictedOnes` |
| [Removing one connection's delayed messages visited those of all connections](retry-schedule-index.md) | `RetryQueueTest.SelectionFromOneSourceVisitsNoOtherMessage` |
| [A cancelled deferral kept a group on a hung member](retry-time-never-falls.md) | `DeliveryQueueTest.RemovedMessageNoLongerCountsInTheRetryTime` |
| [A short series of retries repeated a long transfer](short-retries-repeat-long-transfer.md) | `RetryTest.ShortSeriesOfRetriesDoesNotRepeatALongTransfer` |
| [Statuses on a slow path made every grant expire before it arrived](slow-path-expires-grants.md) | `RegressionSeedTest` |
| [A held message stopped the retries of its connection](stalled-pull-stops-retries.md) | `SiblingTest.PullThatAHeldMessageStallsStopsNoRetries` |
| [Two expired messages dropped the whole queue of their connection](two-expiries-drop-queue.md) | `QueuedExpiryTest.SeveralExpiredMessagesDropNoUnorderedOne` |
| [The receiver withdraws an unexpired message after a clock correction](unexpired-message-withdrawn.md) | `test_corrected_clock_withdraws_unexpired_message` |
| [An unordered message waited on the disk behind a failing ordered one](unordered-waits-in-backlog.md) | `BacklogTest.UnorderedMessagePassesMoreBlockedOnesThanTheSendBufferHolds` |
| [A retry waited for minutes behind a slow pull](retry-waits-for-slow-pull.md) | `RetryDoesNotWaitForTheWholeOfASlowPull` |

## Groups and failover

| Effect | First test |
| --- | --- |
| [A receiver without its store kept the senders of a load balancer](balanced-receiver-keeps-senders.md) | `test_receiver_without_its_store_detaches_a_sender_with_one_address` |
| [A deferred message kept a group at a hung member](deferred-message-hides-hung-member.md) | `DeferredMessageTest` |
| [Each attempt to return to the primary restarted a large message](drain-request-restarts-message.md) | `AbortedReturnTest` |
| [Short outages restarted a large message for ever](failovers-restart-large-message.md) | `OutageTest.LargeMessageOutlastsOutagesThatLookLikeFailedReceivers` |
| [A group's connection stayed at a hung member](group-stays-at-hung-member.md) | `SlowMemberTest.HungMemberLosesItsConnectionToOneThatReleasesMessages` |
| [An idle group connection kept moving between members](idle-connection-keeps-moving.md) | `IdleGroupTest` |
| [A key's older message followed a newer one after a restart with other members](key-reordered-after-restart.md) | `GroupRestartTest` |
| [A message without a key waited for a full member](keyless-send-waits-for-member.md) | `FullGroupTest` |
| [A sender never returned to a primary with a new address](primary-not-resolved-again.md) | `test_primary_address_is_resolved_again` |
| [A removed member's messages never drained after a change of store](removed-member-after-store-change.md) | `GroupTest.RemovedMemberDrainsIntoTheNewStoreOfTheOthers` |
| [A former member stayed in its group after a direct `connect`](former-member-stays-in-group.md) | `GroupStoreTest.MemberThatWasConnectedByItselfHasLeftTheGroup` |
| [A removed member handed a key's older messages over after a newer one](removed-member-reorders-key.md) | `GroupRestartTest` |
| [A removed member stayed down in the statistics](removed-member-stays-down.md) | `GroupTest.RemovedMemberLeavesTheStatisticsOnceItHasDrained` |
| [Two running copies of an outbox split its connections](copies-split-a-group.md) |  |
| [`Group::flush` waited for messages that were accepted after the call](group-flush-waits-for-later-message.md) | `GroupTest.FlushIgnoresALaterMessageOfAnotherConnection` |
| [A group lost its last tag, its order or stored messages when a connection changed its owner](group-loses-a-connection.md) | `ConnectionOwnerTest` |
| [The first high message went to a store that its connection had refused](urgent-lane-in-another-store.md) | `ConnectionOwnerTest.FirstUrgentMessageTakesTheStoreOfItsConnection` |
| [The lab's gateways exited at their first high message](lab-gateway-refused-urgent-tag.md) | `LabTest.DurableGatewaysSendBothPriorities` |
| [Overloaded runs with lanes had violations of unknown kinds](undrained-runs-with-lanes.md) |  |
| [One message crashed the members in turn, without end](fatal-message.md) | `FatalMessageTest` |
| [Cut paths made a consumer reject a valid message](cuts-reject-valid-message.md) | `FatalMessageTest` |
| [Crashes of another gateway's message rejected valid messages](fatal-message-rejects-others.md) | `LastAttemptTest` |
| [A clean close counted as a crash of a message](close-counts-as-crash.md) | `test_close_after_a_deferral_counts_as_no_crash` |
| [A starting gateway waited for one member whose store hung](start-waits-for-hung-store.md) | `AGatewayThatStartsDoesNotWaitForAMemberThatIsCutOff` |

## Memory and scheduling

| Effect | First test |
| --- | --- |
| [An attach with many gaps occupied the receiver for quadratic time](attach-with-many-gaps-stalls-thread.md) | `IntervalSetTest.SubtractsMillionsOfRanges` |
| [A slow transfer waited for a second round of equal ones](equal-slow-transfers-pass.md) | `SmallBudgetTest.SlowTransfersYieldASmallBudgetToAFastSender` |
| [The lab's checker missed wrong SQL ledgers, and reported false losses](lab-misjudges-sql-ledger.md) | `SqlCheckerTest` |
| [Small messages waited for a large one while long transfers held the rest of the budget](large-message-takes-small-reserve.md) | See the page |
| [Small messages took all space that a large `send` waited for](large-send-starves.md) | `SendWaitTest.SmallMessagesDoNotTakeTheSpaceThatALargeOneWaitsFor` |
| [A directory that was moved into a spool had the age of its files](moved-directory-is-too-old.md) | `test_files_of_a_moved_directory_count_from_the_move` |
| [Smaller messages kept a larger one out of their name's limits](name-limits-have-no-queue.md) | `SiblingTest` |
| [The pacing backoff took an overflow for random loss](pacing-backoff-ended-during-overflow.md) | `SharedLinkRunTest` |
| [A waiter behind a held message stopped all messages of its name](quota-waiter-stops-its-name.md) | `QuotaWaiterTest` |
| [A memory request that became small was never admitted](reclassified-request-starves.md) | `AdmissionQueueTest.RequestThatBecomesSmallStaysAheadOfLaterSmallOnes` |
| [The receiver revoked the senders to which it had given no credit](senders-without-credit-revoked.md) | `NarrowLinkTest` |
| [A dead sender with a long round trip kept its reservation](silent-distant-sender-keeps-memory.md) | `LongDelayTest.DeadSenderLosesItsMemoryOnceItIsSilent` |
| [A slow application got 82 s of one sender's work ahead of all others](slow-application-long-queue.md) | `SlowApplicationTest` |
| [Slow transfers left no room for a largest message](slow-transfers-fill-budget.md) | `NarrowLinkTest.SlowTransfersLeaveRoomForALargestMessage` |
| [Each start of a program restarted the transfers of its certificate's other programs](start-restarts-other-programs.md) | `SiblingStartTest` |
| [A job's starts slowed another program at another receiver](starts-slow-other-receiver.md) | `StartCountTest.UnnamedOutboxCountsNoStartOfAnotherConnectionName` |
| [Small messages of a slow application delayed another sender for a minute](turns-counted-in-messages.md) | `SlowApplicationTest` |
| [Repeated waiting lists displaced the data on a narrow uplink](waiting-list-livelock.md) | `WaitingListTest.RepeatedListsDoNotDisplaceTheData` |
| [`weight` did not divide memory among large messages](weight-ignored-for-large-messages.md) | `ShapingTest.WeightsDivideMemoryAmongLargeMessages` |
| [A member that was behind its sockets stopped granting](socket-wait-starves-data.md) | `LinkControllerTest.SocketWaitThatOtherPacketsCauseDoesNotStarveData` |
| [Pauses of a host kept lowering its link estimate](pauses-lower-link-estimate.md) | `PausingLinkTest` |
| [The busiest senders fell further behind after an outage](busiest-senders-catch-up-last.md) | `OutageBacklogTest` |
| [A timeout of `send` made earlier messages `unknown`](send-timeout-loses-proof.md) | `WithdrawnFingerprintTest` |
| [`outbox_behind` covered an expired batch](withdrawn-batch-reported-settled.md) | `ResubmissionTest.SettledTagsDoNotCoverAnExpiredBatch` |

## Outbox and receipt directory

| Effect | First test |
| --- | --- |
| [A backlog did not leave room for another connection's send buffer](backlog-takes-other-buffer.md) | `OutboxSchedulerTest.ABacklogLeavesRoomForTheLargerSendBufferOfAnotherConnection` |
| [`close` left a message without an outcome when the disk hung or failed](close-omits-unstored-outcome.md) | `StalledDiskTest.SendThatCloseEndsGetsACompletion` |
| [Small damage to receipts refused other senders, also after a purge](damaged-receipts-refuse-others.md) | `KeptReceipts.Damage*` |
| [A `send` that had timed out was reported as damaged after a restart](false-damage-after-timeout.md) | `OutboxSchedulerTest.ReloadingPayloadsReportsNoDamageForARecoveredWithdrawal` |
| [`flush` waited for messages that were never accepted](flush-waits-for-refused-message.md) | `StalledDiskTest.FlushDoesNotWaitForAMessageWhoseSendTimedOut` |
| [`flush` and `close` never returned with a backlog above 65,536 messages](flush-with-long-backlog.md) | `BacklogTest.CloseDrainsMoreMessagesThanItsBufferHoldsOutcomes` |
| [A sender looped for ever after an unloaded message was cancelled](loaded-message-search-loops.md) | `SendQueue.SearchForALoadedMessagePassesOneThatWasCancelledWhileUnloaded` |
| [One unreadable sector refused a whole outbox](log-unreadable-block.md) | `OutboxGapTest.AnUnreadableBlockFailsTheOpeningOnlyIfItMayBeInUseAndLosesNothing` |
| [A damaged outbox of log format 1 or 2 sent messages under other ids](old-outbox-changes-ids.md) | `ReleasedOutboxTest.MessagesThatMayHaveLostTheirIdsAreKeptButNotSent` |
| [Small damage refused a whole outbox of log format 1 or 2](old-outbox-damage-refused.md) | `ReleasedOutboxTest.DamageThatMayHaveChangedIdsIsReportedAndCostsNoMessage` |
| [Both copies of a small commit were in one disk block](outbox-copies-in-one-block.md) | `OutboxGapTest.OneZeroedBlockCostsNoRecord` |
| [The report of lost messages did not survive a restart](outbox-damage-report-lost.md) | `OutboxSchedulerTest.LostMessagesAreReportedAtEachStartUntilTheEventIsTaken` |
| [Lost commits made the outbox abort, blame the receiver, or hide lost messages](outbox-lost-commits.md) | `OutboxGapTest` |
| [A journal that lost its seal had its segments deleted without a report](outbox-lost-seal.md) | `OutboxGapTest.LostCommitsChangeNoIdAndHideNoLoss` |
| [An upgraded or sparsely restored outbox did not drain on a full disk](outbox-reserve-missing.md) | `SparseOutboxTest.OpeningAllocatesTheHolesOfARestoredJournal` |
| [A journal that was cut short while the sender was idle was not written again](outbox-truncated-while-idle.md) | `BacklogTest.CloseWritesAJournalAgainThatWasCutShortWhileIdle` |
| [An outcome was dropped but acknowledged while its message was not yet stored](outcome-dropped-during-sync.md) | `SlowOutboxTest.OutcomeThatArrivesWhileItsMessageFailsToSyncComesAgain` |
| [The second copies of receipt pages took all free space](page-upgrade-fills-disk.md) | `ReceiptDirectory.SecondCopyWaitsForFreeSpace` |
| [One pending message kept all later replies and rejections in the store](pending-message-keeps-later-outcomes.md) | `HeldMessageTest` |
| [One pending message refuses all sends after 1,024 later starts](pending-message-limits-starts.md) | `ManyStartsTest.PendingMessageLimitsNoLaterStart` |
| [A receiver confirmed into a directory that no longer opened](receipt-files-changed-while-open.md) | `ReceiptFiles` |
| [Refused sends grew memory without bound while the disk hung](refused-sends-grow-memory.md) | `OutboxSchedulerTest.WithdrawnMessagesAreBoundedWhileAWriteHangs` |
| [A repeated import forgot a withdrawal](repeated-import-forgets-withdrawal.md) | `Migration.ARepeatedImportKeepsALaterWithdrawal` |
| [An outbox with a segment from f70f2ae was refused as corrupt](segment-record-changed.md) | `Fixture.OutboxWithSegmentRecord23` |
| [Messages in a segment took another stream after commits were lost](segment-streams-ignored.md) | `OutboxGapTest.ASegmentSuppliesTheStreamsThatLaterSummariesOmit` |
| [One sender name grew a store by 2 MB a second](sender-grows-store.md) | `LostRecordTest.StartsThatEachLeaveRejectionsAreThrottled` |
| [`sync_timeout` also counted the wait for space](sync-timeout-counts-wait.md) | `StalledDiskTest.SyncTimeoutStartsAfterTheWaitForSpace` |
| [A message whose `send` had timed out was delivered after the next start](timed-out-send-delivered.md) | `StalledDiskTest.MessageWhoseSendTimedOutIsNotRecovered` |
| [Verdicts became `unknown` after a slow disk, a reconnect and a kill](unsynced-outcomes-trimmed.md) | `KeptReceipts.OnlySyncedOutcomesAreTrimmed` |
| [`send --outbox` acknowledged outcomes that it had not written](unwritten-outcome-acknowledged.md) | `test_outcome_behind_a_full_pipe_is_reported_by_the_next_run` |
| [A cut outbox of release 0.1.0 opened without a report](cut-old-outbox-unreported.md) | `EarlierOutboxFormat.NoCutLosesAnythingWithoutAReport` |
| [Damage lost the batches of one lane below the last tag of another, and named none](damage-hides-other-lanes.md) | `LostLaneTest` |
| [A `storage_damaged` report was erased before the application had handled it](damage-report-acknowledged-by-poll.md) | `AttachRuntimeTest.DamageReportComesUntilItIsAcknowledged` |
| [High messages exceeded `Outbox::max_size`](high-messages-exceed-max-size.md) | `PriorityTest.BothClassesTogetherStayWithinMaxSize` |
| [A restart after `last_stored_tag` skipped a batch that had not been accepted yet](last-tag-skips-waiting-send.md) | `TagOrderTest` |
| [A moved outbox lost its backlog in a power loss, although it was open](moved-outbox-loses-segments.md) | `UnsyncedCopySurvivesAPowerLossOnceItIsOpen` |
| [A second abort of an unstored message answered that it was stored](repeated-abort-reports-stored.md) | `StalledDiskTest.RepeatedAbortHasTheSameResult` |
| [After a timed-out `send` and a kill, `last_stored_tag` named an older batch](withdrawal-gives-older-last-tag.md) | `OutboxOpeningTest.WithdrawalLeavesTheLatestOrTheHighestOfTheOtherTags` |
| [`last_stored_tag` skipped a refused high message](last-tag-skips-refused-high-message.md) | `TagOrderTest.LastTagStaysBelowARefusedHighMessageThatNormalOnesHavePassed` |
| [`last_stored_tag` skipped a message that was held back or withdrawn](last-tag-skips-held-or-withdrawn-send.md) | `TagOrderTest.MessagesHeldBehindARefusedOneAreAcceptedAndNotSkipped` |

## Paths and congestion

| Effect | First test |
| --- | --- |
| [Small packets kept a session alive that carried no data](black-hole-keeps-session.md) | `TcpPathTest.TcpReplacesOneOfEightUndersizedUdpPaths` |
| [Conditional credit kept a queued sender from every grant](conditional-credit-starves-queue.md) | `BudgetTest.ConditionalCreditDoesNotStarveAQueuedSender` |
| [Outcomes stayed on a reply path that was cut one way](dead-reply-path-is-kept.md) | `OutageTest.OutcomesWithRepliesLeaveAReplyPathThatIsCutOneWay` |
| [A restarted sender got a fraction of its `rate_cap` for 30 s](dead-sessions-share-rate-cap.md) | `KilledSessionTest` |
| [Handshakes keep a narrow link overloaded](handshakes-overload-narrow-link.md) | `SharedLinkTest` |
| [An IPv6 metric made an uplink a backup for IPv4](ipv6-metric-idles-ipv4.md) | `test_ipv6_metric_does_not_apply_to_ipv4` |
| [A path with a round trip above 4 s never connected](long-round-trip.md) | `test_long_round_trip_connects` |
| [The MTU stayed small for seconds after random loss](mtu-search-waits-after-base-probe.md) | `MtuSearchTest.SearchResumesAsSoonAsTheBaseSizePasses` |
| [A sender kept 4 bytes per packet with a receiver of 6d4566f](old-receiver-grows-sender.md) | `AckVerifier.KeepsNoTagsOfPacketsAcknowledgedWithoutADigest` |
| [A sender got no usable credit for minutes after its rate had fallen](overdraft-outlasts-rate.md) | `OverdraftTest` |
| [New sessions exceeded `rate_cap`](rate-cap-per-session.md) | `ShapingTest.RateCapHoldsAcrossSessions` |
| [A provider whose router was down once was not used again](recovered-provider-unused.md) | `test_recovered_provider_is_used` |
| [Replies stalled under loss and reordering, and flooded a slow downlink](resent-replies-collapse.md) | `ReplyBacklogTest` |
| [Another host's resets restarted a slow message](resets-restart-slow-message.md) | `ResetRecoveryTest.ResetsFromAnotherHostDoNotRestartASlowMessage` |
| [Several receivers kept overflowing a shallow buffer that they shared](shared-buffer-overflows.md) | `SharedLinkTest` |
| [A small MTU on the way back blocked long replies for good](small-return-mtu.md) | `ReturnPathTest.RepliesTakeTcpIfUdpReturnsOnlySmallPackets` |
| [One stalled transmit queue stopped all of a receiver's replies](stalled-provider-blocks-replies.md) | `test_stalled_provider_does_not_block_other_replies` |
| [Timeouts from a time of long delay outlasted it](timeouts-outlast-long-delay.md) | `LongDelayTest` |
| [A sender that acknowledged nothing got five packets per poll](unacknowledged-outcomes-amplify-polls.md) | `SenderLimitsTest.UnacknowledgedRejectionsStopAdmission` |
| [A retransmission stayed unscheduled on a link that dropped all such packets](unscheduled-packets-never-pass.md) | `RegressionSeedTest` |
| [A gateway that had been refused for long hardly probed its only uplink](refused-sender-neglects-backup.md) | `BackupThatHasCarriedTheRefusalsCountsAsInUse` |

## PostgreSQL and the consumer

| Effect | First test |
| --- | --- |
| [A saturated database looked like an outage of single members](saturated-database-false-outages.md) | `PostgresPool.ALoginContinuesAfterItsTimeout` |
| [After ANALYZE, each write of a small store read all old row versions](row-update-scans-old-versions.md) | `PostgresSnapshot.AClaimReadsFewPages` |
| [A consumer reported `not_delivered` for a message that a plain receiver had taken](mixed-receivers-false-not-delivered.md) | `MixedReceiversTest` |
| [A move of one connection repeated and slowed the batches of all others](recall-repeats-batch.md) | `PipelinedConsumerLog.ATakeoverOfAnotherConnectionRepeatsNoApply` |
| [Folds and ownership checks read a whole receipt log](receipt-log-reads-unbounded.md) | `ConsumerFold.ALogThatHasGrownIsFoldedInBoundedSteps` |
| [The consumer waited for a transaction that it had abandoned](abandoned-transaction-behind-pooler.md) | `ConsumerProgress.AWorkerEndsTheTransactionThatItHasAbandoned` |
| [The PostgreSQL store used tables that were incomplete](attach-to-incomplete-tables.md) | `PostgresStore.NothingAttachesWhileARestoreIsIncomplete` |
| [A message that waited for a lock held up its worker's other gateways](blocked-message-occupies-worker.md) | `ConsumerProgress.TheRetriesOfABlockedMessageWaitOnlyBriefly` |
| [`client_min_messages` hid a cancelled wait for a replica](cancelled-replica-wait-hidden.md) | `PostgresVerdict.ACommitGetsWarningsAlthoughTheApplicationHasSuppressedThem` |
| [The consumer applied revoked and cancelled messages](consumer-applies-withdrawn-messages.md) | `PostgresVerdict.AQueuedMessageThatIsCancelledIsNotApplied` |
| [A single message waited for a batch of every backlog](consumer-backlogs-delay-light-sender.md) | `ConsumerProgress.ASingleMessageDoesNotWaitForABatchOfEachBacklog` |
| [The consumer counted the wrong failures toward `max_delivery_count`](consumer-blames-wrong-party.md) | `PostgresVerdict.AMissingPartitionOrAnExhaustedSequenceRejectsNothing` |
| [An exception from a consumer's callback ended the process](consumer-callback-exception-aborts.md) | `SqliteVerdict.NoExceptionOfACallbackEndsTheProcess` |
| [`Consumer::close` ignored its timeout while a batch was being split](consumer-close-ignores-timeout.md) | `ConsumerProgress.CloseStartsNoTransactionAfterItsTimeout` |
| [A full disk under the consumer's tables raised no `storage_failed`](consumer-full-disk-unreported.md) | `ConsumerVerdict.AFullDiskRaisesStorageFailedAlthoughTheReceiptsFit` |
| [A SQLite consumer did not report a disk that hung](consumer-hung-disk-unreported.md) | `SqliteConsumerWithHungDisk` |
| [The consumer lowered the database's isolation level](consumer-lowers-isolation.md) | `PostgresVerdict.ApplyRunsWithTheDatabasesTransactionDefaults` |
| [The consumer's threads blocked no signals](consumer-threads-take-signals.md) | `SqliteVerdict.ItsThreadsBlockSignalsExceptInCallbacks` |
| [`COPY` in `apply` made a worker spin](copy-statement-spins.md) | `ConsumerProgress.ACopyStatementFailsItsBatch` |
| [A clean restart of PostgreSQL discarded a live receiver's verdicts](database-restart-drops-verdicts.md) | `DatabaseRestartTest` |
| [A fenced claim kept the owner's row locked](fenced-claim-keeps-lock.md) | `PostgresStore.AFencedClaimKeepsNoLock` |
| [Messages behind a failing one were reported as `delivery_failing`](healthy-messages-reported-failing.md) | `FailingReport.NamesOnlyTheMessageThatTheOthersWaitFor` |
| [Rejections filled the memory of a receiver with a directory](large-rows-fill-memory.md) | `ReceiptFiles.LargeRowsLeaveTheMemoryBeforeThereAreMany` |
| [The documented restore after `receipts_lost` could leave the gateway waiting](live-restore-is-undone.md) | `test_restore_with_the_receiver_stopped_ends_a_loss_that_a_live_restore_left` |
| [An online restore was not reported to an idle gateway](online-restore-unreported.md) | `SqliteConsumer.AnOnlineRestoreIsReportedToAnIdleSender` |
| [One `connect_timeout` covered all addresses and their resolution](postgres-connect-timeout-shared.md) | `PostgresStore.ASilentHostDoesNotDelayTheNextOne` |
| [A completed login counted as a writable PostgreSQL host](postgres-login-taken-for-writable.md) | `PostgresStore.APoolerWithoutItsServerDoesNotHideTheNextHost` |
| [The consumer rejected valid messages because of others in their batch](rejection-on-uncommitted-state.md) | `ConsumerVerdict.AFailedStatementRejectsOnlyItsOwnMessage` |
| [A reply never committed after `apply` had changed `search_path`](reply-after-changed-search-path.md) | `ConsumerProgress.AReplyCommitsAfterApplyHasChangedItsRoleAndSearchPath` |
| [A restore from before the upgrade kept the newer receipts](restore-keeps-newer-receipts.md) | `Migration.PostgresDropsLaterReceiptsAfterARestoreOfSchemaVersion1` |
| [Ctrl-C did not end a program that waited in `Consumer.close`](second-consumer-close-waits-for-first.md) | `test_ctrl_c_ends_the_close_of_a_consumer_in_an_outage` |
| [Serializable consumers conflicted on their own receipts](serializable-receipts-conflict.md) | `SerializableConsumer` |
| [A slow `apply` raised `storage_failed`](slow-apply-fails-storage.md) | `ConsumerVerdict.WritesThatWaitForASlowApplyRaiseNoStorageFailed` |
| [A slow `apply` stopped other gateways that had an expiry](slow-apply-stops-other-writes.md) | `ConsumerProgress.ACancellationBehindASlowApplyDelaysNoOtherSendersWrite` |
| [A slow `apply` was taken for an outage of the store](slow-apply-taken-for-outage.md) | `ConsumerProgress.ACancellationWaitsForASlowApplyWithoutFailing` |
| [SQL parameters were stored changed, and confirmed](sql-parameters-changed.md) | `PostgresVerdict.TextKeepsItsCharactersInALatin1Database` |
| [`statement_timeout` applied to a whole pipeline](statement-timeout-covers-pipeline.md) | `ConsumerProgress.TheStatementTimeoutAppliesToEachStatementOfABatch` |
| [Statements of `apply` committed without their receipts](statements-outside-consumer-transaction.md) | `ConsumerVerdict.AnApplyFunctionThatEndsItsTransactionCommitsNoRow` |
| [A reload lowered `synchronous_commit` under open connections](synchronous-commit-reload.md) | `PostgresVerdict.ACommitIsDurableAlthoughTheSessionsSettingWasLowered` |
| [Tag writes left the consumer too slow for the peak load](tag-writes-overload-database.md) | `TagWriteRateTest` |
| [A takeover terminated transactions that were making progress](takeover-ends-live-transactions.md) | `PostgresStore.TakeoverWaitsForAnOwnerWhoseStatementIsRunning` |
| [A takeover did not find the paused owner](takeover-misses-blocker.md) | `PostgresStore.TakeoverEndsAPausedOwnerAfterSetRole` |
| [The TCP timeout ended a connection whose server was only busy](tcp-timeout-ends-slow-statement.md) | `ConsumerProgress.TheTcpTimeoutDoesNotEndAPayloadThatWaitsBehindASlowStatement` |
| [The unused result of `execute` failed its transaction](unused-result-fails-transaction.md) | `PostgresVerdict.TheUnusedResultOfAStatementMayHaveAnyType` |
| [A worker that could not connect raised no event](worker-outage-unreported.md) | `ConsumerProgress.AWorkerThatCannotConnectRaisesStorageFailed` |
| [`Consumer::close` in a callback aborted the process](consumer-close-in-callback-aborts.md) | `ConsumerTest.ItsOwnCallbacksCannotCloseIt` |
| [Rows of foreign and unlogged tables were repeated or lost](foreign-and-unlogged-tables.md) | `tests/store/write_check_test.cpp` |
| [A former owner stopped all gateways of the new owner](former-owner-blocks-new-owner.md) | `ReceiptLog.OnlyTheOwnersWritesAndCheckoutsLockTheConnection` |
| [`insert_row` had other results than `execute`](joined-rows-differ-from-execute.md) | `LineNumberTest` |
| [A statement that stayed prepared stored wrong values](kept-statement-stores-wrong-value.md) | `TestAMigratedColumnGetsExactValues` |
| [A consumer that was short of memory rejected valid messages](lack-of-memory-rejects-messages.md) | `AllocationRule.AParameterThatFindsNoMemoryRejectsNothing` |
| [With the simple protocol of pgx, a NUL in a text stopped its connection](nul-in-simple-protocol.md) | `TestATextWithANulIsRejectedBehindATransactionPooler` |
| [Behind a pooler, the consumer changed other clients' sessions and read their state](pooler-shares-session-state.md) | `tests/store/transaction_pooler_test.cpp` |
| [After a failed statement, `reject` was final in Go and Java, and ignored with libpq](reject-after-failed-statement.md) | `tests/store/rejection_rule_test.cpp` |
| [A PostgreSQL store took messages before its restore was complete](store-resumes-during-restore.md) | `PostgresDump.*` |
| [Behind a pooler, a takeover hung or ended another client's transaction](takeover-watches-wrong-process.md) | `PostgresTermination.BehindATransactionPoolerATakeoverEndsOnlyItsOwnBlocker` |
| [A takeover's termination got no connection, or blocked the takeover](termination-blocks-its-takeover.md) | `PostgresPool.ConcurrentTakeoversLeaveOneOfTwoConnectionsForTheTermination` |
| [One waiting write stopped a whole member, and was reported as an outage](write-races-with-slow-apply.md) | `BlockedWriteTest` |
| [A store kept committing after a dump had been loaded into it](mixed-store-keeps-committing.md) | `PostgresDump.ADumpThatIsLoadedIntoAnotherStoreEndsEveryOwnership` |
| [The rule for `reject` missed an error after a query's first row](reject-after-failed-row.md) | `TestAnErrorAfterTheFirstRowDecidesARejection` |
| [A consumer called `apply` again without the flag](repeated-apply-unflagged.md) | `ConsumerTest.EachRepeatedCallOfApplyIsFlagged` |
| [A PostgreSQL store opened while the data of a restore was being loaded](store-opens-during-data-only-restore.md) | `PostgresDump.NothingAttachesWhileTheDataIsLoadedAfterItsSchema` |

## Reverts, restores and repeats

| Effect | First test |
| --- | --- |
| [An acknowledged `receipts_lost` returned at each start](acknowledged-loss-repeats.md) | `LostRecordTest.LossIsReportedToAnOutboxInMemoryUntilItIsAcknowledged` |
| [A backup from before an outbox got its name could never drain](backup-before-outbox-name.md) | `ResubmissionTest.OutboxWithPendingMessagesCanBeNamed` |
| [A changed clock offset flagged every new message](clock-offset-ends-lease.md) | `OwnershipTest.LeaseRecoversAfterTheSendersClockHasStopped` |
| [More than 8,192 gaps stopped a connection, or cut its loss report](confirmed-ranges-cut.md) | `LostRecordTest.WipedStoreLearnsOfEveryGap` |
| [A copy of the outbox hid a loss of receipts](copy-hides-lost-receipts.md) | `LostRecordTest.LossIsReportedAlthoughACopyHasDeliveredTheMessageAgain` |
| [Messages released with a delay starved all newer ones](delayed-releases-starve-senders.md) | `DeliveryQueueTest.DelayedReleasesTakeTurnsWithNewMessages` |
| [`send` could not tell a dropped reply from an empty one](dropped-reply-unreported.md) | `test_program_gets_headers_as_data_and_replies` |
| [`outbox_behind` listed only 1,024 batches after an expired one](expiry-truncates-settled-tags.md) | `SettledTagsTest` |
| [A receipt that was extended over later messages hid a memory revert](extended-receipt-hides-revert.md) | `ExtendedReceiptTest` |
| [Each new connection of an upgraded sender was reported as behind](false-outbox-behind-after-upgrade.md) | `KeptReceipts.MigratedStreamsBelongToTheConnectionThatListsThem` |
| [Flags in three recorded histories had a documented cause](flags-after-a-paused-receiver.md) | None; no code changed |
| [`receive` misjudged the age of a file, and so its flag](flags-follow-wrong-clock.md) | `test_new_file_is_not_flagged_for_the_backlog_of_another_run` |
| [Messages were flagged long after a pause of their receiver](flags-outlast-check-gap.md) | `CheckGapTest.PendingMessageKeepsNoLaterOneFlagged` |
| [Messages that were always released without a delay filled the budget](immediate-releases-fill-budget.md) | `ReleaseOrderTest.MessageThatIsAlwaysReleasedWithoutADelayIsEvictedToo` |
| [The kept ranges of a connection window had no bound](kept-ranges-unbounded.md) | `KeptRangesBeyondTheLargestSequenceAreMalformed` |
| [A stopped sender's backup heard `unknown` for settled messages](trimmed-fingerprints.md) | `TrimmedFingerprintTest` |
| [A return to a former receipt store gave `unknown` for a missed outcome](store-return-loses-proof.md) | `StoreReturnTest` |
| [A revert that no packet number showed stopped a connection for ever](hidden-revert-stalls-connection.md) | `HiddenRevertTest` |
| [A sender that was reverted with its memory and then killed heard a false `delivered`](killed-reverted-sender.md) | `RevertedSenderIsKilledFarBehindItsDiscardedRun` |
| [A receipt for 256 or more messages hid a memory revert](large-receipt-lacks-fingerprint.md) | `AClaimOfTheMostPendingMessagesStoresItsFingerprint` |
| [`last_stored_tag` named a message whose `send` had timed out](last-tag-of-withdrawn-message.md) | `OutboxSchedulerTest.LastStoredTagNamesNoCancelledMessageAfterAnyPartOfABatch` |
| [The loss of a receipt from 8 starts later was not reported](late-receipt-loss-unreported.md) | `LostRecordTest.LossOfAReceiptFromManyStartsLaterIsReported` |
| [`later_tags` omitted settled batches below its limit](later-tags-omitted.md) | `KeptReceipts.TagsAfterASecondGapAreReportedOnceTheFirstIsSettled` |
| [The lease of a sender with one address outlasted its evidence](lease-outlasts-sender.md) | `LostRecordTest.AttachWhoseReplyIsLostDoesNotExtendTheLease` |
| [`receipts_lost` names a message that the store has](loss-reported-for-stored-receipt.md) | `KnownAttachIssue.SecondStoreReportsAReceiptThatItHas` |
| [Damage to one commit of an outbox raised a false `receipts_lost`](lost-attach-state.md) | `LostAttachStateTest` |
| [A former receiver handed its queue over unflagged after its address had moved](moved-address-unflagged.md) | `LostRecordTest.QueueOfASilentSenderWithOneAddressIsFlagged` |
| [A narrow link flagged queued messages without a fault](narrow-link-flags-hand-overs.md) | `NeedlessFlagTest.NarrowLinkFlagsNothing` |
| [An old outbox was not always reported](old-outbox-not-reported.md) | `LostRecordTest.EachOfTwoAlternatingCopiesHearsOfTheOther` |
| [A hand-over long after its ownership check was not flagged](old-ownership-check-unflagged.md) | `DeliveryQueueTest.PauseAfterTheCheckIsFlaggedWithinALongLease` |
| [A restored outbox heard `unknown` after 128 later rejections](old-verdicts-forgotten.md) | `KeptReceipts.DurableStoreKeepsTrimmedVerdictsUntilAPurge` |
| [Naming an outbox ended an open `receipts_lost`](outbox-name-ends-loss-report.md) | `ResubmissionTest.NamingKeepsAnOpenLossReport` |
| [After a memory revert, an outcome in a packet without an ack was believed](outcome-without-ack.md) | `RevertTest.OutcomeOfTheDiscardedRunArrivesBeforeAnyAck` |
| [A paused receiver handed over, unflagged, what a copy had delivered](paused-owner-misses-copy.md) | `CheckGapTest` |
| [An intact outbox took its predecessor's stream for a replacement's](predecessor-taken-for-replacement.md) | `LostRecordTest.StoreFromThePredecessorsTimeShowsNoOutboxBehind` |
| [A long outage flagged a durable outbox's backlog](reconnect-flags-backlog.md) | `NeedlessFlagTest.ReconnectAfterALongOutageFlagsNothing` |
| [A released message overtook an earlier one that was being pulled again](release-overtakes-dropped-message.md) | `ReleaseOrderTest` |
| [A released message waited for the delay of later, evicted ones](release-waits-for-later-eviction.md) | `ReleaseOrderTest.ReleasedMessageDoesNotWaitForALaterEvictedOne` |
| [A failing message filled its name's quota for good](released-messages-fill-quota.md) | `SiblingTest` |
| [A backup took its replacement's stream for one that it had forgotten](replacement-taken-for-forgotten-stream.md) | `ForgottenStreamTest` |
| [A large restored backlog heard `unknown`](restored-backlog-hears-unknown.md) | `ResubmissionTest.RestoredBacklogGetsItsOutcomesOverSeveralAttaches` |
| [A backup brings back a message that a crash had lost](restored-message-arrives-late.md) | `KnownAttachIssue.RestoredUnstoredMessageArrivesLate` |
| [New messages of a restored outbox got the discarded run's verdicts](restored-outbox-gets-old-verdicts.md) | `LostRecordTest.NewMessageOfARestoredOutboxGetsNoVerdictOfTheDiscardedRun` |
| [A message that a copy of the outbox had delivered came again unflagged](restored-store-hides-a-copy.md) | `LostRecordTest.DrainRecordFromASnapshotDoesNotHideWhatACopyDelivered` |
| [A resubmitted batch took effect twice, unflagged](resubmission-not-flagged.md) | `ResubmissionTest` |
| [After a memory revert, new messages got the verdicts of cancelled ones](revert-inherits-cancellations.md) | `RevertTest.NewMessagesDoNotInheritCancellations` |
| [After a memory revert, a new message was rejected for the size of a discarded one](revert-inherits-rejection.md) | `ReceiverRejectionTest.NewMessageInheritsNoRejectionForSize` |
| [After a memory revert, fragments of two messages were joined](revert-joins-two-payloads.md) | `RevertTest.FragmentsOfTwoRunsAreNotJoined` |
| [A receiver whose memory was reverted stalled without a report](reverted-receiver.md) | `RevertTest.ReceiverReportsItsLostReceiptsAndTakesNewMessages` |
| [A sender whose memory was reverted heard `delivered` for messages that never arrived](reverted-sender.md) | `RevertTest` |
| [A held message that had passed a waiter stopped its name](second-held-message-stops-its-name.md) | `QuotaWaiterTest.HeldMessagesThatPassedTheWaiterStopNoSmallerOnes` |
| [A standby held a connection for a loss that the primary had acknowledged](standby-keeps-acknowledged-loss.md) | `LostRecordTest.StandbyDropsALossThatThePrimaryHasAcknowledged` |
| [A job's starts slowed an outbox with another name](start-delays-other-outbox-name.md) | `OutboxNameTest.StartDoesNotConcernTheQueueOfAnotherName` |
| [A sender's stopped clock hid a copy's delivery](stopped-clock-hides-copy.md) | `FirstOwnerTest.AgeOfAMessageIncludesASuspensionOfItsSender` |
| [A gateway skipped its batches because of another program's tags](tags-of-another-outbox.md) | `ResubmissionTest.IntactUnnamedOutboxGetsNoTagsOfAnother` |
| [A `touch` of a running sender's outbox hid a later memory revert](touch-hides-revert.md) | `TouchedOutboxTest` |
| [Errors of `outbox_behind`](unnamed-outbox-reports.md) | See the page |
| [An acknowledgement erased a report that the application had not got](unseen-loss-acknowledged.md) | `ResubmissionTest.AcknowledgementCoversOnlyPolledReports` |
| [The upgrade created a second store in another schema](upgrade-creates-second-store.md) | `Migration.PostgresStoreInALaterSchemaOfTheSearchPath` |
| [Unused tags were flagged after an upgrade of the store](upgrade-flags-unused-tags.md) | `KeptReceipts.UpgradeFlagsFromTheLowestTagOnlyIfEveryTagIsKnown` |
| [A late receipt stops an aggregator of 0.1.0 (partly open)](upgrade-stalls-old-aggregator.md) | `Migration.*KeepsALateReceiptAndRestoresTheFence` |
| [The library had the version number of the incompatible first release](version-of-the-first-release.md) | See the page |
| [An acknowledgement erased a report that the handler had not got](acknowledgement-covers-unhandled-report.md) | `ConsumerReportTest` |
| [Thousands of applied batches ended as `unknown` after a gateway's kill](applied-batches-end-as-unknown.md) | `FingerprintBoundTest.DigestProvesTheVerdictsBeyondTheBoundOfAReply` |
| [The manual's recipes lost or repeated money](manual-loses-money.md) | `test_payment_procedures.py` |
| [An attach that the outbox never stored gave `not_delivered`](unwritten-attach.md) | `MixedReceiversTest.NontransactionalOwnerGetsNoMessageBeforeTheOutboxHasRecordedIt` |
| [Withdrawals ended as `unknown` although the store was intact](needless-unknown-withdrawals.md) | `ReceiptCoverageTest`, `MixedReceiversTest.RestoredOutboxKeepsTheProof` |
| [A tag probe missed what its connection had found](tag-probe-forgets-missing-tag.md) | `ConnectionOwnerTest.GroupFlagsWhatAClosedDirectConnectionHasFoundMissing` |
| [A consumer crashed after a failed renewal of its claims](failed-renewal-crashes-consumer.md) | `PipelinedConsumerLog.ATakeoverFencesAnApplyThatThenRunsItsStatements` |
| [A former member never compared its unnamed urgent lane](unnamed-urgent-lane-not-compared.md) | `ConnectionOwnerTest.FormerMemberThatGotItsNameInAGroupFindsItsUnnamedUrgentLane` |
| [A backup that got a name had no `outbox_behind`](named-backup-not-behind.md) | `ConnectionOwnerTest.BackupThatGetsANameIsBehindTheOutboxThatFollowedIt` |
| [A new or restored store gave `not_delivered` for a message that had taken effect](missing-receipt-in-another-store.md) | `MixedReceiversTest` |
| [Giving an outbox a name made committed messages `unknown`](naming-an-outbox-gives-unknown.md) | `ReceiptLog.AnOutboxThatGetsANameHasTheFingerprintOfAClaimDuringItsAttach` |
| [A group did not flag the resubmission of a recovered message](recovered-tag-unflagged.md) | `ConnectionOwnerTest.TagOfARecoveredMessageIsFlaggedOnAnotherConnection` |
| [A reverted sender repeated messages without a flag, or reported them as `not_delivered`](revert-hides-transmission.md) | `RevertFlagTest` |
| [An ordered message could commit after its successors](successor-passes-unstored-verdict.md) | `RefusalOrderTest` |
| [An unnamed backup that was restored under a name never attached](two-contest-marks.md) | `Configurations/RegressionSeedTest` |
| [A wiped outbox that got a name booked its batches again, unflagged and unreported](wiped-outbox-gets-name.md) | `ConnectionOwnerTest.WipedOutboxThatGetsANameIsBehind` |
| [A reverted sender repeated a message under a new id](acked-message-repeats-under-a-new-id.md) | `DetachedRevertTest.AckedMessageKeepsItsIdWhenARestoreBringsAnotherHistory` |
| [After a wipe, withdrawn high messages of a group ended as `unknown`](assumed-row-gives-unknown.md) | `AssumedGroupRowTest` |
| [A binding's sender flagged every message for ever after a lost outbox](bindings-flag-for-ever.md) | `UnacknowledgedReportTest` |
| [A deferred trigger that created or rewrote a table never committed](deferred-trigger-never-commits.md) | `ADeferredTriggerMayCreateAndRewriteTables` |
| [A detected stop of the clocks did not count toward an expiry](detected-clock-stop-ignored.md) | `QueuedExpiryTest.DetectedClockStop*` |
| [A report of lost receipts hid the verdicts of a restored outbox's next stream](lost-range-hides-next-stream.md) | `LostRangeTest` |
| [A partly confirmed stream hid a stream that the outbox lacked](partly-confirmed-stream-hides-missing-stream.md) | `OwnStreamTest.PartlyConfirmedStreamThatACopyHasSettledHidesNoOther` |
| [A role that can only read failed on a store of release 0.3.0](reader-cannot-open-earlier-store.md) | `PostgresDump.ARoleThatCanOnlyReadOpensAStoreOfTheEarlierRelease` |
| [Two bounds omit a rollback report](report-bounds-omit-reports.md) | `KnownReportIssue` |
| [A sender returns to the original of a promoted copy](sender-returns-to-replaced-store.md) | `SenderReturnsToTheOriginalOfAPromotedCopy` |

## SQLite

| Effect | First test |
| --- | --- |
| [The store recovered onto a deleted `-shm`](deleted-wal-index-still-used.md) | `SqliteFiles.NothingCommitsWhileTheApplicationKeepsADeletedWalIndexOpen` |
| [A paused SQLite primary blocked its standby, and no `connect_failed` said why](paused-sqlite-primary.md) | `test_paused_sqlite_primary` |
| [A relative SQLite path followed the working directory](relative-sqlite-path.md) | `SqliteFiles.ARelativePathOutlastsAChangeOfTheWorkingDirectory` |
| [Receipts committed without the rows in an attached SQLite file](sqlite-attached-ledger.md) | `SqliteConsumer.ReadsAnAttachedFileButDoesNotWriteToIt` |
| [A consumer did not open beside a table with a custom collation](sqlite-schema-check-needs-collation.md) | `test_schema_runs_beside_tables_with_custom_collations_and_functions` |
| [SQLite commits were appended to one whose sync had failed](sqlite-commit-behind-failed-sync.md) | `SqliteFiles.ACommitAfterAFailedSyncIsDurable` |
| [`PRAGMA defer_foreign_keys = OFF` let a dangling row commit](sqlite-deferral-forgets-violations.md) | `test_ending_the_deferral_forgets_no_violation` |
| [SQLite confirmed messages into a deleted file](sqlite-file-replaced-while-open.md) | `SqliteConsumer.ContinuesInAFileThatIsRestoredWhileItRuns` |
| [A checkpoint of the application kept SQLite's write lock for its whole busy timeout](sqlite-guarded-checkpoint-keeps-write-lock.md) | `SqliteWalReset.ACheckpointOfTheApplicationCompletesAfterTheResetThatItWaitedFor` |
| [A UTF-16 SQLite database could not be opened](sqlite-utf16-text.md) | `SqliteConsumer.TextKeepsItsCharactersInAUtf16Database` |
| [A restored SQLite file got the WAL of the file that it replaced](sqlite-wal-of-replaced-file.md) | `SqliteFiles.TheWalOfAReplacedFileIsRefusedUnlessItIsCopiedToo` |
| [A busy SQLite consumer starved the store's other writers](sqlite-writer-starved.md) | `SqliteFiles.ConsecutiveTransactionsLetAWaitingWriterPass` |
| [A stale SQLite connection destroyed later commits when it closed](stale-sqlite-connection-closes.md) | `SqliteRestore.ADeletedWalIsNotCheckpointedIntoABackupThatItWouldContinue` |
| [Tag writes kept SQLite's write lock from the application](tag-writes-starve-sqlite-application.md) | `SqliteFiles.ATagWriteLeavesTheLockFreeForAsLongAsThePreviousOneHeldIt` |
| [In SQLite, the repair of an older violation hid a new one](sqlite-repair-hides-violation.md) | `test_repair_of_an_older_violation_hides_no_new_one` |
| [SQLite's check of deferred keys missed a child with another collation](sqlite-child-collation-hides.md) | `SqliteViolationTest` |
| [SQLite's check of deferred keys rejected a valid message](sqlite-child-collation-rejects.md) | `test_collation_of_a_child_does_not_decide_its_parent` |

## Tests and checkers

| Effect | First test |
| --- | --- |
| [The lab gave its emulator too few shards for small messages](emulator-ignores-replies.md) | `CountsTheRepliesToSmallMessages` |
| [Six audit runs shared one timeout](audit-cases-share-one-timeout.md) | See the page |
| [The command's audit could hang a process in its leak check](audit-sigcont-hangs-leak-check.md) | `NodeTest` |
| [The command's audit sometimes drew no full disk](command-audit-omits-a-fault.md) | See the page |
| [No test of the simulator noticed an ignored incarnation](incarnation-test-cannot-fail.md) | See the page |
| [The simulator's oracle took a clone's outcome for the original's](oracle-counts-outcome-of-clone.md) | `RegressionSeedTest` |
| [The test of a stalled transmit queue failed on busy CPUs](stalled-queue-test-depends-on-cpu.md) | See the page |
| [Tests of the stores failed now and then](store-tests-fail-intermittently.md) |  |
| [A test's load balancer sent a new session to the old receiver](test-balancer-misroutes-new-session.md) | See the page |
| [A test's own SQLite connection had no busy timeout](test-connection-has-no-busy-timeout.md) | See the page |
| [A test caught an exception class that does not exist](test-catches-missing-exception-class.md) | See the page |
| [Tests failed when a sync or a thread stalled](tests-fail-on-a-stalled-disk.md) | See the page |

## The command

| Effect | First test |
| --- | --- |
| [A file that its sender gave up stayed at the receiver](abandoned-partial-stays.md) | `test_file_that_has_filled_the_disk_is_deleted_when_its_sender_stops` |
| [A run that timed out deleted another run's partial file](abort-deletes-shared-partial.md) | `test_run_that_stops_leaves_the_file_to_a_slower_run` |
| [`--remove` deleted an own copy that an earlier run had stored](adopted-own-copy-removed.md) | `test_own_copy_that_a_run_without_remove_has_stored_is_not_removed` |
| [A rerun repeated a file whose outcome was unknown](adopted-unknown-sent-again.md) | `test_file_in_the_outbox_that_ends_as_unknown_is_not_sent_again` |
| [Verdicts that outlasted a restart of PostgreSQL lost their fingerprints](adopted-verdicts-lose-fingerprints.md) | `VerdictsKeepTheirFingerprintsAcrossACleanRestart` |
| [A rerun with other options reported the outbox's form of the file](adoption-ignores-options.md) | `test_file_in_the_outbox_with_other_options_is_sent_again` |
| [A copied or restored gateway sent each pending file twice](copied-gateway-imports-twice.md) | `tests/command/test_copied_gateway.py` |
| [A file took the pending message of another that still existed](copy-takes-message-of-existing-file.md) | `test_file_with_the_same_name_content_and_time_takes_no_message_of_another` |
| [A deleted history went unnoticed without `--directory`](deleted-history-without-directory.md) | `test_repeat_is_flagged_after_a_deleted_history_without_a_directory` |
| [A drain exited with 0 after a rejection](drain-hides-rejection.md) | `test_delivery_does_not_hide_a_rejection_of_the_same_file` |
| [A drain that delivered its only file exited with 1](drained-file-exits-one.md) | `test_drain_that_delivers_a_cut_off_file_succeeds` |
| [A held message of an ended program was retried after its successor's](ended-program-retried-after-successor.md) | `ReleaseOrderTest.HeldMessageOfAnEndedProgramIsNotRetriedAfterItsSuccessorStarts` |
| [`receive` stored an expired file that was not first in its batch](expired-file-in-a-batch.md) | `test_file_that_expires_behind_an_unexpired_one_is_not_stored` |
| [`send` reported a file as delivered without a verdict on its last part](file-delivered-by-default.md) | `test_file_whose_last_part_has_expired_is_sent_again` |
| [`send` gave another application's rejection codes the meaning of `receive`'s](foreign-rejection-codes.md) | `test_rejection_codes_of_another_application_have_no_meaning` |
| [A full spool blocked the copy that would free it](full-spool-blocks-copy.md) | `test_file_that_fills_the_spool_is_copied_to_its_file_system` |
| [`send --remove` freed nothing on a full disk](full-spool-never-drains.md) | `test_file_is_removed_from_a_disk_without_room_for_another_name` |
| [A repeat with a future modification time was unflagged](future-time-unflagged.md) | `test_renamed_file_with_a_future_time_is_flagged_after_a_lost_history` |
| [SIGHUP did not stop a `send` whose later input is a pipe](hangup-misses-waiting-pipe.md) | `test_hangup_stops_a_run_whose_later_input_is_a_pipe` |
| [With `--header`, parts exceeded 1 MiB](header-exceeds-part-size.md) | `test_headers_count_toward_the_part_size` |
| [A hidden copy stayed for ever after a kill](hidden-copy-stays.md) | `test_hidden_copy_expires_after_a_kill` |
| [`--remove` took files that were still being written under a hidden name](hidden-file-removed.md) | `test_hidden_files_are_not_removed` |
| [Restoring `files.db` under a running receiver stopped every sender](history-restored-while-open.md) | `test_restore_under_a_running_receiver_stops_no_sender` |
| [One run overwrote its own input](inputs-of-one-name.md) | `test_input_does_not_replace_another_input_of_the_same_name` |
| [A delivered last part hid the failure of an earlier part](last-part-hides-failed-part.md) | `test_delivered_last_part_does_not_hide_a_damaged_part` |
| [A repeat was unflagged after the file history was lost](lost-history-unflagged.md) | `test_file_older_than_a_replaced_history_is_flagged` |
| [`send` missed writes through a memory mapping](mapped-write-unnoticed.md) | `test_write_through_a_mapping_during_the_read_is_noticed` |
| [Files that `send` had not opened got no line](missing-outcome-lines.md) | `test_file_that_was_never_opened_gets_a_line` |
| [`send` exited with 0 for an expired file, after it had delivered another with its name, size and time](namesake-hides-undelivered-file.md) | `test_expired_file_is_a_failure_beside_another_with_its_name_size_and_time` |
| [`send --outbox` replaced another user's identical copy](outbox-replaces-identical-copy.md) | `test_copy_of_another_user_is_not_replaced_without_remove` |
| [Overlapping runs deleted each other's partial file](overlapping-runs-rejected.md) | `test_overlapping_runs_each_reach_the_program` |
| [Marking a possible own copy by its time changed files and missed cases](own-copy-marked-by-time.md) | `tests/command/test_own_copy.py` |
| [`--remove` deleted the receiver's own copy through FUSE](own-copy-through-mount.md) | `test_own_copy_with_another_identity_is_not_removed` |
| [Retries kept a partial file from expiring](partial-timeout-renewed.md) | `test_failing_writes_do_not_renew_the_timeout` |
| [A program that closed its descriptors overlapped its repeat](program-closes-lock.md) | `test_repeat_waits_for_a_program_that_closes_its_descriptors` |
| [With `--metrics`, the receiving program ignored SIGPIPE](program-ignores-sigpipe.md) | `test_program_ignores_no_signal` |
| [A file was confirmed although its program's output was lost](program-output-lost.md) | `test_file_whose_output_is_blocked_at_a_stop_is_not_confirmed` |
| [Relaying the programs' output stopped other senders and repeated runs](program-output-relay.md) | `test_unread_standard_output_blocks_only_its_writer_and_loses_nothing` |
| [A killed receiver's program overlapped its repeat](program-overlaps-repeat.md) | `test_repeat_waits_for_the_program_of_a_killed_receiver` |
| [A raw file within a lowered size limit was rejected for good](raw-file-near-lowered-limit.md) | See the page |
| [A raw file that starts with the file header was not delivered as it is](raw-file-with-header.md) | `test_raw_file_that_starts_with_a_file_header_arrives_unchanged` |
| [Two hand-overs of a raw file in one batch were both unflagged](raw-repeat-in-one-batch.md) | `test_raw_repeat_in_the_same_batch_is_flagged` |
| [A configured program was relative to the working directory](relative-program-path.md) | `test_program_path_is_relative_to_the_configuration` |
| [`--remove` could delete the next version of a file with a long name](removal-of-long-name.md) | `test_next_version_of_a_long_name_is_not_removed` |
| [A replay put an older version over a newer one](replay-overwrites-newer-file.md) | `test_replay_does_not_publish_an_older_version_again` |
| [A file that was restored to an earlier pending version ended as the later one](restored-version-is-overwritten.md) | `RestoredVersionTest` |
| [A second attempt hid the `unknown` of the first](retry-hides-unknown.md) | `test_later_attempt_does_not_hide_an_unknown_outcome` |
| [A second attempt followed a newer version of its file](retry-overwrites-newer-file.md) | `test_second_attempt_precedes_a_later_input_of_the_same_name` |
| [A repeat is unflagged after a rollback to 0.1.0 and a second upgrade](second-upgrade-repeat-unflagged.md) | `test_second_upgrade_leaves_repeat_unflagged` |
| [A separate copy was rejected as the receiver's own](separate-copy-rejected.md) | `test_separate_copy_is_removed_if_another_user_owns_that_of_the_receiver` |
| [`send` followed a link that replaced a listed subdirectory](subdirectory-link-followed.md) | `test_link_that_replaces_a_listed_subdirectory_is_not_followed` |
| [The top-level key `udp_only` was refused](top-level-udp-only.md) | `test_udp_only_is_a_top_level_key` |
| [An unread standard output stopped the receiving program](unread-output-stops-program.md) | `test_unread_standard_output_blocks_only_its_writer_and_loses_nothing` |
| [`send --remove LINK` left the file and exited with 0](unremoved-link-exits-zero.md) | `test_symbolic_link_that_is_not_removed_is_a_failure` |
| [A power loss brought back an older or empty source](unsynced-source.md) | `test_source_is_synced_before_it_is_sent_and_its_removal_afterwards` |
| [A file in an outbox of 0.1.0 was imported twice after the upgrade](upgrade-sends-file-twice.md) | `test_file_in_an_outbox_of_the_first_release_is_not_sent_twice` |
| [The retry of a watched file replaced another input](watched-retry-overwrites-input.md) | `test_retry_of_a_watched_input_does_not_replace_another_input` |
| [A copied spool sent its pending raw files again, under other tags](copied-raw-spool-sent-twice.md) | `tests/command/test_copied_gateway.py` |
| [`--credentials` lost against a configured certificate](credentials-argument-ignored.md) | `test_credentials_argument_overrides_a_configured_certificate` |
| [Messages for a former receiver stopped `send` for good](former-receiver-fills-outbox.md) | `test_messages_for_a_former_receiver_leave_room_in_the_outbox` |
| [`send` forgot the outcome of a file that stayed, and sent it again](outcome-forgotten-while-source-stays.md) | `tests/command/test_retained_sources.py` |
| [A directory that a reload had removed was still emptied](removed-path-still-emptied.md) | `test_reload_drops_the_waiting_files_of_a_removed_directory` |
| [Only the first run after a lost outbox flagged its files](later-run-unflagged.md) | `RestoredSpoolTest.test_later_runs_flag_the_restored_files_and_no_new_one` |
| [A restored spool was booked again without a flag](restored-spool-unflagged.md) | `RestoredSpoolTest` |
| [`send` exited with 0 after the receiver had lost its files](send-ignores-lost-receipts.md) | `test_file_that_the_receiver_loses_during_the_run_is_a_failure` |
| [A record let `send` delete a file that its receiver did not have](record-deletes-lost-file.md) | `LostReceiptTest` |
| [An overloaded member made all gateways widen at once](overload-widens-all-senders.md) | `LaneTest.OverloadOfTheMembersDoesNotWiden` |
| [A cold start that was short of CPU repeated most of its handshakes](slow-handshakes-start-again.md) | `Flood.BegunHandshakePrecedesTheHellosOfOtherSources` |
| [Lanes waited for members that did not serve them](lanes-wait-for-silent-members.md) | `LaneTest` |
| [Moves between members sustained an overload](moves-sustain-overload.md) | `GroupOverloadTest`, `MemberChoiceTest` |
| [One gateway's slow uplink moved other gateways' lanes](slow-gateway-moves-others.md) | `DelayReporterTest.ConnectionsOfOneSenderCountOnce` |
| [A drained member got lanes again](drained-member-gets-lanes.md) | `MemberChoiceTest.SlowMemberThatMakesProgressIsDrainedWithoutARepeat` |
| [A lane never returned to its listed member](return-refused-for-ever.md) | `MovePolicyTest.ReturnIsRefusedForLongOnlyByAPrimaryThatIsMuchSlower` |
| [A batch of 6 s was terminated again and again](slow-batch-never-finishes.md) | `PostgresTermination` |
| [Lanes moved without a fault](moves-without-a-fault.md) | `MoveAdmissionTest`, `MovePolicyTest` |
| [A sender stayed silent for 5 s after a long queue](silent-after-a-long-queue.md) | `LaneTest.OverloadOfTheMembersDoesNotWiden` |
| [Lanes stayed at a hung member](lanes-stay-at-hung-member.md) | `MemberChoiceTest` |
| [One message hung workers at four members](hung-message-spreads.md) | `MovePolicyTest.MessagesOfATakeoverStayAtItsTwoReceivers` |
| [A completed drain flagged a durable outbox's backlog](drain-flags-backlog.md) | `OwnershipTransferTest` |
| [A test counted sessions that were closing](pool-test-counts-closing-sessions.md) | `PostgresPool.CommitsThatTimeOutWithoutTheirReplicaLeaveNoSessionsBehind` |
