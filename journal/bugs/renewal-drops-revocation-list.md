# A renewal at another issuing CA readmitted revoked senders

**Found by** an independent tester (a model) of networks and certificates.

**Symptom.** A reload without the first issuing CA's list was accepted, although that CA was still trusted through the
root.

**Cause.** A signer that was in neither `authority` nor the local chain counted as no longer trusted, but a peer can
present it.

**Fix.** A reload is refused if the signer of a dropped list has a path to any of the new certificates. Since a peer may
know a path that this end does not, every other dropped list also stays in force until its signer replaces it.

**Test.** `Hierarchy.RenewalAtAnotherIssuerMustKeepTheListOfTheFirst` and
`RevocationOutlastsTheRemovalAndReturnOfItsAuthority`.
