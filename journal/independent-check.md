# The independent check

The simulator, the lab and their checkers were written together with the library, and share its
assumptions. `tests/audit` was written from the documents by a model that wrote none of that code. It
uses only the public API, and has its own programs, UDP relay and checker.

```sh
PULLWIRE_BIN_DIRECTORY=build/release/bin PYTHONPATH=tests/support \
  python3 tests/audit/run_audit.py --first-seed 0 --seed-count 96 --jobs 24
```

## Method

Three gateways (two with directory outboxes) send 0 B to 1 MiB over two paths, a fifth of it
unordered. The aggregator holds messages, settles them in random order, rejects 8% and releases 4%.
The seed selects the receipts: in memory, in a directory, or in PostgreSQL or SQLite with a standby,
by `consume()` or in the application's transaction. A fourth gateway has a certificate from another CA.

An episode applies one to five faults at once: SIGKILL, SIGSTOP, a drain, a stalled application, a
file size limit, a database crash, one-way or two-way cuts, 20% loss, delays up to 2 s, duplicates
and corruption. Odd seeds then restore, wipe or clone a disk, or roll the database back under running
receivers. Even seeds never do, so no exemption for an old disk can hide anything in them.

All processes write to one pipe: an intent before each call, a result after it. That gives an order
that agrees with causality, and that a kill cannot falsify. A file would have hit the file size limit.
A paused process journals late, so a hand-over counts as later only if its call began later.

## Promises and rules

| Promise | Rules |
| --- | --- |
| P1: an outcome is the application's verdict, code and reason; payloads are intact; a transaction's outcome has its row | `false_outcome`, `wrong_payload`, `uncommitted_outcome` |
| P2: one outcome; none from a timeout; stored messages stay pending at close; `not_delivered` and refusals are safe to resubmit | `second_outcome`, `changed_outcome`, `no_outcome`, `early_outcome`, `false_not_delivered` |
| P3: stable, unique identities; repeats are flagged, and never follow a network fault or a stored receipt; one effect | `wrong_identity`, `unflagged_repeat`, `duplicate`, `repeat_after_outcome`, `repeat_after_drain`, `second_effect` |
| P4: send order, across restarts; released messages first; unordered messages neither wait nor delay | `send_order`, `restart_order`, `release_order`, `unordered_delay` |
| P5: stored messages and outcomes survive; both ends hear of an old or empty disk, and only then, with the right tags | `lost_message`, `unreported_receipt_loss`, `unreported_outbox`, `false_receipts_lost`, `false_outbox_behind`, `false_settled_tag`, `missing_settled_tag` |
| P7: both bounds, as the applications see them; `writable` follows `would_block` | `send_buffer`, `memory_budget`, `wrong_refusal`, `no_progress` |
| P8: progress after every episode, with one path cut, and beside a paused sender; `close` returns; a slow application stays connected | `no_progress`, `crash`, `false_disconnect` |
| P9: the verified name; no foreign CA; no plaintext payload on the wire | `wrong_sender`, `plaintext` |

Not checked here: P6, which the public API shows only through the library's own counters; power loss
(a kill keeps the page cache); resident memory; a wrong clock; the list of reasons for flagging a first
hand-over; `last_stored_tag`; weights, rate caps and quotas; `authorize`, rotation and revocation; and
rates above a few thousand messages a second per run.

## Each check can fail

`test_checker.py` edits a correct journal once per rule, and fails if a rule has no edit. Eleven bugs
were also planted in the library, nine of them from `tests/sim/planted_bugs.toml`, and each got seeds
1000 to 1007:

| Planted bug | Failed runs of 8 | Rule |
| --- | --- | --- |
| No `writable` event | 8 | `no_progress` |
| Twice the send buffer | 8 | `send_buffer` |
| A released message goes last | 8 | `release_order` |
| Confirmation on arrival | at least 7 | `false_outcome` and six others |
| A reused `stream_id` | at least 6 | `no_progress` |
| `not_delivered` after transmission | 4 | `false_not_delivered` |
| The sender is not told of lost receipts | 3 | `unreported_receipt_loss` |
| Confirmation before the receipt is stored | 1 | `false_receipts_lost` |
| A recovered message is not flagged | 1 | `unflagged_repeat` |
| An expired lease skips the store | 1 | `unflagged_repeat` |
| A forgotten verdict becomes `delivered` | 0; 1 of the next 16 | `false_outcome` |

