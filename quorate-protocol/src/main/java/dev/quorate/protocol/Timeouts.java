package dev.quorate.protocol;

/**
 * The time scales on which clients and leaders react to failures. They assume that a round trip and
 * an fsync together take under {@link #PROBE_MS}. See journal/decisions/coordinator/constants.md.
 */
public final class Timeouts {
  /** The pause before repeating an attempt that failed at once. */
  public static final int RETRY_MS = 50;

  /** The interval between cheap messages that look for a leader or an overdue answer. */
  public static final int PROBE_MS = 100;

  /** Whoever is silent this long is suspected. It is also the default election timeout. */
  public static final int SILENCE_MS = 250;

  /** A failed leader is suspected and replaced within this time. */
  public static final int FAILOVER_MS = 500;

  /** What fails for this long is not repaired by a failover, and is retried at this interval. */
  public static final int OUTAGE_MS = 1_000;

  /** Even a busy machine has completed a handshake by then, so the connection is half-open. */
  public static final int HANDSHAKE_MS = 3_000;

  /** What is unused for this long is closed, or checked for having been orphaned. */
  public static final int IDLE_MS = 30_000;

  private Timeouts() {}
}
