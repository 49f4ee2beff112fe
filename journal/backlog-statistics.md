# Statistics of a whole backlog

A sender keeps the count, size and oldest age of its whole backlog in running totals, stores submit times on a clock of the outbox's own, and reports the three figures in its connection status.

## The problem

- With 9,890 batches in an outbox, `top` at the aggregator showed 1 pending. The receiver counted only the messages that it had admitted.
- A restart turned an age of 21 s into 5 s, because the outbox had no submit time.
- While 75 files had waited 36 s in a spool, both ends showed 8.6 s. The library saw only `send_buffer`, so the alerts for 30 s could never fire.
- A gateway logged `connected agg1` 14 ms after agg1 had stopped, because the connection of that name had moved to agg2. A refused return to a member raised no event.

Reading the code showed more of the same kind:

- A receiver showed no backlog whenever it had settled all that it had admitted, so the age fell to 0 again and again during a drain.
- A name in the outbox that was not connected had the age 0.
- A withdrawn message, which gets no outcome, set the age.
- A sender stayed `connected` for 15 s after its last path had failed, and a receiver for 30 s after its sender had gone.

## Times in the outbox

| Option | Why not |
| --- | --- |
| The wall clock at each submit | A gateway without a battery boots in 1970, accepts messages, and is stepped by NTP. After its next restart those messages are 57 years old. |
| The monotonic clock and the boot id | It says nothing across a reboot, which is the usual restart of a gateway. |
| A heartbeat record with the running time | It wears flash storage during an outage, and omits the downtime. |
| **An outbox clock** | Chosen. |

The outbox clock follows the monotonic clock while a sender runs. One record relates it to the wall clock, and is written only after a step of more than 0.5 s,
so a host with a good clock never writes it. An opening takes the downtime from the wall clock. If that is negative or above a year, it counts as none, and the ages are
lower bounds. A smaller step while the sender is down cannot be told from downtime. The time of a suspend looks like a step, and is left out.
A sender with a backlog compares the two clocks at least every 5 s. Without that timer, one without connections missed a step of a day.

Messages of earlier releases count from the first opening by this one, which the same record keeps. A segment's modification time would be a closer bound, but a
restore from a backup changes it, and messages in the journal have none. Before that opening, `inspect` reports the age as unknown.

## Sizes without a scan

A segment's record has the sum of its payload sizes. An opening reads the headers of the first segment, for the oldest time, and of those that are partly settled.
It also reads those of segments from earlier releases, whose charge counts each message as at least 256 bytes. From then on the ledger adds and subtracts.
If damage destroys a segment's headers, its sizes cannot be subtracted, and the sum stays too high until no message is pending.

## The report

The status already had an age, and the first plan was to correct it. That would have been wrong: `CheckGapTracker` decides from it which messages to flag, and
`OutgoingMessage::submit_time` also drives the priority of young data and repair. Both keep their meaning, and the statistics have fields of their own.
The old figure remains as `oldest_queued_age`.

With a report in every status, the overhead on a line of 1 Mbit/s rose from under 9% to 9.8%. So an unchanged report is repeated only every 0.2 s.

A sender does not send a status after its last outcome, and one more packet for each burst would be paid for on metered links. So the report says how many sequences
end the backlog, and the receiver shows none once it has settled them. An empty backlog adds no byte to a status. Only the end of a declared input, which no
outcome shows, sends a status of its own.

A member of a group shows only the connections that it serves. If each showed the gateway's total, a sum over the members would count it several times.

Each start with an unnamed outbox in memory is a connection of its own, so a receiver showed 3,200 files for a restarted gateway's 1,600. It already asks such a connection
for a status when a possible successor attaches, to keep the order. While that request has no answer and the connection is silent, its backlog is now left out.
The successor may have either kind of outbox. A connection that has answered since, one without a successor, and one with a directory outbox keep theirs. Leaving out every silent connection beside a live one
of the same name would hide the second program of a gateway when it is cut off.

## The spool

`pullwire send` declares its files through `Connection::set_input_backlog`, which any application with a queue can use. A creation time in `SendOptions` was
the alternative. It says nothing of the number of unsent files, and the oldest message would no longer be the first. The queue of `send` scans only when it is
empty, and that order decides between versions of a file, so the meter has a read-only scan of its own.

## `connected`

A connection with standbys is named after its primary, and programs wait for its `connected` after a failover, so that event stays and gains `receiver_name`.
A group's connections are read as its members. There the event is `failed_over`, and `connected` is false. Silence is found by the existing keep-alives.

## Ages that were off by the time of an opening

The outbox's clock took the monotonic time from before the opening and the wall time from after it. Each age that crossed a run's end was then wrong by the opening's length,
which was 20 ms on a busy host and has no bound with a large backlog. It showed as a test that failed in 6 of 16 series of 15 runs, and once in CI. Both clocks are now read together.
