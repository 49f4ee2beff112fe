# The TCP timeout ended a connection whose server was only busy

**Found by** an independent tester (a model) of the stores.

**Symptom.** A statement of 5 s in front of a payload of 2 MB failed at every retry.

**Cause.** The server does not read during a statement, and Linux applies `tcp_user_timeout` (3 s) to a closed window.

**Fix.** The timeout is suspended for the rest of a pipeline that has stalled with unsent bytes.

**Tests.** `ConsumerProgress.TheTcpTimeoutDoesNotEndAPayloadThatWaitsBehindASlowStatement`.

**Cost and limits.** A server that vanishes during such a pipeline is noticed only at `statement_timeout`.
