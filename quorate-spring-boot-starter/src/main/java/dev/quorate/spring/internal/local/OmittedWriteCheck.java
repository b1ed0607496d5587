package dev.quorate.spring.internal.local;

import java.util.regex.Pattern;
import org.springframework.transaction.TransactionDefinition;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/**
 * Validates the reads of a purely local transaction that saves or deletes through Spring Data JPA.
 * Such a call sends no write if an undecided one has had the same effect, which an undo can remove.
 */
enum OmittedWriteCheck implements TransactionSynchronization {
  INSTANCE;

  private static final Pattern WRITE_METHOD_NAME =
      Pattern.compile(
          "org\\.springframework\\.data\\.jpa\\.repository\\.support\\.\\w+\\.(save|delete)\\w*");

  /** Follows the begin of a local transaction, and each participation in one. */
  static void registerForWrite(TransactionDefinition definition) {
    if (TransactionSynchronizationManager.isSynchronizationActive()
        && WRITE_METHOD_NAME.matcher(String.valueOf(definition.getName())).matches()) {
      TransactionSynchronizationManager.registerSynchronization(INSTANCE);
    }
  }

  @Override
  public void beforeCommit(boolean isReadOnly) {
    if (!isReadOnly) {
      PersistenceContexts.validateOmittedWrites();
    }
  }
}
