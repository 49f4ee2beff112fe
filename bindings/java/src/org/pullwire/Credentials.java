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
    return new Credentials(Native.loadCredentials(
        Utf8.encode(certificate.toString(), "certificate"),
        Utf8.encode(privateKey.toString(), "privateKey"),
        Utf8.encode(authority.toString(), "authority"),
        revocationList == null ? null : Utf8.encode(revocationList.toString(), "revocationList")));
  }

  /** Takes PEM texts. {@code revocationList} may be null. */
  public static Credentials parsePem(
      String certificate, String privateKey, String authority, String revocationList) {
    return new Credentials(Native.parseCredentials(
        Utf8.encode(certificate, "certificate"),
        Utf8.encode(privateKey, "privateKey"),
        Utf8.encode(authority, "authority"),
        revocationList == null ? null : Utf8.encode(revocationList, "revocationList")));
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
