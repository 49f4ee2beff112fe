# The core protocol: what differs from the starting design, and why

These choices were made by reasoning before the first line of the core, because each one fixes the
wire format. None was built both ways. The evidence that they hold is the fault simulator
(`fault-simulator.md`) and the model (`protocol-model.md`); the bugs that those found are there too.

## The receiver never retransmits

Problem: one 64-byte send costs as much as three full receives, and the idealised model needed 75,000
to 97,000 control packets a second at peak. Acknowledging each control packet adds a packet per message
in the other direction, plus a timer per session.

Chosen: every control packet is a snapshot, and the *sender* polls when it has waited too long for an
ack, credit, admission or an outcome. The receiver's only timers are the ack delay and a 100 ms sweep.
Cost: a lost outcome is recovered after a poll interval plus a round trip, half a round trip later than a
receiver timer would manage. Measured: 66,000 control packets a second at peak (1.33 M in 20 s).

## Outcomes are a log of explicit runs

Rejected option: a watermark plus ranges, with the rejections listed beside them. A watermark means
"delivered unless listed", so each truncation, reordering or forgotten rejection needs its own argument
that it cannot produce a false `delivered`. With one message held for long, the ranges above the
watermark also never shrink, and a bounded frame starves the later ones.

Chosen: each run states its verdict, and the sender acknowledges a log index. `forgotten` is a verdict
of its own, so compaction and catch-up cannot invent a delivery either.

## Sequence numbers continue across streams

Rejected option: one session per stream, draining the recovered stream first. An application that holds
an old message until its batch is full would then wait for ever for the new stream.

Chosen: a stream is a range of the connection's sequence space. The data plane never sees streams. After
a rollback two streams overlap in sequence, which is harmless as the identity includes the stream id;
the receiver clips each stream's receipts to the range in the request.

## Memory: admit on arrival, and revoke

Rejected option: a standing memory window per connection. A message larger than the window waits a
round trip before its first byte, and 256 MiB over 600 senders gives only about 200 KiB each if half
is set aside. Over 10,000 senders it gives nothing.

Chosen: no reservation while memory is plentiful. The first packet of a message reserves all of it.
Such reservations may be out of order, so they always leave room for one largest message; that one rule
rules out deadlock. Under pressure the window closes and senders list their sizes. Trimming, taking
memory back from a silent sender, draining, and fencing off a dead predecessor's packets are then all
one mechanism, the window epoch.

Turns admit at least one message. Byte-fair queueing would give a sender with a 4 MiB message one
confirmation every 2 to 5 s under the slow consumer (500 MB/s over 200 to 600 backlogged senders).

## One sender name, one shard

The handshake ends off the I/O threads, and only then is the name known. Picking the shard from the
name puts all streams, receipts and quotas of that name on one thread, with no lock and no migration on
reconnect. The price: one name cannot use more than one I/O thread.

## The epoch rises only when the owner changes

Raising it at every attach, as first planned, would fail the application's running transactions on a
plain reconnect. Their messages would be released and handed over again, against the promise that no
reconnect repeats a message.

## Repeats are flagged by the sender

Comparing receiver incarnations would avoid some needless flags, but a receiver can also forget within
one incarnation (stream eviction). So the sender flags whatever an earlier session may have carried. A
drained receiver's close frame clears that, but only if the sender has the whole outcome log; otherwise a
lost outcome would become a false `not_delivered`.

## Positions

The send queue lays messages end to end in one space of positions, and a packet carries one interval.
Unsent, urgent and acked data are three interval sets per connection, so a packet needs no allocation,
retransmissions come first by construction, and a late ack cancels a retransmission on any path.
