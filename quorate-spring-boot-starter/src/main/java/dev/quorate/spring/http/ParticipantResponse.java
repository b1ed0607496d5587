package dev.quorate.spring.http;

import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import dev.quorate.spring.transaction.ParticipantFailures;
import jakarta.servlet.ServletOutputStream;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.io.IOException;
import java.io.PrintWriter;

/** Reports a participant's failure before anything can send the response to the caller. */
final class ParticipantResponse extends HttpServletResponseWrapper {
  private final QuorateClient client;
  private final TransactionContext context;
  private volatile boolean isReported;

  ParticipantResponse(
      HttpServletResponse response, QuorateClient client, TransactionContext context) {
    super(response);
    this.client = client;
    this.context = context;
  }

  TransactionContext getContext() {
    return context;
  }

  /** If the request has failed, tells the home group, and the caller through a header (R2). */
  void reportFailure() {
    if (!context.isRollbackOnly() && !RemoteCalls.isServerError(getStatus())) {
      return;
    }
    setHeader(TransactionContext.ROLLBACK_ONLY_HEADER, "true");
    if (!isReported) {
      isReported = true;
      ParticipantFailures.abortTransaction(client, context);
    }
  }

  @Override
  public ServletOutputStream getOutputStream() throws IOException {
    reportFailure();
    return super.getOutputStream();
  }

  @Override
  public PrintWriter getWriter() throws IOException {
    reportFailure();
    return super.getWriter();
  }

  @Override
  public void flushBuffer() throws IOException {
    reportFailure();
    super.flushBuffer();
  }

  @Override
  public void sendError(int status) throws IOException {
    reportError();
    super.sendError(status);
  }

  @Override
  public void sendError(int status, String message) throws IOException {
    reportError();
    super.sendError(status, message);
  }

  @Override
  public void sendRedirect(String location) throws IOException {
    reportFailure();
    super.sendRedirect(location);
  }

  /** Filters, such as Spring Security's, turn their exceptions into sendError. */
  private void reportError() {
    context.markRollbackOnly();
    reportFailure();
  }
}
