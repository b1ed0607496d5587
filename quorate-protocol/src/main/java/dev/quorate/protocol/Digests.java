package dev.quorate.protocol;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

final class Digests {
  static final int SHA_256_BYTES = 32;

  private Digests() {}

  static byte[] computeSha256(byte[] input) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(input);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("Every Java platform provides SHA-256", e);
    }
  }
}
