package dev.quorate.spring.http;

import dev.quorate.client.OutcomeUnknownException;
import dev.quorate.client.TransactionRolledBackException;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The response to a request whose work may have committed. It must differ from a failure's. */
final class UnknownOutcomes {
  static final String HEADER = "Quorate-Outcome";

  private static final Logger LOGGER = LoggerFactory.getLogger(UnknownOutcomes.class);

  private UnknownOutcomes() {}

  static void setStatus(HttpServletResponse response) {
    response.setStatus(HttpServletResponse.SC_GATEWAY_TIMEOUT);
    response.setHeader(HEADER, "unknown");
  }

  /**
   * Answers {@code failure}, which the application has not handled, if it is an unknown outcome.
   */
  static boolean trySendResponse(HttpServletResponse response, Throwable failure)
      throws IOException {
    if (response.isCommitted() || !isUnknownOutcome(failure)) {
      return false;
    }
    LOGGER.error("A request gets the status 504, because its outcome is unknown", failure);
    setStatus(response);
    response.sendError(
        HttpServletResponse.SC_GATEWAY_TIMEOUT, "The outcome of this request is unknown");
    return true;
  }

  /** The cause of a rollback can be the unknown outcome of an inner transaction. */
  private static boolean isUnknownOutcome(Throwable failure) {
    Set<Throwable> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    for (Throwable cause = failure;
        cause != null && !(cause instanceof TransactionRolledBackException) && visited.add(cause);
        cause = cause.getCause()) {
      if (cause instanceof OutcomeUnknownException) {
        return true;
      }
    }
    return false;
  }
}