So eight seeds are a smoke test, and a claim needs about a hundred.

## What it found

The first long run, seeds 0 to 95, failed 26 times, all on odd seeds and for two causes.

**A database rolled back under a running receiver was not reported (P5; fixed).** `storage.md` said
that a failover to an asynchronous replica counts as an old disk. But positions were compared only
on attach, and before that the next compaction wrote the receiver's in-memory summary over the gap.
Delivered messages had lost their rows, and no evidence was left. The simulator and the Spin model
restart the receiver with each old disk, so they could not see it. Options:

- Reattach every sender after any storage failure: prompt, but each brief outage would reconnect the
  whole fleet and flag its messages. Not built.
- Raise the epoch from the store: needs no change in the core, but `consume()` checks no epoch.
- Check inside the compaction's transaction: a receiver paused between the two round trips would
  hold row locks against its standby.
- Chosen: the SQL stores read the stream's ranges first, on the same connection, and refuse a summary
  that they do not cover. The receiver ends those sessions, and the attach reports the ranges. It costs
  one more round trip per batch with a compaction, which was not timed. The report can wait for the
  stream's next 128 receipts, and is missed if an in-memory outbox restarts before then.

**Two running copies of an outbox cause unflagged repeats (P3; documented, not fixed).** The original
has never transmitted a message, so it does not flag it, but the copy has given it to a receiver that
then crashed, or to a standby. With a standby there is a second cause: the lease is per sender name,
so one copy keeps it alive for the other's queued messages (seed 79). The two copies also fence each
other in turn. No transaction took effect twice. A fix would flag every message that was stored
before a session began, and read the store before every hand-over. `simulator.md` knew of the limit,
while `guarantees.md` promised the opposite; it now states it. The checker exempts only messages of
copies that ran at the same time, and never from `second_effect`.

Reading the code found three more places where a document promised too much. All are now stated, and
none was reproduced here:

- A backup older than 64 streams can take effect twice, even with receipts in the transaction.
- Two receivers behind `addresses`, and not under `standbys`, have no lease.
- `send` can return `closed` for a message that was accepted.

Wrong guesses: three reports of unreported loss after the fix were the checker's. It assumed that a
verdict journaled before a rollback was stored before it, but a running receiver retries. Two runs
lost a stopped process to a SIGHUP when the shell that had started them ended.

## Review of changed fault tests

| Commit | Change | As strict as the promise? |
| --- | --- | --- |
| 8fbd447, 12bb5bd, fa2ddd2 | The oracle exempts running clones | No: weaker than P3 as it was written. It matches the limit now in `guarantees.md`, but with a standby, or once an aggregator has ever closed, it covers a cloned message for the rest of the run. |
| 12bb5bd | A second effect and `receipts_lost` pass after 64 starts and a rollback | No: weaker than P3's exactly once. It matches the limit now stated, and applies to the whole name, not only to evicted streams. |
| 12bb5bd | Liveness: from all work within 60 s to no 60 s without an outcome | Yes for P8, which names no time, but looser than before: one outcome a minute passes. |
| 12bb5bd, 8fbd447 | A greedy sender is restarted; its refused packets may be uncounted | Yes: nothing is promised to a sender that breaks the protocol. |
| 1ccbe2b | With a standby, a released message whose sender no longer has it may be overtaken | Nearly: that message never comes again, which `release()` does not mention. |
| 8ab72d2 | A clone may hear `receipts_lost` for the original | Yes: one sending application is told. |
| 36dbe34 | No report is due when a store gets a copy of a copy | Weaker, in that case only. |
| fd8e1f1 | Weights measured after 500 ms; rate cap in wire bytes, goodput bound 225 lowered to 200 | Wire bytes are right. The rest was looser, and the original assertions pass today, so they are back beside the new ones. |
| c5dc8c9 | The send buffer is measured after polling | Yes, except for an excess that ends within one poll. |
| 834762b | A hand-over has its batch's time | Yes. |
| 5ca8e2c | 60 senders for 600 under sanitizers | Yes: the release build keeps 600, and 60 exceed the budget 7 times. |
| 88f9318, bc4bc3c | Exact credit comparison; a larger message in the clone test | Stricter. |

