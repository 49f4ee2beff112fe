# The full rate on several machines, with lanes

## The question

Does a group of eight, with lanes and the receipt log, hold the brief's 320,000 messages/s exactly once in PostgreSQL, with a p99 within 50 ms of the floor,
and does it stay correct when a member loses power? At `639a5f2` it [confirmed 98,000](where-the-time-goes.md).

One host cannot answer that: at about 300 µs for each durable message, the gateways alone need 96 cores, and a killed process does not test a sync.
The smallest cluster with room for the load has eight cores for the database and for each member, and 224 for the gateways, whose machines also
carry their traffic in user space. That is the cluster of the earlier table, so the two can be compared.
