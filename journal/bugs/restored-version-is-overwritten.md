# A file that was restored to an earlier pending version ended as the later one

**Found by:** An independent tester (a model) of [the fix for copied gateways](copied-gateway-imports-twice.md).

**Symptom:** Versions A and B of a file were pending, and A was restored and sent again. `send --remove` printed `delivered` and deleted it,
and `receive --overwrite` kept B.

**Cause:** The input adopted A's messages, which precede B's. Only files that had an input were checked for conflicts. A restore by `mv` had
always matched; that fix added `cp -p`.

**Fix:** An input adopts nothing if a later pending file of its name has other content and no input. It is sent again.

**Tests:** `RestoredVersionTest`.
