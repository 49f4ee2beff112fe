# One `connect_timeout` covered all addresses and their resolution

**Found by** independent testers (models) of the clients and of a recorded cluster load.

**Symptom.** With hosts from DNS, a service file or `PGHOST`, a silent first one hid the new primary. A silent name
server used up the timeout.

**Cause.** Only a literal host list was split, and libpq's asynchronous connect has no timeout for each address.

**Fix.** The connector takes the hosts from libpq's effective options, resolves their names, and overlaps the attempts
at all addresses. The timeout starts after the resolution.

**Tests.** `PostgresStore.ASilentHostDoesNotDelayTheNextOne` has a service file. The DNS cases need a name server, and
have no test here.

**Cost and limits.** A service file is read twice for each new connection.
