package dev.quorate.client.internal.participant;

import dev.quorate.client.PhaseTwoReport;
import dev.quorate.client.QuorateException;
import java.sql.SQLException;
import java.sql.SQLNonTransientException;
import java.sql.SQLTransientException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Describes a failed batch to the coordinator, which must receive no error text of a database. */
public final class FailureDescriptions {
  private static final Logger LOGGER = LoggerFactory.getLogger(FailureDescriptions.class);
  private static final int MAX_CAUSE_COUNT = 16;

  private FailureDescriptions() {}

  /** Logs the message of {@code failure}, and returns a report without it. */
  public static PhaseTwoReport reportFailure(Throwable failure) {
    Throwable logged =
        failure instanceof BranchStoreException && failure.getCause() != null
            ? failure.getCause()
            : failure;
    LOGGER.warn("A phase-two batch failed and will be repeated: {}", String.valueOf(logged));
    return new PhaseTwoReport.Failed(describeFailure(failure));
  }

  /** Returns a message of Quorate itself, or else a class name and an SQLSTATE. */
  public static String describeFailure(Throwable failure) {
    String description = failure.getClass().getName();
    Throwable cause = failure;
    for (int count = 0;
        cause != null && count < MAX_CAUSE_COUNT;
        count++, cause = cause.getCause()) {
      if (hasOwnMessage(cause)) {
        return String.valueOf(cause.getMessage());
      } else if (cause instanceof SQLException error) {
        description =
            "%s with SQLSTATE %s and error code %d"
                .formatted(
                    error.getClass().getSimpleName(), error.getSQLState(), error.getErrorCode());
      }
    }
    return description + "; the service's log has the message";
  }

  /** The wrapper refuses a database with these classes and this state, which no driver combines. */
  private static boolean hasOwnMessage(Throwable failure) {
    if (failure.getClass() == SQLTransientException.class
        || failure.getClass() == SQLNonTransientException.class) {
      return "55000".equals(((SQLException) failure).getSQLState());
    }
    return failure instanceof QuorateException
        || (failure instanceof BranchStoreException && failure.getCause() == null);
  }
}