`lab/check` had not changed since it was added.

## Results

Each run has 10 episodes unless stated. The machine's load average was 100 to 400 on 32 cores.

| Commit | Build | Seeds | Messages | Result |
| --- | --- | --- | --- | --- |
| Before the fix | release | 0 to 95 | 2,374,593 | 26 failed, as above |
| ace8938 | ASan and UBSan | 2000 to 2007, 6 episodes | 95,794 | All passed |
| ace8938 | TSan | 2000 to 2007, 6 episodes | 82,757 | All passed |
| a5f8cab | release | 0 to 127 | 3,442,290 | 125 passed; the other three were the harness's errors |
| 5d1c301, the final check | release | 200 to 295 | 2,123,802 | 95 passed; the other was the checker's error |

In seeds 46 and 79, libpq printed a notice from the audit's own connection into the journal. In seed
72, 189 consumed messages ended as `unknown`: the gateway's disk was full when it heard their
outcomes, the receiver then lost its in-memory receipts, and the gateway was killed. `guarantees.md`
allows that, so `early_outcome` now accepts `unknown` for a settled message that was reported in
`receipts_lost` and then recovered. The simulator's oracle has the same rule, in a wider form.

The final check applied 3,451 faults. In seed 251 the checker expected a second report for 154
messages whose loss both ends had already been told of, because an older outbox had come back in
between. It now counts acknowledged ranges as stored, and the recorded journal passes; the seed was
not run again. These corrections to the audit's own checker have had no second reader.

Two changes to memory admission followed. On `a508cf7`, the last change to the library, seeds 400 to 431
(1,098,467 messages) passed with the same checker.

## Second reading

By a model that wrote neither the audit nor the library's protocol.

**The four corrections are sound.**

| Correction | Verdict |
| --- | --- |
| A running receiver may store a verdict after a rollback | Right. It exempts only messages that had no outcome at the rollback, for which no report is promised. |
| libpq's notices are silenced | Right. It concerns the audit's own connection; any other stray output still fails a run. |
| `unknown` after `receipts_lost` and a recovery (seed 72) | Allowed by `guarantees.md`, but it trusted the library's own report. See the second gap. |
| Acknowledged ranges count as stored (seed 251) | Right. It waives only a second report of the same loss. |

**Gaps, now closed.** Each of the first two has a new edit in `test_checker.py`.

1. Once an outbox had been copied, any settled message of its name could end as `unknown` for the rest
   of the run. `guarantees.md` promises the original outcome. `unknown` now needs an erased receipt, more
   than 128 later rejections in the stream, or more than 1,024 starts.
2. After any rollback, any range could be reported as lost, which would then have excused `unknown`.
   Every reported message must now be one whose receipt a rollback may have erased.
3. A library that flagged every hand-over would have passed. The short runs now require unflagged ones.
   The list of reasons for flagging a first hand-over is still not checked.
4. No step made two copies of an outbox reach different receivers of one store; that happened only by
   chance. `clone_outbox_to_standby` does. On 2166236, before repeats were flagged by the store's
   ownership, it fails 3 of the 4 seeds with a standby (`unflagged_repeat`); afterwards 0 of 8 seeds.
5. No run restarted a gateway often enough to evict a stream. `restore_old_outbox` does, with
   `--final-step restore_old_outbox --backup-age 1100`. At 70 starts it did not reproduce the old limit of 64
   on 2166236 (two runs), so that age proves nothing about eviction.

Still not checked, as listed above: P6, power loss, SQLite, `settled_tags`, and two clauses of P4 and P8.
A clone with a shared store is still exempt from `repeat_after_outcome`, which is right: P3 asks only
that such a repeat be flagged and take effect once, and both are checked.

### What the stricter audit found

- **Seed 517 (P5; fixed).** After a restore, a gateway attached at the primary, whose application
  acknowledged `receipts_lost` at once. The gateway moved to the standby without the primary's reply, and
  the standby saw no gap, so the sending application was never told.
