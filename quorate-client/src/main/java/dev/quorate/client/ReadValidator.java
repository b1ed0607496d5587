package dev.quorate.client;

/** The reads of one {@link TransactionContext} in one resource. It must be thread-safe. */
public interface ReadValidator {
  /** Returns whether {@link #validateReads} may block. */
  boolean hasPendingReads();

  /**
   * Returns once it is certain that no read so far has seen another transaction's write that is
   * undone. Otherwise it rolls the transaction back and throws.
   */
  void validateReads() throws Exception;

  /** Notes that the commit of {@code initiator} is about to return. Must not block. */
  default void recordCommit(Thread initiator) {}

  /**
   * Notes that {@code initiator} has rolled back, or that its commit has failed. Must not block.
   */
  default void recordRollback(Thread initiator) {}
}
