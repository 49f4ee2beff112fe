# A takeover did not find the paused owner

**Found by** independent testers (models) of the stores and of the operator's procedures.

**Symptom.** With `ALTER ROLE ... SET role`, or after the server's clock was set back, a standby never took over.

**Cause.** `pg_stat_activity` hid the waiter's own wait event from its role. The holder's age came from the wall clock.

**Fix.** The waiter is found in `pg_locks`. If the role may not terminate the holder, the user who logged in tries. A
start in the future counts as an unknown age, for which the attach's own wait decides.

**Tests.** `PostgresStore.TakeoverEndsAPausedOwnerAfterSetRole` and `TakeoverEndsAPausedOwnerAfterTheClockWasSetBack`.

**Cost and limits.** None.
