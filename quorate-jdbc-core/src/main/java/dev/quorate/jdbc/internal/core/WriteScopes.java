package dev.quorate.jdbc.internal.core;

import dev.quorate.client.QuorateException;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.internal.participant.HeaderVerification;
import dev.quorate.client.internal.participant.IndependentWork;
import dev.quorate.jdbc.internal.product.SqlStates;
import java.sql.SQLException;
import java.util.function.Supplier;

/**
 * Refuses a write that may have lost its global transaction. See journal/decisions/jdbc/scopes.md.
 */
public final class WriteScopes {
  private WriteScopes() {}

  /**
   * Precedes a write on a thread without a global transaction.
   *
   * @param description tells the user which write is refused
   */
  public static void checkLocalWrite(boolean isStrict, Supplier<String> description)
      throws SQLException {
    if (!TransactionContext.isInLocalScope()) {
      checkUndeclaredWrite(isStrict, description);
    }
    prepareIndependentWrite();
  }

  /** Precedes a permitted write or event on a thread without a global transaction. */
  public static void prepareIndependentWrite() throws SQLException {
    try {
      HeaderVerification.verifyBoundHeaders();
    } catch (QuorateException refusal) {
      throw new SQLException(
          "The header of the suspended global transaction is not verified: " + refusal.getMessage(),
          refusal);
    }
    IndependentWork.recordStart();
  }

  private static void checkUndeclaredWrite(boolean isStrict, Supplier<String> description)
      throws SQLException {
    checkFrameworkThread();
    if (isStrict) {
      throw SqlStates.createRefusal(
          "a write without a declared scope, in strict mode ("
              + description.get()
              + "). If it belongs to a global transaction, its thread or request has lost that transaction: submit the task through TransactionContext.wrapExecutor, or pass on the "
              + TransactionContext.TRANSACTION_ID_HEADER
              + " header. If it should commit by itself, annotate the bean's method or class with @LocalWrites, or run it in TransactionContext.runLocal. A future's callback needs its own declaration. If the table belongs to a library, such as Quartz, list it in excluded-tables. See docs/guides/scopes.md");
    }
  }

  /** These frameworks change threads implicitly, so the check does not depend on strict mode. */
  private static void checkFrameworkThread() throws SQLException {
    if (!TransactionContext.hasBinding()
        && Thread.currentThread().getName().startsWith("ShardingSphere-")) {
      throw SqlStates.createRefusal(
          "a write without a declared scope on a thread of ShardingSphere. Propagation to its executor needs transmittable-thread-local 2.14 in Quorate's class loader. See docs/guides/scopes.md");
    }
    if (TransactionContext.isInUnscopedCoroutine()) {
      throw SqlStates.createRefusal(
          "a write without a declared scope in a Kotlin coroutine. Add TransactionCoroutineContext.captureScope() to the coroutine's context. If the write should commit by itself, use @LocalWrites or TransactionContext.runLocal. See docs/guides/scopes.md");
    }
  }
}
