package dev.quorate.jdbc.internal.phasetwo;

import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoBatch.Binding;
import dev.quorate.jdbc.internal.core.DatabaseGuard;
import dev.quorate.jdbc.internal.session.Session;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * Stores the checkpoints that precede and follow one batch. On a single-writer database, the first
 * transaction normally applies the whole batch. It then stores only the later checkpoint, which is
 * atomic with the orders and so satisfies both conditions. See
 * journal/decisions/undo/sqlite-statements.md.
 */
final class BatchCheckpoints {
  private final DatabaseGuard guard;
  private final PhaseTwoBatch batch;

  /** Whether the open or next transaction has all orders of the batch. */
  private boolean isWholeBatch;

  private boolean hasBegunTransaction;
  private boolean isComplete;

  /** The binding that must precede any other commit. */
  private @Nullable Binding deferredBinding;

  BatchCheckpoints(DatabaseGuard guard, PhaseTwoBatch batch, boolean hasSingleWriter) {
    this.guard = guard;
    this.batch = batch;
    isWholeBatch = hasSingleWriter;
    for (PhaseTwoBatch.Undo undo : batch.undos()) {
      isWholeBatch &= undo.unvotedBranchIds().isEmpty(); // Barriers commit separately.
    }
  }

  /** Precedes or follows the orders. */
  void writeBinding(Session session, Binding binding) throws SQLException {
    if (isWholeBatch && !hasBegunTransaction) {
      deferredBinding = binding;
    } else if (!isComplete) {
      commitBinding(session, binding);
    }
  }

  /** Precedes each transaction of the orders. */
  void prepareTransaction(Session session) throws SQLException {
    if (hasBegunTransaction) {
      writeDeferredBinding(session);
    }
    hasBegunTransaction = true;
  }

  /** Commits a transaction of the orders. */
  void commitTransaction(Session session) throws SQLException {
    Binding last =
        batch.binding().finalCheckpoint() == 0
            ? deferredBinding
            : batch.binding().createFinalBinding();
    if (isWholeBatch && last != null) {
      guard.applyBinding(session, last);
    }
    session.commit();
    if (isWholeBatch) {
      deferredBinding = null;
      isComplete = true;
    }
  }

  /** Gives up the single transaction. The session must have no open one. */
  void writeDeferredBinding(Session session) throws SQLException {
    isWholeBatch = false;
    if (deferredBinding != null) {
      commitBinding(session, deferredBinding);
      deferredBinding = null;
    }
  }

  /** Autocommit keeps a paused instance from holding the row, but a single writer has to queue. */
  private void commitBinding(Session session, Binding binding) throws SQLException {
    if (session.getDialect().getSingleWriter().isPresent()) {
      session.beginWrite(JdbcBranchStore.WRITER_TIMEOUT);
    }
    guard.applyBinding(session, binding);
    session.commit();
  }
}
