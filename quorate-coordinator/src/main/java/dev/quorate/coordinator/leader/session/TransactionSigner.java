package dev.quorate.coordinator.leader.session;

import com.google.protobuf.ByteString;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.SipHash;

/**
 * Signs the ids of one home group (R14). Format version 4 uses SipHash, under a key that is derived
 * from the group's. It is not thread-safe.
 */
public final class TransactionSigner {
  private final MessageSigner hmac;
  private final SipHash sipHash;

  public TransactionSigner(ByteString groupKey) {
    hmac = new MessageSigner(groupKey);
    sipHash = new SipHash(hmac.computeSignature(0, 0), hmac.computeSignature(0, 1));
  }

  /** A node of release 0.3, which only format version 3 allows, verifies only the HMAC. */
  public long computeSignature(long transactionId, int formatVersion) {
    return formatVersion >= FormatVersions.V4
        ? sipHash.computeHash(transactionId)
        : hmac.computeSignature(transactionId);
  }

  /** Accepts the signature of either version, because a transaction can span the switch. */
  public boolean isValidSignature(long transactionId, long signature) {
    return signature == sipHash.computeHash(transactionId)
        || signature == hmac.computeSignature(transactionId);
  }
}
