# Journal

Each page records one decision: the problem, the options with their numbers, what failed, and the choice. A page describes the code of its day;
[docs/](../docs/README.md) describes the present.

- [measurements/](measurements/README.md) has the series of runs.
- [bugs/](bugs/README.md) has a page for each bug that was fixed by itself.
- [open-bugs.md](open-bugs.md) has the causes of the open bugs, and the attempts at them.

## Protocol and identity

| Decision | State |
| --- | --- |
| [The core protocol: what differs from the starting design, and why](core-protocol.md) | Current |
| [Sessions apart from connections](sessions-and-connections.md) | Current |
| [The header and the handshake of wire version 4](version-4-header.md) | Current, and continued by [wire-version-5](wire-version-5.md) |
| [Fenced receipts in the receiver](fenced-receipts.md) | Current |
| [No store request before a hand-over](tags-without-a-commit.md) | Current |
| [An outage of the store is no failure of a member](store-outages.md) | Current |
| [The cost of a database restart, and of idle ownership checks](database-restarts.md) | Current |
| [What delays a recovery on real sockets](recovery-load.md) | Current |
| [Gaps in outcomes, reports and order](ownership-gaps.md) | Current |
| [Flagging repeats without the sender's word](unflagged-repeats.md) | Current |
| [Backups that are older than the kept streams](evicted-streams.md) | Superseded by [receipt-rows](receipt-rows.md) |
| [Why the promises end where they do](limits-of-the-promises.md) | Current |
| [Resubmissions, and the order of a key in a group](groups.md) | Current |
| [When a connection leaves its member](failover-policy.md) | Current for silence |
| [The target admits each move](move-admission.md) | Current |
| [Failovers without a fault](needless-failovers.md) | Current |
| [Failover by two rules, and bounded control traffic](failover-rules.md) | Current |
| [Replies](replies.md) | Current |
| [Cancellation, expiry and headers](cancellation.md) | Its rule for expiry is superseded by [expiry](expiry.md) |
| [Retries](retries.md) | Current |
| [Priority](priority.md) | Current |
| [Resubmissions on another connection after a revert](group-resubmissions.md) | Current |
| [Wire version 5 and soname 0.3](wire-version-5.md) | Current |
| [Fingerprints decide whose verdict a sender hears](fingerprints.md) | Current, and continued by [stream-moves](stream-moves.md) |
| [`receipts_lost` compares states, not histories](receipts-lost-compares-states.md) | Current |
| [An unlisted stream is the outbox's own only with proof](proof-of-own-streams.md) | Current |
| [A named outbox in memory fences its earlier starts](named-outboxes-fence.md) | Current |
| [A group keeps comparing the connections of removed members](removed-members.md) | Current |
| [One receipt store for a group](group-store.md) | Current |
| [Lanes: placement, sessions and idle cost](lanes.md) | Current, and continued by [lane-width](lane-width.md) |
| [The width of a sender's lanes](lane-width.md) | Current |
| [Expiry: only the sender withdraws](expiry.md) | Current |
| [Reserved headers and the library's own refusals](size-limit-and-refusals.md) | Current |
| [The receipt store records each move to a new stream](stream-moves.md) | Current |
| [One owner for each stored connection, and one truth for each group](connection-owners.md) | Current |

## Congestion control and scheduling

| Decision | State |
| --- | --- |
| [The pull pacer: arrival calendar against even pacing](pull-pacer.md) | Current |
| [The grant scheduler](grant-scheduler.md) | Current |
| [The round trip for the first grant](first-grant.md) | Current, and continued by [early-rate](early-rate.md) |
| [Sending during the wait: early rates](early-rate.md) | Current |
| [The link controller](link-controller.md) | Current |
| [A link that pauses](link-pauses.md) | Current |
| [The link estimate](link-estimate.md) | Superseded by [link-controller](link-controller.md) |
| [Finding the ingress and its overflows](ingress-overflow.md) | Current |
| [Unscheduled packets behind an ingress rule](ingress-rule.md) | Current |
| [The ingress rule on Linux](linux-ingress-rule.md) | Current |
| [The uplink model](uplink-model.md) | Current, and continued by [uplink-controller](uplink-controller.md) |
| [One controller per uplink](uplink-controller.md) | Current |
| [Uplinks from the routing table, and a multi-homed receiver's replies](uplink-discovery.md) | Current |
| [Tail probes against Reed-Solomon repair](tail-repair.md) | Current |
| [Sharing a bottleneck with TCP](tcp-fairness.md) | Current |
| [The traffic of an idle or refused gateway](idle-traffic.md) | Current |
| [Cold starts and idle cost of large fleets](large-fleets.md) | Current |
| [TCP as a path](tcp-paths.md) | Current |
| [The sender with a long backlog](bulk-sender.md) | Current |
| [Slow, paused and killed senders and the memory budget](slow-senders.md) | Current |
| [The order of memory admission](memory-admission.md) | Current |
| [A receiver that is short of CPU](overload.md) | Current |
| [Scheduling delay is no overload](scheduling-delay.md) | Current |
| [No grant for 4 s on an idle link](grant-stall.md) | Current |
| [The order of the grants after an outage](backlog-recovery.md) | Current |
| [The busiest senders after a backlog](admission-recovery.md) | Current |
| [A wait in the sockets that grants do not cause](socket-wait.md) | Current |
| [Completion credit](completion-credit.md) | Current |
| [Stalls after the world has healed](stalls.md) | Current |

## Security

| Decision | State |
| --- | --- |
| [Carrying TLS over datagrams](handshake-carriage.md) | Current |
| [Packet protection: ipsec-mb, and key updates without a round trip](packet-protection.md) | Current |
| [Chains, revocation lists and reloads](certificate-verification.md) | Current |
| [Keys in an HSM or a TPM](hardware-keys.md) | Current |
| [Limits on an authenticated sender](hostile-senders.md) | Current |

## Storage and SQL

| Decision | State |
| --- | --- |
| [The log: two files that take turns](log-format.md) | Current |
| [An outbox bounded by its disk](outbox-segments.md) | Current |
| [A receipt store is a table of versioned rows](receipt-rows.md) | Current |
| [Old rows of a receipt directory stay on disk](receipt-directory.md) | Current |
| [Receipts and fencing in SQL](sql-fencing.md) | Its tables are superseded by [sql-rows](sql-rows.md) |
| [Rows in SQL, takeovers and migration](sql-rows.md) | Current |
| [The receipt log](receipt-log.md) | Current, except that a recall [repeats no batch](bugs/recall-repeats-batch.md) |
| [What an attach costs the database](attach-cost.md) | Current |
| [The transactional consumer](transactional-consumer.md) | Current, except for its receiving thread |
| [Joined inserts, kept plans and the consumer in each interface](joined-inserts.md) | Current |
| [Checking what `apply` has written](write-checks.md) | Current |
| [The consumer on an application's SQL driver](sql-driver.md) | Current |
| [Workers that receive their own connections](consumer-partitions.md) | Current |
| [The audit log](audit-log.md) | Its rule for gaps is superseded by [audit-closed-gaps](audit-closed-gaps.md) |
| [SQLite's WAL-reset race](sqlite-wal-reset.md) | Current |
| [Foreign keys and pragmas in a SQLite consumer](sqlite-foreign-keys.md) | Current |
| [Restoring a SQLite store](sqlite-restores.md) | Current |
| [A copy of a SQL store](store-location.md) | Current |
| [Which failed statements reject a message](failure-attribution.md) | Current |
| [An earlier log format is imported whole or refused](earlier-log-formats.md) | Current |
| [An audit log is complete only while it is open](audit-closed-gaps.md) | Current |

## CPU and memory

| Decision | State |
| --- | --- |
| [The receiver's I/O threads: ticks, output pacing and cache misses](receiver-threads.md) | Current, and continued by [aggregator-cpu](aggregator-cpu.md) |
| [The aggregator's CPU time per message](aggregator-cpu.md) | Current |
| [The sender: wake-ups per message](sender-wake-ups.md) | Current |
| [The gateway: CPU of a durable message, and of a group](gateway-cpu.md) | Current |
| [Small messages: locks, system calls and cache lines](small-messages.md) | Current |
| [Message buffers: one best-fit arena](message-buffers.md) | Current |
| [Admitting only into resident memory](resident-memory.md) | Current |
| [Compression](compression.md) | Current |
| [AF_XDP: measured, and not adopted](af-xdp.md) | Current: not adopted |

## Bindings, the command and operations

| Decision | State |
| --- | --- |
| [The C ABI and the Python package](bindings.md) | Current |
| [The Go module](go.md) | Current |
| [The Java library](java.md) | Current |
| [`fork`, thread limits and cancellation](fork-and-cancellation.md) | Current |
| [Files over messages](file-transfer.md) | Current |
| [The identity of a file](file-identity.md) | Its formula is superseded by [files-are-their-content](files-are-their-content.md) |
| [Metrics and the dissector](operations.md) | Current |
| [Statistics and events that misled an operator](operator-diagnostics.md) | Current |
| [The first ten minutes](new-user.md) | Current |
| [The messages of a failed Python loop](python-failed-loops.md) | Current |
| [A file is its name, size, modification time and content](files-are-their-content.md) | Current |
| [The file history is complete only since it was opened](file-history.md) | Current |
| [Statistics of a whole backlog](backlog-statistics.md) | Current |
| [The member list and the reports of gateways](fleet-state.md) | Current |
| [One command runs a group on one host](local-cluster.md) | Current |

## Testing and the lab

| Decision | State |
| --- | --- |
| [The deterministic simulator](simulator.md) | Current |
| [An oracle that models the disks](simulator-oracle.md) | Current |
| [The simulator under fenced ownership](simulator-ownership.md) | Current |
| [Costs in the simulator](simulator-costs.md) | Current |
| [Bugs that the simulator found](simulator-bugs.md) | Current |
| [The Spin model of attach, receipts and outcomes](protocol-model.md) | Current |
| [Fuzzing the state machines through a real peer](fuzzing.md) | Current |
| [What was kept of the refused work on replay](refused-work.md) | Current |
| [The independent check](independent-check.md) | Current |
| [External regression scripts that no longer hold](regression-scripts.md) | Current |
| [Records, checker and floor](checker-and-floor.md) | Current |
| [What the checkers excuse](checker-exemptions.md) | Current |
| [The link emulator](emulator.md) | Current |
| [The load programs](load-programs.md) | Current |
| [The TCP peers](peers.md) | Current |
| [Judging congestion control on random networks](random-networks.md) | Current |
| [What CI costs](continuous-integration.md) | Current |
| [Database events in the lab](lab-database-events.md) | Current |
