# External regression scripts that no longer hold

Independent testers (models) wrote 254 scripts against earlier commits. At `558e3ebb`, 233 held, 8 showed a fault and 13 could not run. None of those 21 showed a loss
or a false outcome, and none failed because of the machine's load. Each replacement below was read and run. "Adapted" is a copy of the script with only the stated change.

## Fixed or open

| Script | Cause | Result |
| --- | --- | --- |
| `stores/fenced_claim_blocks_owner` | The build tree had the new `libpullwire_postgres.so` in another directory than `libpullwire.so`, so the script's rpath did not find it. | Both are now in one directory, as in an installation. The script holds unchanged. |
| `groups/flush_stalls_on_full_disk` | `flush` waits while unacknowledged outcomes fill the disk. | It was open at that commit, and listed in the known issues. |

## Replaced behaviour

| Script | Cause | Replacement |
| --- | --- | --- |
| `command/unread_output_stops_program` | A program [blocks on an unread output](bugs/unread-output-stops-program.md), because dropping that output loses confirmed data. The script's check of SIGTERM holds. | `test_unread_standard_output_blocks_only_its_writer_and_loses_nothing`, `test_file_whose_output_is_blocked_at_a_stop_is_not_confirmed` |
| `known/slow_sender_fills_small_budget` | A budget of 1.5 largest messages has room for one, and the slow transfer takes 90 s. Adapted to a budget of two, it holds in 6 s. | `FilledBudgetTest` |
| `known/damaged_old_outbox_refused` | A damaged outbox of 0.1.0 is [refused unchanged](earlier-log-formats.md), because a salvage lost or renumbered messages. | `ZeroedBlockIsRefusedOrHarmless` |
| `known/copy_hides_lost_receipts` | A receipt that was [stored again with the same verdict](receipts-lost-compares-states.md) is not lost. | `test_receipt_that_a_copy_has_stored_again_is_not_lost`, `test_loss_is_reported_after_a_copy_has_got_another_verdict` |
| `known/old_outcomes_become_unknown` | It copies the outbox of a running sender, which [looks like a revert](fingerprints.md), so its control fails too. Adapted to stop the sender first, it holds. | `BackupOfAStoppedSenderHearsItsOriginalOutcomes`, `PartialRestoreLooksLikeARevert` |
| `known/paused_sqlite_primary` | No other process can take [a paused writer's lock](bugs/paused-sqlite-primary.md). | `test_paused_sqlite_primary` |
| `operations/upgrade_stalls_old_aggregator` | It runs 0.1.0 beside this release on one PostgreSQL store. The upgrade replaces the store's functions and locks earlier releases out, so their gateways' messages stay pending. Its control holds. | `TheEarlierReleaseCanNeitherConnectNorWrite`, `Migration.PostgresWithEvictedStreams`, `Migration.PostgresKeepsALateReceipt` |
| `operations/upgrade_full_disk_never_drains` | The [import of a 0.1.0 outbox](earlier-log-formats.md) needs free space. Adapted to free what the error names, it delivers all 150 messages. | `FullDiskDuringTheImportLosesNothing` |
| `operations/damaged_page_refuses_other_senders` | It expects one copy of a page, and [there are two](bugs/damaged-receipts-refuse-others.md). Adapted to damage both, it holds. | `ReceiptDirectory.DamageTo*`, `KeptReceipts.DamageUnderTheKeyOfANewStreamRefusesNothing` |
| `stores/missing_functions_not_created` | A dump is [refused until it is promoted](store-location.md). Adapted to promote it, it holds. | `ADumpInAnotherDatabaseIsRefusedUntilTheCommandPromotesIt` |
| `receiver/group_stays_on_hung_member`, `receiver/group_returns_to_hung_member` | A group [refuses an unnamed outbox in memory](named-outboxes-fence.md). Adapted with a name, both hold. | `SlowMemberTest` |
| `reports/keyless_send_waits_for_member` | The same refusal. Adapted with a name, it holds. | `FullGroupTest` |

The test of the small budget had one slow message, so it could not show that a slow backlog starves the other sender. On real sockets, with six slow messages, the other sender
waited for the current transfer and one more. `BacklogOfASlowSenderDelaysAnotherByAtMostTwoTransfers` now asserts that bound.

## Removed examples

The Go and Java gateways now use the bindings, and have other arguments and another output. These tests of `tests/runtimes/test_gateways.py` run on both.

| Script | Replacement |
| --- | --- |
| `bindings/gateways_backlog_hang` | `test_a_backlog_drains_while_the_input_is_idle` |
| `bindings/gateways_drop_outcomes` | `test_an_outcome_that_was_not_printed_comes_again` |
| `bindings/gateways_hide_damage` | `test_a_missing_segment_is_reported` |
| `bindings/go_long_line` | `test_a_line_may_have_the_maximum_message_size` |
| `bindings/java_changes_bytes` | `test_lines_keep_their_bytes` |
| `leads/gateway_rerun_skips_cut_line` | `test_an_unterminated_line_is_left_for_the_next_run` |

## Random histories

`history/run_seed` runs a cluster under random faults, and checks its records. Its groups need an outbox name too. With one, 14 of 30 seeds held. Every violation in those and in 70
further seeds was traced message by message. All but one are cases that [guarantees.md](../docs/guarantees.md) states:

| Rule of the checker | Case | Evidence that each message must have |
| --- | --- | --- |
| OI3, `unknown` only after a close or a withdrawal | A receiver without transactions [refuses a flagged message](size-limit-and-refusals.md). | It is too large or has an unknown header, and was never handed over. A message next to it was flagged, or its sender attached while it was pending. |
| P3.4, OI13 and P4, no late hand-over | A former owner [hands over without an ownership check](tags-without-a-commit.md), and its claim fails. | The receiver is transactional, a later epoch had already handed over, and the verdict is not in the ledger. The rule holds for the other hand-overs. |
| OI10, a drain or a network fault flags nothing | The receiver has [not read its shared store for 1.25 s](bugs/flags-after-a-paused-receiver.md). | A durable outbox accepted it by 250 ms after such a pause. |
| OI10 | The receiver has not heard the sender for 2 s. | It was sent before the end of such a pause, and handed over within 250 ms after it. |
| OI10 | The connection has a new owner. | A durable outbox had it before the new attach to a shared store, or before the restarted receiver opened its directory. |

A copy of the checker that excuses only messages with this evidence still reports all five planted defects of `history/check_defects`.

**Wrong guess.** OI3 was first blamed on pauses, like OI10. It needs no pause: it also shows for a message that is accepted before the first attach.

The remaining violation was an aggregator that SIGHUP ended during a pause. The library sends no such signal of its own. The run was in the background of a shell that exited then, and a stopped
`sleep` ended in the same way. Three further runs of that seed held.