- **An outbox 1,100 starts old** (directory receipts, two seeds). Its recovered messages ended as `unknown`
  and none came again, as promised. But the receiver also reported the evicted range in `receipts_lost`.
  That is now in `guarantees.md`, and the checker allows it only after 1,024 later starts. Both recorded
  journals then pass. That exemption has had no second reader. The run with receipts in the transaction was
  stopped after 844 starts, so one effect after an eviction is shown only in the simulator.

| Commit | Build | Seeds | Messages | Result |
| --- | --- | --- | --- | --- |
| ab74865 | release | 600 to 647 | 1,607,217 | All passed |
| dd7b771 | release | 1200 to 1263 | 2,153,210 | 63 passed |
| dd7b771 | ASan and UBSan | 32 seeds from 1280 and 1520, 8 episodes | 1,022,468 | 31 passed |
| dd7b771 | TSan | 16 seeds from 1120 and 1360, 6 episodes | 274,225 | All passed |

Neither failure was fixed or exempted.

- **Seed 1207, `release_order`.** Two copies of an outbox were fencing each other at two receivers. One
  receiver released an unordered message, lost the session, and in the next session handed over a later
  ordered message 113 ms before it. Both took effect once. P4 says both that a released message comes
  before any later one and that an unordered message delays no other; here the two conflict.
- **Seed 1283, `no_progress`, under ASan.** A gateway had every outcome and had returned from `close`, but
  its process did not end. The harness sent it SIGCONT 28 ms later, which may have cancelled the stop that
  LeakSanitizer waits for at exit. No stack was taken, so a hang in the sender's destructor is not ruled out.

At `0e31537`, seeds 3001 to 3016 (751,246 messages) had one failure, which the third reading traced.

- **Seed 3015, `unreported_outbox`.** A gateway started from a restored outbox at a receiver whose store had also
  been restored. The receiving application got `receipts_lost` and `outbox_behind`; the gateway's got no
  `outbox_behind`. The receiver's events show two attaches of that gateway in a row. The probable cause, not
  confirmed, is that the gateway used only the second reply, and that the first attach had changed what
  `is_outbox_behind` compares. No other promise failed in that run.

## Third reading

By a model that wrote none of the library, none of its fixes and none of the earlier audit. Adding the two
SQLite modes and the new steps changed what every seed draws, so the seeds above replay only at their commits.

### Gaps that were closed

Each new rule has edits in `test_checker.py`, and was also run against a bug planted in the library (seeds 4010
to 4013).

| Promise | How it is checked without a timing assertion | Planted bug | Failed runs of 4 |
| --- | --- | --- | --- |
| The SQLite store | Two more modes, with a standby on the same file, under every rule | None | |
| `settled_tags` covers only settled messages | `false_settled_tag` | `through_tag` passes a gap | 1 |
| It covers every message confirmed before that start, and reaches the newest such stream | `missing_settled_tag` | No `later_tags` | 4 |
| Unordered messages neither wait nor delay | The journal cannot show when a message was complete. So `lose_packets` loses packets until each kind has overtaken the other. That shows that it happens, not that it always does. | Every message is ordered | 4 |
| A slow application is not disconnected | `suspend_applications` makes no call at either end for 32 s, longer than both silence limits. No seed draws it, because a starved host causes real failovers. | The receiver closes after 25 s without a settlement | 4 |
| A drain repeats nothing | After every `close` that succeeds, no message that the process settled may come again. A standby that was already running is excused only if the message had been through an earlier failover. | A draining receiver drops its receipts | 4 |
| One effect after an eviction | `second_effect`, after the eviction steps below | The real bug of be3fbb3 | See below |

The eviction step took minutes for two reasons: a process per start, and the attach limiter, which charges for
every stored receipt. Now the gateway restarts its `Sender` in one process and stores one message each time, and
only every tenth start waits for an attach. 1,300 starts take 15 to 30 s, so odd seeds draw these steps. The
short runs in `test_faults.py` gained one SQLite run and no eviction.

### Second reading of three earlier decisions

