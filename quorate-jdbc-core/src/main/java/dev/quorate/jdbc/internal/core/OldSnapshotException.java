package dev.quorate.jdbc.internal.core;

import dev.quorate.client.QuorateException;
import java.sql.SQLTransactionRollbackException;

/**
 * The coordinator has refused a claim whose checkpoint comes from the snapshot of an open
 * transaction. Only a claim outside that transaction shows whether the database is the wrong one.
 */
public final class OldSnapshotException extends SQLTransactionRollbackException {
  private static final long serialVersionUID = 1;

  OldSnapshotException(QuorateException refusal) {
    super(
        "The transaction must be rolled back and may be retried: its snapshot may precede the database's checkpoint. "
            + refusal.getMessage(),
        "40001",
        refusal);
  }
}
