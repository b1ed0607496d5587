package dev.quorate.spring.internal.context;

import dev.quorate.client.TransactionContext;
import org.springframework.transaction.IllegalTransactionStateException;

/**
 * Verifies the scope of a write when a session takes it. The SQL follows at the flush, when a
 * future's callback that has used the session of the completing thread is no longer on the stack.
 */
public final class BufferedWrites {
  private BufferedWrites() {}

  public static void verifyScope(boolean isInLocalTransaction) {
    TransactionContext context = TransactionContext.getCurrent();
    if (context != null) {
      context.verifyBinding();
    } else if (isInLocalTransaction && TransactionContext.isInStageOfLocalScope()) {
      throw new IllegalTransactionStateException(
          "A dependent stage of a future cannot write in the local transaction of the thread that completed the future, because a global transaction may have registered the stage. Give the stage a scope of its own. See docs/guides/scopes.md");
    }
  }
}
