package dev.quorate.client;

import dev.quorate.protocol.Digests;

/**
 * What an instance has read through one connection, for {@link QuorateClient#claimDatabase}.
 *
 * @param server names the database and the process that serves it; no copy has the same text
 * @param endpoint the configured address, which a failover does not change; only its hash is sent
 * @param checkpoint the highest {@link PhaseTwoBatch.Binding#newCheckpoint} that is stored, or 0
 * @param signedPosition the latest {@link PhaseTwoBatch.Binding#signedPosition} that is stored, or
 *     empty
 * @param term the highest {@link PhaseTwoBatch#term} that is stored, or 0; no group that precedes
 *     it accepts the database
 */
public record DatabaseIdentity(
    String server, String endpoint, long checkpoint, Role role, String signedPosition, long term) {
  /** Creates the identity of a database whose term is passed to {@link Resource#witnessTerm}. */
  public DatabaseIdentity(
      String server, String endpoint, long checkpoint, Role role, String signedPosition) {
    this(server, endpoint, checkpoint, role, signedPosition, 0);
  }

  /** Creates the identity of a database that stores no signed position. */
  public DatabaseIdentity(String server, String endpoint, long checkpoint, Role role) {
    this(server, endpoint, checkpoint, role, "");
  }

  /** A server's part in replication. */
  public enum Role {
    PRIMARY,
    /** It accepts writes and also applies those of another server. */
    WRITABLE_REPLICA,
    READ_ONLY
  }

  /** Returns the id by which the cluster knows a {@link #server} or an {@link #endpoint}. */
  public static long computeId(String text) {
    return Digests.computeHash(text);
  }
}
