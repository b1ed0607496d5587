package dev.quorate.spring.http;

import dev.quorate.client.ErrorCode;
import dev.quorate.client.QuorateException;
import dev.quorate.client.TransactionContext;
import dev.quorate.spring.internal.context.InnerOutcomes;
import dev.quorate.spring.internal.context.InterfaceProxies;
import dev.quorate.spring.internal.remote.IncomingCall;
import dev.quorate.spring.internal.remote.RemoteCall;
import jakarta.servlet.ServletOutputStream;
import jakarta.servlet.WriteListener;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.util.ClassUtils;

/**
 * Keeps a participant's whole response from the container until {@link #sendResponse}. Its first
 * byte permits the caller to commit, and a handler can still write or fail after it has flushed or
 * closed the response.
 */
@SuppressWarnings("MissingOverride") // Servlet 6.1 added overloads of sendRedirect.
final class ParticipantResponse extends HttpServletResponseWrapper {
  private static final Logger LOGGER = LoggerFactory.getLogger(ParticipantResponse.class);
  private static final boolean IS_TOMCAT_PRESENT =
      ClassUtils.isPresent(
          "org.apache.catalina.Context", ParticipantResponse.class.getClassLoader());

  private final IncomingCall call;
  private final DeferredBody body = new DeferredBody();
  private final BodyStream stream = new BodyStream();
  private @Nullable PrintWriter writer;
  private boolean isClosed;
  private boolean isAsynchronous;
  private volatile boolean isDeferring = true;

  ParticipantResponse(HttpServletResponse response, IncomingCall call) {
    super(hideFromTomcat(response));
    this.call = call;
  }

  IncomingCall getCall() {
    return call;
  }

  /** Unlike {@code isAsyncStarted}, it stays true if a task has already requested a dispatch. */
  boolean isAsynchronous() {
    return isAsynchronous;
  }

  void setAsynchronous(boolean isAsynchronous) {
    this.isAsynchronous = isAsynchronous;
  }

  /** Waits for the request's work, and passes the response to the container. */
  void sendResponse() throws IOException {
    try {
      flushWriter();
      boolean isRedirect = RemoteCall.isRedirect(getStatus());
      if (isRedirect) {
        replaceRedirect();
      }
      prepareHeaders(getStatus());
      long byteCount = body.getByteCount();
      // The container would have ignored a length that the handler declared after a flush.
      if ((byteCount > 0 || isRedirect) && containsHeader("Content-Length")) {
        setContentLengthLong(byteCount);
      }
      if (byteCount > 0) {
        body.writeTo(super.getOutputStream());
      }
    } finally {
      body.discardBytes();
    }
  }

  /** Rolls the transaction back and discards the body. Later output goes to the container. */
  void failResponse(int status, String reason) {
    call.markRollbackOnly(reason);
    discardBody();
    prepareHeaders(status);
  }

  @Override
  public ServletOutputStream getOutputStream() {
    if (isDeferring) {
      flushWriter(); // Jetty closes this stream after a forward, even if the target used the
      // writer.
    }
    return stream;
  }

  @Override
  public PrintWriter getWriter() throws IOException {
    if (writer == null) {
      // As the container would, this adds the default charset to the content type.
      setCharacterEncoding(getCharacterEncoding());
      writer =
          new PrintWriter(new OutputStreamWriter(stream, Charset.forName(getCharacterEncoding())));
    }
    return writer;
  }

  @Override
  public void flushBuffer() throws IOException {
    flushWriter();
    stream.flush();
  }

  @Override
  public void resetBuffer() {
    discardBody();
    super.resetBuffer();
  }

  @Override
  public void reset() {
    discardBody();
    writer = null;
    super.reset();
  }

  /** Filters, such as Spring Security's, turn their exceptions into sendError. */
  @Override
  public void sendError(int status) throws IOException {
    failResponse(status, "HTTP status " + status);
    if (call.findHeaderRefusal() == null) {
      super.sendError(status);
    }
  }

