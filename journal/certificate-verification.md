# Chains, revocation lists and reloads

**Problem.** An independent check fed the receiver what other CA programs write. A list with
`indirectCRL` revoked nothing, and logged nothing. A list with a `fullName` distribution point refused
every valid peer. Two CAs of one name with lists from `openssl ca`, and a cross-certificate in front of
its root, both gave `wrong CA`.

**Root.** We let OpenSSL choose one list and one issuer for each certificate, and then suppressed the
errors that we did not want (`UNABLE_TO_GET_CRL`, expired lists). A list that OpenSSL considered out of
scope was therefore either "no list, fine" or a fatal error, and the first issuer with a matching name
ended the search.

| Option | Result |
| --- | --- |
| Set `X509_V_FLAG_EXTENDED_CRL_SUPPORT` and suppress more codes | Not built. Each suppressed code is another way to ignore a list silently, and it does nothing for the choice of issuer |
| Refuse lists with unusual extensions at load | Not built. Safe, but a fleet on such a CA could revoke nothing |
| Own rule: revoked if any signed list names it. Own backtracking search; OpenSSL verifies one exact path | Chosen |

The rule needs no scope logic, so "two lists of one CA" stopped being an error. One ambiguity remains:
a list signed by another key of the same name is either a CA's new key or a different CA. `openssl ca`
numbers both from 1, so we take it as a different CA, unless the signer is not a CA at all.

The search is bounded (64 steps, 8 verified paths), because the peer chooses the certificates. One run
each on a loaded machine (load 30), released build against this one: a handshake 2.39 and 2.58 ms, a
recheck after a reload 60 and 81 ns. That is within the noise of such a run; it was not repeated.

**An older list.** Carrying old revocations over a reload would never block a rotation, but it would be
silent and a restart would undo it. So the reload fails instead, and says why. "Older" needed a CRL
number: `cert revoke` twice in one second gives equal dates. Across a restart there is no state to
compare with.

**Expiry is not a refusal.** A sender that had rotated in time got `expired certificate` for the
certificate of its old session. A session now ends with `closed` when its chain expires; only a new
handshake can say `expired certificate`.

**One role.** `cert issue agg1 gw1` must keep working, and nothing in it tells which name is the
receiver. So it still issues both roles, with a warning, and `--role` issues one. Matching receiver
names case-sensitively would close the `AGG1` attack for old certificates too, but would disconnect
whoever writes a host name in another case than its certificate. The CA refuses the second spelling
instead, and records names in `.issued/`, because credential directories are usually moved away.

**One generation of files.** Reading twice and comparing fails when a link flips between two
directories, and empties a pipe. Each directory on the way is now opened once and shared by the four
files; links in the last component are followed first, for Kubernetes' `tls.crt -> ..data/tls.crt`.

**`exit()` during a handshake.** `OPENSSL_INIT_NO_ATEXIT` only works for whoever initializes OpenSSL
first, which in Python is `hashlib`. So there are two parts: the flag, in an early constructor, and a
handler inside `OPENSSL_cleanup` that waits for the library's threads to leave OpenSSL and keeps them
out. An ordinary `atexit` handler that parks them would deadlock the destructor of a static `Sender`.

**No AES-NI.** ipsec-mb reported the missing instructions and we aborted. Such a processor now uses
OpenSSL and lists ChaCha20 first. `handshake.without_aes_instructions` runs under `qemu-x86_64 -cpu qemu64`.
