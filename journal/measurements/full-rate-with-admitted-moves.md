# The full rate on several machines, with admitted moves

## The questions

1. Without moves for slowness, release 0.3.0 still has a tail of 10 to 17 s at 320,000 messages/s, and a dip in second 10. What causes them?
2. Does the redesigned group confirm 320,000 messages/s, alternating with release 0.3.0, and does it recover from a silent member and a paused database?

One host cannot answer them: the gateways alone need about 65 cores, and on one host the members run short of CPU before the database does, which is another collapse.
The smallest cluster with room for the load is that of [the earlier runs](full-rate-with-lanes.md), plus one machine that checks the records.
