# The independent check

The simulator, the lab and their checkers were written together with the library, and share its
assumptions. `tests/audit` was written from the documents by someone who wrote none of that code. It
uses only the public API, and has its own programs, UDP relay and checker.

```sh
PULLWIRE_BIN_DIRECTORY=build/release/bin PYTHONPATH=tests/support \
  python3 tests/audit/run_audit.py --first-seed 0 --seed-count 96 --jobs 24
```

## Method

Three gateways (two with directory outboxes) send 0 B to 1 MiB over two paths, a fifth of it
unordered. The aggregator holds messages, settles them in random order, rejects 8% and releases 4%.
The seed selects the receipts: in memory, in a directory, or in PostgreSQL with a standby, by
`consume()` or in the application's transaction. A fourth gateway has a certificate from another CA.

An episode applies one to five faults at once: SIGKILL, SIGSTOP, a drain, a stalled application, a
file size limit, a database crash, one-way or two-way cuts, 20% loss, delays up to 2 s, duplicates
and corruption. Odd seeds then restore, wipe or clone a disk, or roll the database back under running
receivers. Even seeds never do, so no exemption for an old disk can hide anything in them.

All processes write to one pipe: an intent before each call, a result after it. That gives an order
that agrees with causality, and that a kill cannot falsify. A file would have hit the file size limit.
A paused process journals late, so a hand-over counts as later only if its call began later.

## Promises and rules

| Promise | Rules in `checker.py` |
| --- | --- |
| P1: an outcome is the application's verdict, code and reason; payloads are intact; a transaction's outcome has its row | `false_outcome`, `wrong_payload`, `uncommitted_outcome` |
| P2: one outcome; none from a timeout; stored messages stay pending at close; `not_delivered` and refusals are safe to resubmit | `second_outcome`, `changed_outcome`, `no_outcome`, `early_outcome`, `false_not_delivered` |
| P3: stable, unique identities; repeats are flagged, and never follow a network fault or a stored receipt; one effect | `wrong_identity`, `unflagged_repeat`, `duplicate`, `repeat_after_outcome`, `second_effect` |
| P4: send order, across restarts; released messages first | `send_order`, `restart_order`, `release_order` |
| P5: stored messages and outcomes survive; both ends hear of an old or empty disk, and only then | `lost_message`, `unreported_receipt_loss`, `unreported_outbox`, `false_receipts_lost`, `false_outbox_behind` |
| P7: both bounds, as the applications see them; `writable` follows `would_block` | `send_buffer`, `memory_budget`, `wrong_refusal`, `no_progress` |
| P8: progress after every episode, with one path cut, and beside a paused sender; `close` returns | `no_progress`, `crash` |
| P9: the verified name; no foreign CA; no plaintext payload on the wire | `wrong_sender`, `plaintext` |

Not checked here: P6, which the public API shows only through the library's own counters; power loss
(a kill keeps the page cache); resident memory; the SQLite store; the contents of `settled_tags`;
that an unordered message delays no other; that a slow application causes no disconnect; rotation
and revocation; and rates above a few thousand messages a second per run.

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

At `0e31537`, seeds 3001 to 3016 (751,246 messages) had one failure, which is **not fixed**.

- **Seed 3015, `unreported_outbox`.** A gateway started from a restored outbox at a receiver whose store had also
  been restored. The receiving application got `receipts_lost` and `outbox_behind`; the gateway's got no
  `outbox_behind`. The receiver's events show two attaches of that gateway in a row. The probable cause, not
  confirmed, is that the gateway used only the second reply, and that the first attach had changed what
  `is_outbox_behind` compares. No other promise failed in that run.
