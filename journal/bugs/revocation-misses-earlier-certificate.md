# A renewed gateway survived its revocation

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After `cert issue --renew`, a reload and `cert revoke NAME`, the gateway went on delivering.

**Cause.** An open session keeps the certificate that it began with, and the command revoked only the newest.

**Fix.** A name stands for all its certificates: those in `NAME` and `NAME~N`, and those that `issue` now records in
`.issued/NAME`, since a directory is usually moved to its host. Ending the session at each reload would leave the old
key valid.

**Test.** `test_revoking_a_name_revokes_each_of_its_certificates`.

**Corrected** after an independent tester (a model) of this fix found that the command missed, and exited with 0, a
certificate that an earlier release had issued and that had been moved away. It now revokes those that it has, and fails
with a request for the PEM file (`test_revoking_a_name_fails_while_one_of_its_certificates_is_unknown`).

**Corrected** after an independent tester (a model) of the operator's tools read the code: the absolute path of a name's directory
revoked only its newest certificate, and a relative one was refused. Both now stand for the name.
`test_revoking_the_path_of_a_name_revokes_each_of_its_certificates`