**The `receipts_lost` exemption after 1,024 starts was sound, but too wide.** It also excused a name whose only
outbox had never been restored, and ranges that had never been confirmed. It now needs a restored or second outbox,
and an outcome for every message in the range. The starts are counted from the stream's last known attach, not
from its creation.

**Seed 1283 is explained by LeakSanitizer.** At exit it stops the process with `ptrace`, and a SIGCONT discards that
stop. The gateway now journals `destroyed` after the sender's destructor.

| Program | Signals after `closed` | Hangs |
| --- | --- | --- |
| An empty `main` under ASan, without pullwire | SIGCONT in a loop | 17 of 20; the tracer sleeps in `wait` |
| The same | None; or the loop with `detect_leaks=0` | 0 of 200 each |
| The gateway of be3fbb3 under ASan | SIGCONT in a loop | 16 of 30, **all after `destroyed`** |
| The same | None; or the loop with `detect_leaks=0` | 0 of 500 each |
| The release build | SIGCONT in a loop | 0 of 2,000 |

Under ASan the gateway ends 15 to 65 ms after `closed` (5th percentile of one series, median of the other), which
fits the 28 ms of that seed. The destructor did not hang in 3,030 closes. The original run left no stack, so this
is strong evidence and not a proof. The harness's change hides nothing: a hang still fails a run.

**P4's wording had been narrowed too far, and the library broke P4 in another way.**

- While a receiver keeps a released message, it comes before every later one, ordered or not. The narrowed text no
  longer promised that, and the checker let any later unordered message pass. Both now require it.
- A fenced receiver drops its queue, and the message is transmitted again. If it or the later message is unordered,
  P4's clauses contradict each other: one of them must wait, or overtake. The library lets the unordered clause win,
  and `guarantees.md` says so. The checker still reports a released unordered message that an ordered one overtakes
  (seed 1207); no run has shown that since.
- Reading that path found a real violation, which the random runs had never reached. A dropped message stayed
  marked as handed over until the `receive` call returned. If that call next waited for the store, the sender could
  attach again, skip the message and have its successor handed over first. A store that delays one `load_sender`
  by 600 ms reproduced it every time, for a first hand-over and after `release()`. Fixed in 9796d81.

### Directed steps

`--first-seed 4000 --seed-count 12 --episodes 1 --max-wait 0.3 --final-step STEP` covers each mode twice. On be3fbb3
the age was 1,100 starts, except for the lost reply; later it was 1,300, because eviction now begins after 1,161.

| Step | Failed runs of 12 on be3fbb3 | Rule | After the fixes |
| --- | --- | --- | --- |
| `restore_both_disks`, with the first reply lost | 6 | `unreported_outbox` | 0 on efdc072 |
| `restore_old_outbox_and_lose_reply` | 12 | `unreported_outbox` | 0 on efdc072 |
| `restore_store_after_drain`, with a clone | 10, all with a durable store | `unflagged_repeat` | 0 on efdc072 |
| `restore_old_outbox_offline` | 11 | `early_outcome` | 0 on efdc072 |
| `wipe_old_outbox_offline` | 12 | `early_outcome` | 0 on efdc072 |
| `run_beside_restarting_sender` | 10, all with a durable store | `early_outcome`, `false_receipts_lost` | 0 on efdc072 |
| `evict_unattached_original` | 9 | `duplicate`, `repeat_after_outcome`, `second_effect` | 0 on efdc072 |
| `restore_store_after_restarts` (2 episodes) | Not run; 7 on 641099d | `unreported_receipt_loss` | 0 on efdc072 |
| `restore_outbox_after_wiping_both` | Not run; 6 of 6 on 7ea8150 | `unreported_outbox` | 0 on efdc072 |
| `suspend_applications` | 0 | | Not repeated |

Seed 3015 needed no packet loss. A sender discards a reply that comes from another store within its quiet time,
and attaches again. The first attach had given the restored outbox's streams the newest indexes, so the second was
no longer behind. An evicted backup alone caused the same.

`--previous-bin-directory` adds an upgrade. The programs of be3fbb3 evict streams and leave messages pending, and the
new ones take over their disks. They then get the evicted backup, evict more streams, and serve a
wiped outbox. All 12 runs (seeds 4100 to 4111) passed, on 2ec91b8 and again on 3877bfd.

