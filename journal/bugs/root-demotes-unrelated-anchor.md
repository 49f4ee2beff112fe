# Adding a root disconnected the peers of an intermediate

**Found by** an independent tester (a model) of networks and certificates.

**Symptom.** The first step of a CA replacement ended every session, with `wrong CA`.

**Cause.** One self-signed certificate in `authority` demoted all intermediates, also those of other roots.

**Fix.** The anchors are the topmost certificates of the file, hierarchy by hierarchy.

**Test.** `Hierarchy.UnrelatedRootLeavesAnIntermediateTrusted`.

**Cost.** An intermediate that is left in the file after its root was removed stays trusted.

**Corrected** after an independent tester (a model) of this fix found that an expired CA above a valid one, in a file
without a root, now refused every peer. A certificate is an anchor unless one above it in the file is a root or is
revoked (`Hierarchy.ExpiredIssuerLeavesAnIntermediateTrustedInAFileWithoutARoot`).
