# A completed login counted as a writable PostgreSQL host

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** Behind PgBouncer, an aggregator with `host=A,B` stayed at a dead A, refused a promoted B, or accepted a
demoted A.

**Cause.** A pooler answers the login, with the parameters that `target_session_attrs` reads, from its cache.

**Fix.** An attempt succeeds only when `SHOW transaction_read_only` has returned `off`. The other hosts are tried
meanwhile.

**Tests.** `PostgresStore.APoolerWithoutItsServerDoesNotHideTheNextHost`.

**Cost and limits.** One more round trip for each new connection.