### What the new rules found in the fixes

- **`outbox_behind` without a tag (21cef85; fixed).** The first attach of an evicted backup made its streams the
  newest. If the reply was lost, the second report listed eight streams without tags, and an application would have
  resubmitted everything. It failed 4 of 4 directed runs and 7 of 72 random ones.
- **`receipts_lost` named only the last 8 finished streams (seed 5013; older than the fixes).** After a wipe, 1,510
  confirmed messages were in no range. No earlier run had restarted a gateway nine times between a backup and its
  restore. The checker was limited to those streams for a while; that was undone when the library added one range for all
  earlier streams.
- **That range began too late (641099d).** It began after the store's highest earlier receipt, but a backup taken
  under load has gaps below that. Up to 45 lost messages per run were in no range, in 7 of 10 directed runs and 5 of 48
  random ones. It now begins at 0 (6738688).
- **A backup restored after both disks were wiped was not reported as behind (seed 6001).** A store that knew none of
  an outbox's streams took all receipts with lower sequences for that outbox's past. The documents had stated it as a
  limit. The start times in the ids now decide (efdc072). The audit proposed that change, so the audit's reading of it
  is not independent; a clock that is behind can still hide the report.
- Left alone, as it costs only time: each released message reads all receipts of its name. With 1,200 streams in
  PostgreSQL, one `receive_batch` took up to 1 s on a busy host.

The audit's own errors, whose corrections have had no second reader:

| Error | Correction |
| --- | --- |
| A step restarted an aggregator with in-memory receipts, and still expected `outbox_behind` | It restarts that aggregator only with a durable store. |
| `send_buffer` kept counting messages that had ended as `unknown` | They stop counting at the attach, if they may have been evicted. |
| The 120 s limit on a lack of progress covered 1,300 starts together (seed 5143) | Each start counts as progress. |
| The relay kept a socket per start, and crashed, probably for lack of ephemeral ports | It reuses the oldest of 32 per link. |

### Review of changed fault tests

| Commit | Change | As strict as the promise? |
| --- | --- | --- |
| 45e7d4a | After a drain, a durable outbox's messages may be flagged (`RestartTest`, `OwnershipStoreTest`) | Yes. P3 forbids an unflagged repeat, not a flagged first hand-over. Both tests still require exactly one hand-over, and a new one keeps the old assertion for an outbox in memory. |
| 45e7d4a | The mutant `DRAIN_TRUSTS_ANY_EPOCH` is gone, and `DRAIN_IGNORES_HELD_MESSAGES` runs without copies | Yes. The first one's mechanism is gone, and the flag for copies would mask the second. |
| 45e7d4a | `eviction_test.cpp` | Stricter: one test that expected a repeat and one that expected `unknown` now expect neither. One age rose from 37 to 64 starts, to stay beyond the new margin. |
| 45e7d4a, 0ffb2ac | The bound on stored receipts rose from 328 to 339 | Yes. No number is promised, and the bound follows from the margin and the renewal. |

### Results

Six episodes per release run and three or four per sanitizer run, with `--max-wait 1`. The disks were on tmpfs, except
for seeds 6000 to 6047. An earlier upgrade series was abandoned when its relays crashed; by then one run had failed
on the missing tags.

| Library | Build | Seeds | Messages | Result |
| --- | --- | --- | --- | --- |
| 21cef85 | release | 5000 to 5023 | 725,904 | 2 failed: missing tags, and in 5013 the unlisted streams |
| d3ec3d5 | release | 5100 to 5147 | 1,369,493 | 5 failed: missing tags, and in 5143 the audit's time limit |
| 641099d | release | 5200 to 5247 | 1,596,201 | 5 failed: the late range |
| 641099d | ASan; TSan | 5300 to 5311; 5400 to 5411 | 572,629 | 1 of each failed with `unreported_receipt_loss` beside such a range; no sanitizer report |
| 87a8676 | release | 6000 to 6047 | 2,543,742 | 1 failed: seed 6001 |
| 3877bfd | ASan; TSan | 6100 to 6111; 6200 to 6207 | 304,598 | All passed |
| 7ea8150 | release | 7000 to 7035 | 1,009,678 | All passed |
| efdc072 | release | 7100 to 7135; 7400 to 7423 | 1,866,845 | All passed |
| efdc072 | ASan; TSan | 7200 to 7205; 7300 to 7303 | 164,586 | All passed |

