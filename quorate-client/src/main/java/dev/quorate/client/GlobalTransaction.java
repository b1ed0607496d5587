package dev.quorate.client;

import java.util.concurrent.CompletableFuture;

/** The initiator's handle of a global transaction. It is thread-safe. */
public interface GlobalTransaction extends AutoCloseable {
  /** Returns the id. {@link TransactionContext#toString} is its text form. */
  long getId();

  /** Returns the context to pass to branches, other threads and other services. */
  TransactionContext getContext();

  /**
   * Asks for commit, or for rollback if the context is rollback-only, and returns only if the
   * transaction committed. It first waits for the tasks of {@link TransactionContext#wrapExecutor},
   * and calls {@link TransactionContext#validateReads}, whose failure becomes the cause of a
   * rollback. It is safe to repeat.
   *
   * @throws TransactionRolledBackException if the transaction rolled back
   * @throws OutcomeUnknownException if no outcome arrived; the transaction may have committed
   * @throws CommitNotVisibleException if it has committed, but a database in prepared mode has not
   *     applied it within the request timeout
   */
  void commit();

  /**
   * Like {@link #commit}. Tasks are awaited, pending reads validated, and open branches prepared on
   * a new thread. Cancelling the future does not cancel the commit, and leaves the outcome unknown.
   */
  CompletableFuture<Void> commitAsync();

  /** Returns whether the latest commit has failed with a {@link CommitNotVisibleException}. */
  default boolean hasInvisibleWrites() {
    return false;
  }

  /**
   * Asks for rollback and returns only if the transaction rolled back. Rows are restored later, and
   * stay locked until then.
   *
   * @throws OutcomeUnknownException if no outcome arrived
   * @throws QuorateException with {@link ErrorCode#ALREADY_COMMITTED} if a commit came first
   */
  void rollback();

  CompletableFuture<Void> rollbackAsync();

  /** Rolls back in the background unless commit or rollback was called. Never blocks or throws. */
  @Override
  void close();
}
