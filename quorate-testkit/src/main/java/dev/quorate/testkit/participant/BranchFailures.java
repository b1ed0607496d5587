package dev.quorate.testkit.participant;

import dev.quorate.client.ErrorCode;
import dev.quorate.client.QuorateException;
import dev.quorate.testkit.history.BranchResult;
import org.jspecify.annotations.Nullable;

/** Translates the exceptions of the client into branch results. */
public final class BranchFailures {
  private BranchFailures() {}

  /** Returns the code of the first {@link QuorateException} among the causes, or null. */
  public static @Nullable ErrorCode findErrorCode(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof QuorateException exception) {
        return exception.getCode();
      }
    }
    return null;
  }

  public static BranchResult classifyFailure(Throwable failure) {
    return switch (findErrorCode(failure)) {
      case LOCK_QUEUE_FULL, LOCK_WAIT_TIMEOUT, DEADLOCK_VICTIM -> BranchResult.LOCK_REFUSED;
      case BACKLOG_FULL -> BranchResult.BACKLOG_FULL;
      case null, default -> BranchResult.FAILED;
    };
  }
}
