# A forked child kept its dead parent's transaction open

**Found by** an independent tester (a model) of the known limits.

**Symptom.** After the aggregator was killed, its row locks stayed for as long as a `multiprocessing` child lived.

**Cause.** The fork handler covered only the library's own descriptors, and not those of libpq.

**Fix.** The child closes the sockets of the library's connections. They are recognised by `SO_COOKIE`, because libpq
may have closed a descriptor whose number is in use again.

**Tests.** `PostgresStore.AForkedChildDoesNotKeepATransactionOpen`.

**Cost and limits.** The application's own connections are not covered, nor a fork in the microseconds between the
creation of a socket and its registration.
