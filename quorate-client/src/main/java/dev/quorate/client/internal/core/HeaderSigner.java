package dev.quorate.client.internal.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.client.ErrorCode;
import dev.quorate.client.QuorateException;
import dev.quorate.client.TransactionContext;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Signs and verifies transaction headers with the key that the cluster gives to its services. It is
 * thread-safe.
 */
final class HeaderSigner {
  private static final String ALGORITHM = "HmacSHA256";

  private final Mac mac;

  HeaderSigner(String headerKey) {
    try {
      mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(headerKey.getBytes(UTF_8), ALGORITHM));
    } catch (GeneralSecurityException e) {
      throw new AssertionError("Every Java platform provides " + ALGORITHM, e);
    }
  }

  synchronized long computeSignature(long transactionId) {
    byte[] message = ByteBuffer.allocate(Long.BYTES).putLong(transactionId).array();
    return ByteBuffer.wrap(mac.doFinal(message)).getLong();
  }

  void verifyContext(TransactionContext context) {
    if (!context.isSignedBy(this::computeSignature)) {
      throw new QuorateException(
          ErrorCode.PERMISSION_DENIED,
          "No service of this cluster signed the header of transaction " + context);
    }
  }
}