  @Override
  public void sendError(int status, String message) throws IOException {
    failResponse(status, "HTTP status " + status);
    if (call.findHeaderRefusal() == null) {
      super.sendError(status, message);
    }
  }

  @Override
  public void sendRedirect(String location) {
    sendRedirect(location, SC_FOUND, true);
  }

  public void sendRedirect(String location, int status) {
    sendRedirect(location, status, true);
  }

  public void sendRedirect(String location, boolean clearsBuffer) {
    sendRedirect(location, SC_FOUND, clearsBuffer);
  }

  public void sendRedirect(String location, int status, boolean clearsBuffer) {
    if (clearsBuffer) {
      resetBuffer();
    }
    flushWriter();
    setStatus(status);
    setHeader("Location", location);
    isClosed = true;
  }

  /** After a forward, Tomcat unwraps the response and makes it ignore all later output. */
  static HttpServletResponse hideFromTomcat(HttpServletResponse response) {
    return IS_TOMCAT_PRESENT
        ? InterfaceProxies.createProxy(
            HttpServletResponse.class, response, (method, target) -> target.proceed())
        : response;
  }

  private void prepareHeaders(int status) {
    call.waitForPendingWork();
    boolean isRollbackOnly = call.prepareResponse(status);
    QuorateException refusal = call.findHeaderRefusal();
    if (refusal != null) {
      reset();
      setStatus(
          refusal.getCode() == ErrorCode.PERMISSION_DENIED ? SC_FORBIDDEN : SC_SERVICE_UNAVAILABLE);
      isClosed = true;
    }
    if (isRollbackOnly) {
      setHeader(TransactionContext.ROLLBACK_ONLY_HEADER, "true");
    }
    setHeader(TransactionContext.RECEIPT_HEADER, call.createReceipt());
    String unknownOutcomes = call.formatUnknownOutcomes();
    if (unknownOutcomes != null) {
      setHeader(InnerOutcomes.HEADER, unknownOutcomes);
    }
    isDeferring = false;
  }

  /**
   * A caller without the starter, or of release 0.3, would follow it with the transaction header.
   */
  private void replaceRedirect() {
    LOGGER.warn(
        "Transaction {} rolls back, because a handler or filter redirects its call. Call the final URL, or make that call from a NOT_SUPPORTED method",
        call.getContext());
    call.markRollbackOnly("a participant responded with a redirect");
    setStatus(call.isJoined() ? SC_INTERNAL_SERVER_ERROR : SC_FORBIDDEN);
  }

  private void flushWriter() {
    if (writer != null) {
      writer.flush();
    }
  }

  /** It reopens a closed response, so that an exception handler can replace it. */
  private void discardBody() {
    boolean wasClosed = isClosed;
    isClosed = true;
    flushWriter();
    isClosed = false;
    writer = wasClosed ? null : writer;
    try {
      body.discardBytes();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private ServletOutputStream getContainerStream() {
    try {
      return super.getOutputStream();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private final class BodyStream extends ServletOutputStream {
    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      if (isClosed) {
        return;
      }
      if (!isDeferring) {
        getContainerStream().write(bytes, offset, length);
        return;
      }
      try {
        if (body.hasOverflowed() && call.isExpired()) {
          throw new IOException(
              "The global transaction timed out before this response was complete. Request an unbounded stream from a NOT_SUPPORTED method");
        }
        body.appendBytes(bytes, offset, length);
      } catch (IOException failure) {
        // A PrintWriter swallows the exception, and the body would be truncated.
        call.recordException(failure);
        setStatus(SC_INTERNAL_SERVER_ERROR);
        throw failure;
      }
    }

    @Override
    public void flush() throws IOException {
      if (!isDeferring && !isClosed) {
        getResponse().flushBuffer();
      }
    }

    @Override
    public void close() {
      isClosed = true;
    }

    @Override
    public boolean isReady() {
      return getContainerStream().isReady();
    }

    @Override
    public void setWriteListener(WriteListener listener) {
      getContainerStream().setWriteListener(listener);
    }
  }
}
