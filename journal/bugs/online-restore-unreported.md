# An online restore was not reported to an idle gateway

**Found by** an independent tester (a model) of the clients.

**Symptom.** SQLite's `.restore` removed 20 confirmed rows beside a running aggregator. Neither end got `receipts_lost` before the next
message, and a gateway with an outbox in memory ended without it.

**Cause.** That restore keeps the file and the ownership, which were all that the periodic check compared.

**Fix.** Once a second, that check also reads the streams that have had a verdict under the ownership. If one lacks any of those
verdicts, the ownership ends, and the next attach reports the loss. This holds for every shared store.

A first version compared only the settled prefix and the latest verdict; another tester (a model) hid a loss between the two, behind a
failing message.

**Tests.** `SqliteConsumer.AnOnlineRestoreIsReportedToAnIdleSender`, `ALossBehindAFailingMessageIsReported`.

**Cost and limits.** About one more row read for each connection and second, and no further round trip. A gateway that ends within that
second hears of the loss at its next start, if its outbox is durable.
