# Tests of the stores failed now and then

**Found by** a run of the full test suite, and by an independent reviewer (a model) who ran several copies of each test on one core.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `BlockedWriteTest` read freed memory in 5 of 96 runs. | A [stall of the product](write-races-with-slow-apply.md) let `apply` time out, which freed a message to which the test had a pointer. | `apply` publishes values, and only the test ends its call. The test asserts that the expiry arrives during the same call. |
| None was seen. | Three more tests kept such a pointer, and seven callbacks referred to locals that a timeout destroys before the fixture's consumer. | `queue_batch` publishes flags, and `open_scoped_consumer` ties the consumer to the test's body. |
| A commit did not wait for its absent replica, in 4 of 45 runs. | A reload and a checkpoint do not prove that the checkpointer has applied `synchronous_standby_names`. | `PostgresServer::set_standby_names` waits until a probe commit shows that wait. |
| `pip wheel` exceeded 60 s on a busy host. | It compiles the extension, with the timeout of a short program. | Only the test's own timeout applies. |
| Tests failed if only `store_test` was built. | They run the command. | The target depends on it. |
