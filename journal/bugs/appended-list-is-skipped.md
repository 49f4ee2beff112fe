# A revocation list in DER was skipped without an error

**Found by** an independent tester (a model) who followed other testers' leads.

**Symptom.** A DER list that was appended to a PEM file revoked nothing.

**Cause.** OpenSSL takes whatever is not a PEM block for a comment.

**Fix.** A certificate or list file with a binary part is refused. So is a list file with a CRL marker that gave no
list, such as an indented one, or with a PKCS #7 block.

**Test.** `Hierarchy.ListThatWouldBeSkippedFailsTheFile`.
