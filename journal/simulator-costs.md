# Costs in the simulator

## Problem

Release 0.3.0 [collapsed under overload](measurements/full-rate-with-lanes.md#release-030-collapses) in two ways, and the simulator showed neither. Its handshakes, attaches and commits took no time,
so a move was free. Each experiment needed 37 machines or ten idle CPUs, and gave another figure every time.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| What does an attach cost? | A constant would not change when the library batches attaches or reads fewer rows. | The simulator counts the statements, rows, round trips and locks of the library's real store requests. |
| How does a worker lose time? | A fixed penalty for each takeover would assume the result. | The worker uses the real `LogWriter`, so a recall fails its append, and it pays for the real checkout. Only its loop is a copy. |
| How do transactions overlap? | The store in memory runs one at a time, and the library's requests cannot be suspended. | A transaction takes effect at once, and then waits for earlier holders of its locks. It cannot deadlock or time out. |
| How do threads share a CPU? | A time slice needs an event for each switch. | Equal shares, with one event for each job. Random pauses stand for a hypervisor. |

## Wrong guesses

- **That a smaller database is enough.** With batches of 512 and a fortieth of the rate, the workers caught up after each move, and nothing collapsed. At full size the batch size limits a worker, so it must shrink with the rate.
- **That a fraction of a core is a share of one.** A receiver bounds its socket wait by its own CPU time, so it never cut its rate. A fraction is now a slow core, and the false widening appears.
- **That a log entry costs as much as a row.** Each fold then caused false outages of the store. Real runs have none at a fold.

## It shows both loops

These are runs of `8a219a2` with the cost model, at the half size of `tests/sim/group_overload_test.cpp`, seed 1. The switches were throw-away changes.

| Scenario | Variant | Confirmed per second | Takeovers for slowness; drains |
| --- | --- | --- | --- |
| `database.toml`, 1,600 offered, seconds 16 to 22 | Unchanged | 800 | 233; 151 |
| | No moves for slowness, and no widening | 1,500 | 0; 0 |
| | Unchanged, 800 offered | 800 | 0; 24 |
| `member-cpu.toml`, 4,800 offered, seconds 5 to 9 | Unchanged | 1,800 | 1; 269 |
| | No moves for slowness, and no widening | 3,900 | 0; 0 |

With `a834db72` at the scenarios' own size, switching off only the moves ended the first collapse and not the second. Real machines had shown the same.
Without the step in the load, neither scenario collapses.

The model leaves out the gateways' CPUs, lock timeouts and terminations. Its CPU times are [partly estimates](../docs/contributors/cost-model.md#cpu-times), so it ranks rules and predicts no capacity.