The last library has had 70 fresh seeds, fewer than the hundred that a claim needs. Seed 6001's fault appeared once in
more than 150 random runs, so others as rare may remain.

## Last check, on 05ca12e

By a model that wrote none of the library and none of its tests. Each series ran once, on the release build and a disk.

| Options of `run_audit.py` | Messages | Result |
| --- | --- | --- |
| `--first-seed 9000 --seed-count 60 --jobs 12` | 4,498,768 | All 60 passed |
| `--first-seed 9100 --seed-count 12 --jobs 12 --episodes 1 --max-wait 0.3 --final-step wipe_old_outbox_offline --previous-bin-directory DIR`, with the programs of be3fbb3 | 1,369,886 | All 12 passed |

The library is that of efdc072, which has now had 130 fresh seeds. The changes below had no second reading before.

| Change | As strict as the promise? |
| --- | --- |
| No restart of an aggregator with in-memory receipts before `outbox_behind` | Yes. That restart erases the only evidence. |
| `send_buffer` stops counting messages that may be evicted | Nearly. It also stops counting those that are then delivered, but only after 1,024 starts of their name. |
| Each start counts as progress | Yes. No start may stall, and their number is fixed. Seed 9055 took 136 s for 1,300 starts, at a steady rate. |
| The relay reuses sockets | Yes. A new process now gets an old one's packets, and a crash of the relay still fails the run. |
| `StandbyWaitsForTheLeaseOfABusyPrimary` | Stricter. With `takeover_ignores_the_lease` it fails on an unflagged repeat. |
| The torn tail, the zeroed block and the full disk | Yes. The same frames are damaged, one block later, and the assertions are otherwise the same. |
| 87a8676 no longer expects an error for a file that is cut short | Weaker than 0b1df55, and equal to format 1. `storage.md` states the limit. |
| The bound of `StoreKeepsFewReceiptsOfOldStreams` | Yes; no number is promised. The store has 293 receipts, against a bound of 339. The test fails without merging. It passes without deletion, which three other `EvictionTest` cases catch. |
| The oracle's rank of a returning stream (seed 229192) | Yes. That outbox had been told, and had settled messages since; the missing receipt was older than its wipe. The change relaxes both checks of `outbox_behind`, and also applies if the successor has no messages, unlike the library's rule. |

For the last row, four planted bugs of `outbox_behind` ran on seeds 1 to 2,000, and the same seeds failed with either
oracle: 14 for `lost_reply_hides_outbox_behind`, 1 for `old_store_reports_outbox_behind`, and none for the two that only
directed tests catch. Without a planted bug, none failed.

The same reading pointed out that one documented limit, a late deletion, could apply a message twice. That was then
reproduced and fixed (47f6817). On that commit, seeds 9200 to 9247 passed (4,006,472 messages). The author of the fix
started that run, with the unchanged checker; the upgrade check was not repeated.

## After the redesign of ownership

By a model that wrote none of the library or the command. The machine had a load of 50 to 75 on 32 cores.

### What the audit now checks

| Promise | Rule | Step | Planted bug, and failed runs of 2 |
| --- | --- | --- | --- |
| The first verdict stands | `fenced_verdict`; `changed_outcome` and `repeat_after_outcome` without their exemptions for standbys | `settle_after_takeover` | `write_is_not_fenced` 2; `hand_over_has_no_check` 2 |
| A released message delays only what is ordered behind it | `no_progress`, `release_order` | `fail_one_message` | `stuck_senders_keep_their_memory` 0: one stuck sender cannot fill the budget |
| A planned restart flags nothing | `false_flag` | `restart_without_flags` | `drain_record_is_not_used` 2 |
| Reports repeat until acknowledged, and the sender waits | `unreported_*`, `unacknowledged_loss` | `ignore_lost_receipts`, `ignore_outbox_behind` | `loss_is_not_kept_for_the_sender`, `..._receiver` and `outbox_behind_is_an_event` 2 each |
| Resubmissions are flagged | `unflagged_tag` | `resubmit_after_wipe` | none tried |
| Groups keep a key's order, and leave a hung member | `send_order` by key, `no_progress` | `change_members`, `suspend_one_member` | none tried |
| A connection returns by itself | `no_progress` | `return_from_standby` | none tried |
| A backlog on the disk | `lost_message`, `send_order`, `send_buffer` against `max_size` | `drain_disk_backlog` | none tried |

