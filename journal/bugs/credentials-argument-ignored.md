# `--credentials` lost against a configured certificate

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** With `certificate` and `private_key` in the configuration, `send --credentials` booked its files under the configured name, and exited with 0.

**Cause.** Precedence applied to each key alone, and a single file always won over the directory.

**Fix.** `credentials` overrides the `certificate`, `private_key` and `authority` of a lower level that has a `certificate`. A key URI or an authority that is configured alone still completes the directory, and a revocation list always applies.

**Test.** `test_credentials_argument_overrides_a_configured_certificate` in `tests/command/test_changed_deployment.py`.
