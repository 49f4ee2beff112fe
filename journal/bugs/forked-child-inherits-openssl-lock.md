# A forked child hung when it opened its own sender

**Found by** an independent tester (a model) of the bindings.

**Symptom.** About one child in 50 to 200 waited for ever for a lock of OpenSSL, if other threads of the parent were
opening and closing senders.

**Cause.** `fork` waits for guarded uses of OpenSSL, but parsing and checking credentials had no guard. Nor had
OpenSSL's own cleanup at the end of a thread.

**Fix.** Those uses are guarded, and a thread that has had a guard frees its OpenSSL state under one. The process's list
of open receivers, whose mutex could be inherited in the same way, is now locked across `fork`; that was found by
reading, and has no test.

**Test.** The two `ForkTest.WaitsFor*`.

**Cost.** `fork` waits for credentials that are being parsed.
