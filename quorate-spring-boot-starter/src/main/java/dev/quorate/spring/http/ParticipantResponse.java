package dev.quorate.spring.http;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.internal.remote.IncomingCall;
import jakarta.servlet.ServletOutputStream;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.io.IOException;
import java.io.PrintWriter;

/** Completes a participant's work before anything can send the response to the caller. */
final class ParticipantResponse extends HttpServletResponseWrapper {
  private final ServletRequest request;
  private final IncomingCall call;

  ParticipantResponse(ServletRequest request, HttpServletResponse response, IncomingCall call) {
    super(response);
    this.request = request;
    this.call = call;
  }

  void prepareResponse(int status) {
    // The tasks of an asynchronous request produce its response.
    if (!request.isAsyncStarted()) {
      call.waitForPendingWork();
    }
    if (call.prepareResponse(status)) {
      setHeader(TransactionContext.ROLLBACK_ONLY_HEADER, "true");
    }
  }

  @Override
  public ServletOutputStream getOutputStream() throws IOException {
    prepareResponse(getStatus());
    return super.getOutputStream();
  }

  @Override
  public PrintWriter getWriter() throws IOException {
    prepareResponse(getStatus());
    return super.getWriter();
  }

  @Override
  public void flushBuffer() throws IOException {
    prepareResponse(getStatus());
    super.flushBuffer();
  }

  @Override
  public void sendError(int status) throws IOException {
    prepareError(status);
    super.sendError(status);
  }

  @Override
  public void sendError(int status, String message) throws IOException {
    prepareError(status);
    super.sendError(status, message);
  }

  @Override
  public void sendRedirect(String location) throws IOException {
    prepareResponse(SC_FOUND);
    super.sendRedirect(location);
  }

  /** Filters, such as Spring Security's, turn their exceptions into sendError. */
  private void prepareError(int status) {
    call.markRollbackOnly();
    prepareResponse(status);
  }
}
