# Keys in an HSM or a TPM

**Problem.** A `pkcs11:` URI gave "No such file or directory", and an encrypted key was refused. The reset secret was a hash of the
key's encoding, which a token does not reveal.

**Loading.** A URI goes to the `OSSL_STORE` loader of its scheme. That alone fails on Debian 12, which has no PKCS #11 provider:
`openssl storeutl pkcs11:...` reports an unregistered scheme, although the engine is installed. A scheme without a loader therefore selects
the engine of that name. Files are still read by the library, so that the files of one generation stay together.

**The reset secret** must be the same after a restart, and unknown to peers.

| Option | Result |
| --- | --- |
| A signature of a label | Chosen for RSA, Ed25519 and Ed448, whose signatures can be deterministic. ECDSA in a token is randomized. |
| ECDH of the key with its own public key | Chosen for EC keys. The token must allow derivation. |
| A hash of the PIN | Rejected. Any sender could search for the PIN offline, with its own reset token. |
| A random row in the receipt store | Not built. It needs the store before the first handshake, and fails with a store in memory. |
| A signed reset | Rejected. A reset must be smaller than the packet that causes it, and any host could make the token sign. |
| A random secret for each process | Chosen for an EC key that may only sign. A sender believes a reset without the token after two timeouts, so it reconnects later, and loses nothing. |

Only a certificate with the receiver's role derives the secret, so a gateway's token does no extra work.

An RSA-PSS key whose parameters demand a salt has no deterministic signature, so it gets the random secret too.

**Failures of a token,** tried with SoftHSM and libp11 0.4.12.

| Case | First result | Now |
| --- | --- | --- |
| A wrong PIN | Exit status 1, which the systemd units restart each second, until a real token would lock. | `invalid_argument` and status 2 once the token has asked for the PIN. An absent token still gives 1. |
| A reload after the key was deleted, or its token was absent | It succeeded with the engine's cached handle, and every handshake failed. | Each load signs once, and a failing engine instance is replaced. That finds a new key. SoftHSM does not recover from the absence of its directory without a restart. |

**A TPM,** tried by hand with swtpm 0.7, tpm2-abrmd and tpm2-openssl 1.1.1, with a P-256 and an RSA key at each end. CI tests only SoftHSM.

| OpenSSL's `default_properties` | Result |
| --- | --- |
| None | "missing private key". That provider exports the public half, and OpenSSL then signs with its default provider. |
| `?provider=tpm2`, as the provider's manual says | P-256 left the key exchange groups, which aborted the process; the groups now fall back. Random numbers and digests still go to the TPM, whose provider is not thread-safe, and the process aborts. |
| `?tpm2.signature=yes` | Works. Sending one file took 45 to 75 ms. |
