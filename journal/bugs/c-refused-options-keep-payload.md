# A C send with an unknown option never released its payload

**Found by** an independent tester (a model) of the bindings.

**Symptom.** `release_payload` was not called when a newer caller's options were refused.

**Cause.** The options were refused before the payload had an owner.

**Fix.** That refusal calls it too.

**Test.** `CApi.SendWithAnUnknownOptionReleasesItsPayload`.

**Cost.** None.
