package dev.quorate.spring.http;

import dev.quorate.client.TransactionContext;
import org.jspecify.annotations.Nullable;

/**
 * Decides which results of an HTTP call are failures. A call without a response is one too: the
 * callee may never have run, and then nobody else would prevent the commit.
 */
final class RemoteCalls {
  private static final int MIN_SERVER_ERROR_STATUS = 500;

  private RemoteCalls() {}

  static boolean isServerError(int status) {
    return status >= MIN_SERVER_ERROR_STATUS;
  }

  static void recordResponse(
      TransactionContext context, int status, @Nullable String rollbackOnlyHeader) {
    if (rollbackOnlyHeader != null || isServerError(status)) {
      context.markRollbackOnly();
    }
  }
}
