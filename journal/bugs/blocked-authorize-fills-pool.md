# 128 blocked `authorize` calls locked out all other senders

**Found by** an independent tester (a model) of networks and certificates.

**Symptom.** No healthy name could connect, and a name that was now refused went on delivering.

**Cause.** The calls share 128 threads, and the periodic check of blocked names filled them.

**Fix.** A call that has run for 250 ms no longer counts against the limit. Without any limit, each periodic check of a
large fleet would start a thread for every name.

**Test.** `BlockedAuthorizeTest.ManyBlockedNamesDoNotLockOutAnother`.

**Cost.** Up to one thread for each blocked name. The first name beyond the limit waits for up to 3.3 s.
