package dev.quorate.spring.http;

import dev.quorate.spring.internal.context.UnknownOutcomeCauses;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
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
    if (response.isCommitted() || UnknownOutcomeCauses.findInnermost(failure) == null) {
      return false;
    }
    LOGGER.error("A request gets the status 504, because its outcome is unknown", failure);
    setStatus(response);
    response.sendError(
        HttpServletResponse.SC_GATEWAY_TIMEOUT, "The outcome of this request is unknown");
    return true;
  }
}
