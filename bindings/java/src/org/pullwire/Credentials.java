package org.pullwire;

import java.lang.ref.Reference;
import java.nio.file.Path;
import java.util.function.LongConsumer;

/** A certificate, its private key and the trusted authorities. Immutable. */
public final class Credentials {
  final long pointer;
  private final String name;

  private Credentials(long credentials) {
    pointer = credentials;
    name = Utf8.decode(Native.getCredentialsName(credentials));
    Threads.CLEANER.register(this, () -> Native.freeCredentials(credentials));
  }

  /**
   * Loads certificate.pem, private_key.pem and authority.pem, as {@code pullwire cert issue} writes
   * them.
   */
  public static Credentials loadDirectory(Path directory) {
    return loadFiles(directory.resolve("certificate.pem"), directory.resolve("private_key.pem"),
        directory.resolve("authority.pem"));
  }

  public static Credentials loadFiles(Path certificate, Path privateKey, Path authority) {
    return loadFiles(certificate, privateKey, authority, null);
  }

  /** {@code revocationList} may be null. */
  public static Credentials loadFiles(
      Path certificate, Path privateKey, Path authority, Path revocationList) {
    return loadFiles(certificate, privateKey.toString(), authority, revocationList, null);
  }

  /**
   * Loads a key that is encrypted, or that is in a TPM or an HSM.
   *
   * @param privateKey a path, or a URI such as "pkcs11:token=gateway;object=key"
   * @param revocationList may be null
   * @param passphrase decrypts the key, or is the PIN of its token; may be null
   */
  public static Credentials loadFiles(
      Path certificate, String privateKey, Path authority, Path revocationList, String passphrase) {
    return new Credentials(Native.loadCredentials(
        Utf8.encode(certificate.toString(), "certificate"),
        Utf8.encode(privateKey, "privateKey"),
        Utf8.encode(authority.toString(), "authority"),
        encodeNullable(revocationList, "revocationList"),
        encodeNullable(passphrase, "passphrase")));
  }

  /** Takes PEM texts. {@code revocationList} and {@code passphrase} may be null. */
  public static Credentials parsePem(String certificate, String privateKey, String authority,
      String revocationList, String passphrase) {
    return new Credentials(Native.parseCredentials(
        Utf8.encode(certificate, "certificate"),
        Utf8.encode(privateKey, "privateKey"),
        Utf8.encode(authority, "authority"),
        encodeNullable(revocationList, "revocationList"),
        encodeNullable(passphrase, "passphrase")));
  }

  private static byte[] encodeNullable(Object value, String parameter) {
    return value == null ? null : Utf8.encode(value.toString(), parameter);
  }

  /** Returns the name in the certificate. */
  public String name() {
    return name;
  }

  void withPointer(LongConsumer action) {
    try {
      action.accept(pointer);
    } finally {
      Reference.reachabilityFence(this);
    }
  }
}