Only streams that an earlier release evicted may still end as `unknown`. The command's audit now also fails on an unexplained
exit status, on a pipe that is `not_delivered` and taken, and on an unflagged hand-over into a directory after a flagged one.

Not checked: power loss, P6, resident memory, revocation, the transactional consumer, damage to an outbox, which of two copies of an
outbox wins, and the order of the command's files.

### Exemptions that were added

The unchanged checker failed 9 of seeds 9000 to 9023 on f431091. Each cause was documented behaviour.

| Seeds | Behaviour | Exemption |
| --- | --- | --- |
| 9004, 9005, 9016, 9017 | A restart of PostgreSQL fences `consume()`, so a running receiver gets the message again, flagged | Only after a database crash, with a copy of the outbox, or with an owner between the two epochs |
| 9006 | A receiver that is paused between an empty `receive` and the next hands over a confirmed message, flagged | Consecutive empty calls count as one |
| 9011, 9015, 9021 | A directory or SQLite store that is restored to a drain does not flag what a clone delivered. ded876b flagged it | None: a restore by copying files is now detected. One from a volume snapshot is not, and is not audited |
| 9007 | A repeated `outbox_behind` has the tags of its first attach | It must cover what was confirmed before the outbox was copied |

### What it found

- **A slow attach flagged every message of its session for seconds** (seeds 20110 and 21007, on dc5ad84). The lease seemed to have ended,
  because the session clocks started the store's wait apart. Fixed; `SlowAttachTest` covers it.
- **One failover took 10 s** (seed 26027), for a gateway whose messages the primary held. Its cause was not found.
- **The audit's own faults:** a crash that was journaled before its signal (26009, 26033); a wait for a hand-over at a standby whose
  application held 2 MiB (26027); a release that was journaled inside its batch; garbage collection that blocked the journal for a second;
  and a group's move that counted as a false disconnect (25204).

### Changed tests

| Change | As strict? |
| --- | --- |
| The audit's order of released messages (51cb93e) | Yes, once P4 said "ordered". Nothing checked that the others pass; `fail_one_message` does. |
| The takeover and lease tests in `restart_test.cpp` | Yes. |
| `SenderLimitsTest` | No: two bounds were widened, and have been tightened since. The store's size is now bounded only by its rate of growth. |
| `RegressionSeedTest`, the unlisted range of `receipts_lost`, tests of the link estimate | Deleted, then restored. |
| `CloneBetweenADrainAndARestoreCausesAFlag`, as first changed; `DrainTest` with receipts in memory | No. They follow two promises that were narrowed. |
| `outbox.max_size` as the bound of P7 for a directory outbox | No. Nothing there bounds what such a sender holds in memory. |

### Results

| Library | Series | Result |
| --- | --- | --- |
| dc5ad84 | Seeds 21000 to 21023; upgrades from ded876b, 22000 to 22011; the command, 23000 to 23015 | 21007 (the slow attach) and 21017 (a repeated report) failed |
| 4b74c9b | Seeds 26000 to 26047 | Three of the audit's own faults |
| 77a6e25 | Seeds 30000 to 30011 and 34000 to 34023, `--episodes 4 --max-wait 1`, 2,423,337 submissions | 30010 failed |
| 77a6e25 | Upgrades, 31002 and 31003; `restore_store_after_drain`, 6 runs; the command, 32000 to 32007 | All passed |

Seed 30010 fails `restart_order`, and is open. A gateway with an unnamed outbox in memory was killed, and its queued messages were
first handed over after one of its successor's. The two are now different connections, but P4 states no such exception.
36 seeds are fewer than the hundred that a claim needs, and none ran under a sanitizer.
