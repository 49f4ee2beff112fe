# Tag writes left the consumer too slow for the peak load

**Found by** a developer (a model) who compared `peak-ledger.toml` at `6d4566f` and `fc367f0`.

**Symptom.** The p99 rose from under 0.4 s to 10 to 22 s, with no violation. The consumer applied about 30,000 of the
40,000 messages/s. Fair admission left the growing backlog with the busiest gateways.

**Cause.** The commit of tags before each hand-over (`resubmission-not-flagged.md`). Each shard began its next tag
transaction as soon as one had ended, and each ran the schema check that is meant for attaches. They took CPU and WAL
syncs from the two workers, which had little margin before: on average 0.7 to 1.3 server processes waited for the WAL,
against under 0.2.

**Fix.** In a shared store, a shard's next tag transaction starts 0.3 ms after the start of the previous one for each of
that one's rows beyond 8, and at most 50 ms after it. A transaction that locks only tag rows omits the schema check;
after a restore, the ownership check before the hand-over is fenced. Every tag is still committed before its hand-over.

**Measurements.** `pullwire-lab run scenarios/peak-ledger.toml --set duration_s=12`, with `--state-directory` in
`/dev/shm`, on idle VMs with 32 AMD EPYC cores, while `pg_stat_activity` was sampled. The two builds of a pair ran
alternately on one VM. Pairs differ in the CPU time that the host took from the VM.

| Pair; stolen CPU per run | Build | p50 / p99 of three runs, ms |
| --- | --- | --- |
| 1; 9 to 34 s | `6d4566f` | 133 / 320, 104 / 935 (invalid: late emulator), 68 / 447 |
| | `95964ae`, before the fix | 1,595 / 10,014, 591 / 9,184, 328 / 8,762 |
| 2; 6 to 20 s | Only grouped reads | 337 / 8,110, 331 / 8,758, 374 / 8,978 |
| | Grouped reads, and the fix with 0.5 and 25 ms | 130 / 1,212, 119 / 824, 133 / 1,272 |
| 3; under 3 s | The fix with 0.5 and 25 ms | 182 / 332, 90 / 241, 105 / 191 |
| | The fix | 100 / 167, 105 / 171, 100 / 165 |
| 4, the full 20 s and no sampling; 2 to 29 s | `6d4566f` | 95 / 810, 59 / 306, 71 / 174 |
| | The fix | 110 / 297, 104 / 208, 97 / 178 |

**Tried and dropped.** Grouped reads of a pipeline's results, against the wake-up for each statement's flush, did not
help. With 25 ms, one run still built a backlog. The two parts of the fix were not measured separately.

**Tests.** `TagWriteRateTest`, `PostgresTagWrite`.

**Cost.** With a shared store and more than 8 busy connections on a shard, a tagged message waits up to 50 ms longer,
and holds its memory meanwhile. That lowers the rate of many senders that each wait for an outcome before the next send.
The p50 of `peak-ledger` is about 30 ms above that of `6d4566f`.
