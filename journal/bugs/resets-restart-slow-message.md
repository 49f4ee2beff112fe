# Another host's resets restarted a slow message

- **Found by** a developer (a model), in seed 604814 of the fault simulator.
- **Symptom.** With two receivers behind one `addresses` list and 10% loss, sessions ended every few seconds.
- **Cause.** The other receiver answers every probe with a reset, with a valid token if it has the same key. Three lost packets on
  the working path then ended the session.
- **Fix.** Only a reset on a path that has worked in this session speaks for it. Others only shorten the silence that ends the
  session, to the 0.5 s of a standby.
- **Test.** `ResetRecoveryTest.ResetsFromAnotherHostDoNotRestartASlowMessage` and `ResetSeedTest`;
  `ResetsFromAnotherHostShortenTheWaitForASilentReceiver` for the 0.5 s.
- **Cost.** A move to another host of one `addresses` list takes 0.5 s instead of three timeouts.
