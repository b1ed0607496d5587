package dev.quorate.coordinator.leader.session;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Computes 64 bits of an HMAC under a group's signing key. It is not thread-safe. */
public final class MessageSigner {
  private static final String ALGORITHM = "HmacSHA256";

  private final Mac mac;

  public MessageSigner(ByteString key) {
    try {
      mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(key.toByteArray(), ALGORITHM));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("The JDK lacks " + ALGORITHM, e);
    }
  }

  /**
   * Each kind of message has its own number of {@code fields}: a transaction 1, a derived key 2, a
   * position 3.
   */
  public long computeSignature(long... fields) {
    ByteBuffer content = ByteBuffer.allocate(fields.length * Long.BYTES);
    content.asLongBuffer().put(fields);
    return ByteBuffer.wrap(mac.doFinal(content.array())).getLong();
  }
}
