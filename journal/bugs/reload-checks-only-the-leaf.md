# A reload accepted a chain that no peer accepts

**Found by** an independent tester (a model) of networks and certificates.

**Symptom.** With an issuing CA that is limited to the other role, or not yet valid, the reload succeeded and every
later handshake failed.

**Cause.** Only expiry was checked along the chain.

**Fix.** One rule covers the role and both dates: a bad certificate is refused unless the chain verifies without it.

**Test.** `Hierarchy.LocalChainIsRefusedForItsIssuersRoleOrStart`.
