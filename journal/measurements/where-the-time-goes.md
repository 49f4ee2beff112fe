# Where the time goes in the main job

## Question

Does a group of eight hold the brief's 320,000 messages/s exactly once, and what do the machines do meanwhile? One host cannot answer that:
at 375 µs per durable message, the gateways alone need 120 cores. The smallest cluster with room for the load has eight cores for the database and for
each member, and 224 for the gateways.
