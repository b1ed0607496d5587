package dev.quorate.spring.internal.local;

import org.springframework.transaction.support.TransactionSynchronization;

/**
 * Validates the reads of a purely local transaction that saves or deletes an {@code entityType}.
 * Such a call sends no write if an undecided one has had the same effect, which an undo can remove.
 */
record OmittedWriteCheck(Class<?> entityType) implements TransactionSynchronization {
  @Override
  public void beforeCommit(boolean isReadOnly) {
    if (!isReadOnly) {
      PersistenceContexts.validateOmittedWrites(entityType);
    }
  }
}
