package dev.quorate.coordinator.leader.session;

import com.google.protobuf.ByteString;
import dev.quorate.coordinator.format.TermStart;
import dev.quorate.coordinator.state.GroupState;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.SipHash;
import dev.quorate.protocol.wire.LogPosition;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Signs the positions of one term with a key that only the group's log holds, so that a client can
 * prove a loss of entries and cannot invent one.
 */
public final class PositionSigner {
  private static final int KEY_BYTES = 16;

  private final GroupState state;
  private final MessageSigner signer;
  private final SipHash sipHash;
  private final TermStart start;
  private @Nullable LogPosition signedPosition;

  public PositionSigner(GroupState state, long term, long firstIndex, RandomGenerator random) {
    this.state = state;
    byte[] key = state.getTermHistory().getSigningKey().toByteArray();
    if (key.length == 0) {
      key = new byte[KEY_BYTES];
      random.nextBytes(key);
    }
    signer = new MessageSigner(ByteString.copyFrom(key));
    sipHash = new SipHash(signer.computeSignature(1, 0), signer.computeSignature(1, 1));
    start =
        TermStart.newBuilder()
            .setTerm(term)
            // Clients see the id, and a plain value of `random` would reveal the key.
            .setTermId(computeSignature(0, random.nextLong(), 0))
            .setFirstIndex(firstIndex)
            .setSigningKey(ByteString.copyFrom(key))
            .build();
  }

  /** Loads the JDK's provider, which would otherwise delay a new leader's first heartbeats. */
  public static void loadAlgorithm() {
    var _ = new MessageSigner(ByteString.copyFrom(new byte[KEY_BYTES]));
  }

  /** Returns the command that the leader must log. Positions are unsigned until it is applied. */
  public TermStart getTermStart() {
    return start;
  }

  /** Accepts the signature of either format version, because databases store positions. */
  public boolean hasValidSignature(LogPosition position) {
    return position.getSignature()
            == computeSipHash(position.getTerm(), position.getTermId(), position.getIndex())
        || position.getSignature()
            == computeSignature(position.getTerm(), position.getTermId(), position.getIndex());
  }

  LogPosition createPosition(long index) {
    if (signedPosition != null && signedPosition.getIndex() == index) {
      return signedPosition;
    }
    LogPosition.Builder position =
        LogPosition.newBuilder().setTerm(start.getTerm()).setIndex(index);
    if (signedPosition != null || state.getTermHistory().containsTerm(start.getTerm())) {
      signedPosition =
          position
              .setTermId(start.getTermId())
              .setSignature(
                  state.getFormatVersion() >= FormatVersions.V4
                      ? computeSipHash(start.getTerm(), start.getTermId(), index)
                      : computeSignature(start.getTerm(), start.getTermId(), index))
              .build();
      return signedPosition;
    }
    return position.build();
  }

  private long computeSignature(long term, long termId, long index) {
    return signer.computeSignature(term, termId, index);
  }

  /** A CBC-MAC of three blocks. A node of release 0.3 verifies only the HMAC. */
  private long computeSipHash(long term, long termId, long index) {
    return sipHash.computeHash(sipHash.computeHash(sipHash.computeHash(term) ^ termId) ^ index);
  }
}
