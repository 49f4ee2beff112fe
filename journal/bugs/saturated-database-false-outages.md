# A saturated database looked like an outage of single members

**Found by** a developer (a model), with [the overload benchmark](../measurements/goodput-past-capacity.md) on real sockets. PostgreSQL had a quarter of one CPU.

**Symptom.** Gateways left their members 1,042 times for the store, while the database was committing. 35% of the messages were flagged, and the goodput was 60%.

**Causes and fixes.** An ownership check took 0.4 to 1 s, but a login took 4 to 7 s. Each cause adds work when the database is slow.

| Cause | Fix | Test |
| --- | --- | --- |
| A check that found no idle connection waited for its own login. Those checks took 4 to 6 s. | The pool opens one connection at a time in the background, and a caller takes the first that is idle. | `PostgresPool.ACallerDoesNotWaitForASlowLoginOnceAConnectionIsIdle` |
| Workers logged in with their first message. | They log in before the receiver opens. | `PostgresConsumerPool.WorkersConnectBeforeTheirFirstMessage` |
| A login that timed out began again at the end of the server's queue. Some members committed nothing for over 20 s. | It continues beside the next attempt. Without that attempt, a connection that a proxy has lost would delay the recovery. | `PostgresPool.ALoginContinuesAfterItsTimeout` |
| The first attaches of a new store insert the same row, and each loser closed all its connections. | A duplicate key is rolled back, and the connection stays. | `PostgresPool.ADuplicateKeyClosesNoConnection` |
| Each connection verified the store once a second, and a slow server makes the pool use all six. | One verifies it for the pool. An attach still verifies it in its own transaction. | `PostgresPool.OneConnectionVerifiesTheStoreForAll` |
| Every attach waited, so the search for its blockers ran without a pause. | A pause of four times the search's duration follows it, at most 250 ms. | `PostgresPool.SlowSearchesForBlockersAreSpacedOut` |
| A member admitted up to 128 moves whenever one check was fast. The goodput fell to a third in the seconds with 20 drains. | Moves are 50 times as far apart as the store's recent wait. | `MoveAdmissionTest.QueueAtTheDatabaseSpacesOutMoves` |

**Measurements.** Case `1.5`, one run each unless two are listed, on a shared host. 100% is 16,000 messages/s, and the load is 150%. Runs with `*` are invalid by lateness.

| Build | Goodput, % | Reconnects for the store | Takeovers | Drains | Flagged, % |
| --- | --- | --- | --- | --- | --- |
| Before, with the first admission of moves | 31 | 33 | 32 | 558 | 2.5 |
| The first row's fix, and worker logins in the background | 29; 45 | 0; 509 | 1; 197 | 783; 428 | 0.1; 22 |
| The first four | 28 | 32 | 0 | 286 | 0.01 |
| The first six, and the stricter admission at a busy database* | 52; 56 | 0; 49 | 1; 26 | 296; 329 | 0; 0.02 |
| The same with every move refused | 147 | 0 | 0 | 0 | 0 |
| All seven | 130; 114 | 0; 56 | 1; 2 | 26; 34 | 0.01; 0 |

A wrong guess was that the false outages cost the goodput. They caused the flags, but the drains cost the goodput. The rules by which a member reports an outage are unchanged.

**Cost.** Opening a consumer takes one more login for each worker, one after another, and an idle consumer holds those connections. A takeover behind a slow server can find its blocker up to 250 ms later for each waiting request.

**Remaining.** With every move refused, the group built no backlog and recovered 1 s after the overload. In the last two runs, over 1% of the later messages waited for up to 18 s, until about the end of the load, and 394 had no outcome 5 s after it. In both runs one member kept its backlog, while the server stayed saturated at the lower load. Why was not traced, and it has no test.
The 56 reconnects were all in the first second of the load, while the group was starting.

## Not changed

- **The flags after a pause of the database.** A gap of 1.25 s between two checks still flags a durable outbox's backlog, also at a consumer. A restore in place removes a copy's claim together with its rows, so the effect stays single.
  But `apply` has run for that message, and may have acted outside the database. The receiver [cannot tell](../limits-of-the-promises.md#where-a-promise-yields-to-another) that from a pause of the database, since it reads the same rows in both.
- **The failed append after a recall.** That failure is how a worker learns of the recall without a round trip in every batch. To avoid the error, the function in the database would have to change.
