# A renewal gave a sender both roles

**Found by:** An independent tester (a model) of the operator's tools.

**Symptom:** After `NAME/` was moved to its host, `cert issue --renew NAME` issued a certificate that could run a receiver.

**Cause:** The previous role was read only from `NAME/`.

**Fix:** Without that directory, it is read from the authority's record of the name. Earlier releases left that record empty,
and then the warning about both roles remains.

**Test:** `test_renewal_keeps_the_role_after_the_directory_was_moved`.
