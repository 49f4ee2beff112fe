# A CA's own list was taken for that of another CA of its name

**Found by** two independent testers (models), of certificates and of the documented limits.

**Symptom.** A list loaded without an error and revoked nothing: that of an intermediate for the CA below it in a file
without a root, and that of a CA's new key for a certificate of its old key.

**Cause.** A list applied only if its key was that of the next certificate on the path. An anchor has no next one, and a
CA may have several keys.

**Fix.** A list is ignored only if no series of certificates relates its signer to the path. That also covers two keys
of one intermediate under one root. Intermediates below a revoked one in `authority` are no longer anchors, so revoking one
reaches all below it.

**Test.** `Hierarchy.IntermediateRevokesThoseBelowItInAFileWithoutARoot` and the two `Hierarchy.NewKeyOf*`.
