package dev.quorate.client.internal.participant;

import org.jspecify.annotations.Nullable;

/** A failure of a {@link BranchStore}. Its message reaches the coordinator, so it quotes no row. */
public final class BranchStoreException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** What a failure means for its order and its batch. */
  public enum Kind {
    /** This instance can apply no order now. */
    UNAVAILABLE,
    /** The order waits for something else, such as a lock, so an immediate retry is useless. */
    BLOCKED,
    /**
     * The order has changed nothing, and must not wait while the local transaction holds the locks
     * of earlier orders. That transaction continues, and the order goes into a later one.
     */
    POSTPONED,
    /** The data prevents the order until an operator decides. */
    CONFLICT,
    /** Any other failure of the order, such as a deadlock or a missing privilege. */
    RETRYABLE
  }

  private final Kind kind;
  private final long conflictFingerprint;

  public BranchStoreException(Kind kind, String message, @Nullable Throwable cause) {
    this(kind, message, cause, 0);
  }

  /** An operator's {@code restore} of the conflict has {@code conflictFingerprint}. */
  public BranchStoreException(
      Kind kind, String message, @Nullable Throwable cause, long conflictFingerprint) {
    super(message, cause);
    this.kind = kind;
    this.conflictFingerprint = conflictFingerprint;
  }

  long getConflictFingerprint() {
    return conflictFingerprint;
  }

  public Kind getKind() {
    return kind;
  }
}
