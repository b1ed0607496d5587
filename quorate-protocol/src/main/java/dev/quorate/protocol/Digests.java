package dev.quorate.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Hash functions whose results are stored, so they never change. */
public final class Digests {
  static final int SHA_256_BYTES = 32;

  /** A copy is several times cheaper than the lookup of a provider. It is never updated. */
  private static final MessageDigest PROTOTYPE = createDigest();

  private Digests() {}

  static byte[] computeSha256(byte[] input) {
    try {
      return ((MessageDigest) PROTOTYPE.clone()).digest(input);
    } catch (CloneNotSupportedException unsupported) {
      return createDigest().digest(input);
    }
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("Every Java platform provides SHA-256", e);
    }
  }

  /** Returns the first 64 bits of the SHA-256 digest of {@code text}. */
  public static long computeHash(String text) {
    return ByteBuffer.wrap(computeSha256(text.getBytes(UTF_8))).getLong();
  }
}
