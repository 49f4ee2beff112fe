# The test of a stalled transmit queue failed on busy CPUs

- **Found by** a developer (a model) who ran the suite under TSan at a load average of 110.
- **Symptom.** The set-up of `test_stalled_provider_does_not_block_other_replies` did not fill the send buffer within its 60 s.
- **Cause.** The test. Its set-up needed 10,000 replies for a buffer of 8 MiB, and a receiver that is short of CPU acknowledges
  larger batches with fewer replies. The buffer grew steadily by about 130 kB/s, so nothing hung.
- **Fix.** The receiver keeps the kernel's default buffer, a fortieth of that. The load, the timeouts and the checks are unchanged.
- **Test.** The same one. It still fails with the command of `6d4566f`.
