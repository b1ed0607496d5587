package dev.quorate.spring.http;

import dev.quorate.spring.internal.context.DecisionListeners;
import jakarta.servlet.AsyncContext;
import jakarta.servlet.ServletOutputStream;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.WriteListener;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The response to a request without a transaction. Output that begins inside a global transaction
 * reaches the container after its commit, and is discarded after any other outcome.
 */
@SuppressWarnings("MissingOverride") // Servlet 6.1 added overloads of sendRedirect.
final class InitiatorResponse extends HttpServletResponseWrapper {
  private static final Logger LOGGER = LoggerFactory.getLogger(InitiatorResponse.class);

  /** Those of Tomcat 10 and 11. */
  private static final Set<String> FORWARD_METHOD_NAMES = Set.of("doForward", "forward");

  private final Lock lock = new ReentrantLock();
  private final Thread requestThread = Thread.currentThread();
  private final RevertibleHeaders headers;
  private DeferredBody body = new DeferredBody();

  /** The body of an unknown outcome, which a retry may confirm before the first dispatch ends. */
  private @Nullable DeferredBody retainedBody;

  private boolean hasDispatchEnded;

  /** A commit that is confirmed after the end of a synchronous request has no output to restore. */
  private volatile boolean hasRequestEnded;

  private final Map<DecisionListeners, OutputSize> sizeBeforeInnerTransaction = new HashMap<>();

  /** They follow {@link #body}. Null unless the output waits for a decision. */
  private @Nullable List<Output> deferredOutputs;

  /** Ends an asynchronous request, given whether the transaction has committed. */
  private @Nullable Consumer<Boolean> deferredEnd;

  /** Whether the last transaction that deferred the output is known to have rolled back. */
  private volatile boolean wasOutputRolledBack;

  /** Whether the request has timed out, while its work may still commit. */
  private volatile boolean hasUnknownOutcome;

  private record OutputSize(long byteCount, int outputCount) {}

  private interface Output {
    void sendOutput() throws IOException;
  }

  InitiatorResponse(HttpServletResponse response) {
    this(new RevertibleHeaders(response));
  }

  private InitiatorResponse(RevertibleHeaders headers) {
    super(headers);
    this.headers = headers;
  }

  /**
   * After a forward, Tomcat unwraps the response and sends it. Inside a transaction it must close
   * this response instead, which is deferred. An include must still see all wrappers.
   */
  @Override
  public ServletResponse getResponse() {
    HttpServletResponse response = (HttpServletResponse) super.getResponse();
    return isAwaitingDecision() && isCalledByForward()
        ? ParticipantResponse.hideFromTomcat(response)
        : response;
  }

  @Override
  public ServletOutputStream getOutputStream() throws IOException {
    return new BodyStream(super.getOutputStream());
  }

  @Override
  public PrintWriter getWriter() throws IOException {
    if (isAwaitingDecision() && isCalledByForward()) {
      return new PrintWriter(new ClosingWriter());
    }
    PrintWriter target = super.getWriter();
    return new PrintWriter(new BodyWriter(target)) {
      @Override
      public boolean checkError() {
        // The container's checkError flushes.
        return super.checkError() || (isCommitted() && target.checkError());
      }
    };
  }

  private boolean isAwaitingDecision() {
    lock.lock();
    try {
      return deferredOutputs != null || !DecisionListeners.listUndecided().isEmpty();
    } finally {
      lock.unlock();
    }
  }

  /** Returns whether the nearest caller that is no response is Tomcat's forward. */
  private static boolean isCalledByForward() {
    return StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
        .walk(
            frames ->
                frames
                    .dropWhile(
                        frame -> ServletResponse.class.isAssignableFrom(frame.getDeclaringClass()))
                    .findFirst())
        .filter(
            frame ->
                frame.getClassName().equals("org.apache.catalina.core.ApplicationDispatcher")
                    && FORWARD_METHOD_NAMES.contains(frame.getMethodName()))
        .isPresent();
  }

  /** Replaces a later status 503, which would tell the client that nothing can commit. */
  void recordUnknownOutcome() {
    hasUnknownOutcome = true;
  }

  @Override
  public void setStatus(int status) {
    super.setStatus(convertStatus(status));
  }

  @Override
  public void sendError(int status) throws IOException {
    super.sendError(convertStatus(status));
  }

  @Override
  public void sendError(int status, String message) throws IOException {
    super.sendError(convertStatus(status), message);
  }

  private int convertStatus(int status) {
    if (!hasUnknownOutcome || status != SC_SERVICE_UNAVAILABLE) {
      return status;
    }
    UnknownOutcomes.setStatus(this);
    return SC_GATEWAY_TIMEOUT;
  }

  /**
   * Follows the end of a synchronous request. A transaction of {@code QuorateClient.begin} can
   * outlive it, and the container reuses the response.
   */
  void endRequest(boolean isSuccess) {
    lock.lock();
    try {
      hasRequestEnded = true;
      headers.endRequest(isSuccess);
      if (deferredOutputs != null) {
        sendOrDiscardOutput(isSuccess);
      }
    } finally {
      lock.unlock();
    }
  }

  /** Follows the first dispatch of the request, on its thread. */
  void endDispatch() {
    hasDispatchEnded = true;
    discardRetainedBody();
  }

  @Override
  public void flushBuffer() throws IOException {
    sendOrDefer(super::flushBuffer);
  }

  @Override
  public void resetBuffer() {
    discardOutput();
    super.resetBuffer();
  }

  @Override
  public void reset() {
    discardOutput();
    super.reset();
  }

  @Override
  public void sendRedirect(String location) throws IOException {
    sendOrDefer(() -> super.sendRedirect(location));
  }

  public void sendRedirect(String location, int status) throws IOException {
    sendRedirect(location, status, true);
  }

  public void sendRedirect(String location, boolean clearsBuffer) throws IOException {
    sendRedirect(location, SC_FOUND, clearsBuffer);
  }

  public void sendRedirect(String location, int status, boolean clearsBuffer) throws IOException {
    sendOrDefer(
        () -> {
          if (clearsBuffer) {
            super.resetBuffer();
          }
          setStatus(status);
          setHeader("Location", location);
          super.flushBuffer();
        });
  }

  /**
   * Runs {@code end} now or after the commit. A rollback completes with the status 500, and an
   * unknown outcome with 504.
   */
  void endAfterDecision(AsyncContext context, Runnable end) {
    List<DecisionListeners> initiators = DecisionListeners.listUndecided();
    Consumer<Boolean> decisionListener =
        isTransactionCommitted -> {
          if (isTransactionCommitted) {
            end.run();
          } else {
            super.resetBuffer();
            if (wasOutputRolledBack
                || initiators.stream().anyMatch(DecisionListeners::isRolledBack)) {
              setStatus(SC_INTERNAL_SERVER_ERROR);
            } else {
              UnknownOutcomes.setStatus(this);
            }
            context.complete();
          }
        };
    CompletableFuture<Boolean> validity = DecisionListeners.combineDecisions(initiators);
    lock.lock();
    try {
      if (findDeferredOutputs() != null) {
        deferredEnd =
            isOutermostCommitted -> {
              var unused =
                  validity.thenAccept(
                      isValid -> decisionListener.accept(isOutermostCommitted && isValid));
            };
        return;
      }
    } finally {
      lock.unlock();
    }
    if (isCommitted() || validity.getNow(false)) {
      end.run();
    } else {
      var unused = validity.thenAccept(decisionListener);
    }
  }

  private void sendOrDefer(Output output) throws IOException {
    lock.lock();
    try {
      List<Output> outputs = findDeferredOutputs();
      if (outputs != null) {
        outputs.add(output);
        return;
      }
    } finally {
      lock.unlock();
    }
    output.sendOutput();
  }

  /** A stream that has already started, as for server-sent events, is not deferred. */
  private @Nullable List<Output> findDeferredOutputs() {
    if (deferredOutputs == null && isCommitted()) {
      return null;
    }
    List<DecisionListeners> initiators = DecisionListeners.listUndecided();
    for (int index = 0; index < initiators.size() - 1; index++) {
      DecisionListeners inner = initiators.get(index);
      OutputSize size =
          new OutputSize(body.getByteCount(), deferredOutputs == null ? 0 : deferredOutputs.size());
      if (sizeBeforeInnerTransaction.putIfAbsent(inner, size) == null) {
        inner.addListener(isCommitted -> handleInnerDecision(inner, isCommitted));
      }
    }
    if (deferredOutputs == null && !initiators.isEmpty()) {
      deferredOutputs = new ArrayList<>();
      DecisionListeners outermost = initiators.get(initiators.size() - 1);
      outermost.addListener(isCommitted -> handleDecision(outermost, isCommitted));
    }
    return deferredOutputs;
  }

  /** The outer transaction can replace the output of an inner one that has not committed. */
  private void handleInnerDecision(DecisionListeners inner, boolean isTransactionCommitted) {
    lock.lock();
    try {
      OutputSize size = sizeBeforeInnerTransaction.remove(inner);
      if (!isTransactionCommitted && size != null && deferredOutputs != null) {
        inner.addOutputRestorer(() -> hasRequestEnded);
        setContentLengthLong(-1);
        deferredOutputs
            .subList(Math.min(size.outputCount(), deferredOutputs.size()), deferredOutputs.size())
            .clear();
        body.truncateBytes(size.byteCount());
      }
    } catch (IOException failure) {
      LOGGER.warn("Truncating the temporary file of a response failed", failure);
      discardOutput();
      setStatus(SC_INTERNAL_SERVER_ERROR);
    } finally {
      lock.unlock();
    }
  }

  private void handleDecision(DecisionListeners outermost, boolean isTransactionCommitted) {
    wasOutputRolledBack = outermost.isRolledBack();
    if (!isTransactionCommitted && !outermost.isRolledBack()) {
      outermost.addOutputRestorer(retainOutput());
    }
    sendOrDiscardOutput(isTransactionCommitted);
  }

  /** Returns the restorer of the deferred output. Another thread could outlive the response. */
  private BooleanSupplier retainOutput() {
    lock.lock();
    try {
      if (deferredOutputs == null || deferredEnd != null) {
        return () -> true; // The response ends without a retry's result.
      } else if (!isInFirstDispatch()) {
        return () -> hasRequestEnded;
      }
      discardRetainedBody();
      DeferredBody retained = body;
      List<Output> outputs = List.copyOf(deferredOutputs);
      retainedBody = retained;
      body = new DeferredBody();
      return () -> {
        if (!isInFirstDispatch() || !retained.equals(retainedBody) || isCommitted()) {
          return hasRequestEnded;
        }
        try {
          sendOutput(retained, outputs);
        } catch (IOException disconnection) {
          LOGGER.debug("Sending the response of a committed transaction failed", disconnection);
        }
        discardRetainedBody();
        return true;
      };
    } finally {
      lock.unlock();
    }
  }

  private boolean isInFirstDispatch() {
    return Thread.currentThread().equals(requestThread) && !hasDispatchEnded;
  }

  private void discardRetainedBody() {
    DeferredBody retained = retainedBody;
    retainedBody = null;
    try {
      if (retained != null) {
        retained.discardBytes();
      }
    } catch (IOException failure) {
      LOGGER.warn("Deleting the temporary file of a response failed", failure);
    }
  }

  private void sendOutput(DeferredBody bytes, List<Output> outputs) throws IOException {
    if (bytes.getByteCount() > 0) {
      bytes.writeTo(super.getOutputStream());
    }
    for (Output output : outputs) {
      output.sendOutput();
    }
  }

  private void sendOrDiscardOutput(boolean isTransactionCommitted) {
    Consumer<Boolean> end;
    lock.lock();
    try {
      if (deferredOutputs == null) {
        LOGGER.debug("A request has ended before the decision of its transaction");
      } else if (!isTransactionCommitted) {
        setContentLengthLong(-1);
      } else {
        sendOutput(body, deferredOutputs);
      }
    } catch (IOException disconnection) {
      LOGGER.debug("Sending the response of a committed transaction failed", disconnection);
    } finally {
      discardOutput();
      deferredOutputs = null;
      end = deferredEnd;
      deferredEnd = null;
      lock.unlock();
    }
    if (end != null) {
      end.accept(isTransactionCommitted);
    }
  }

  private void discardOutput() {
    lock.lock();
    try {
      if (deferredOutputs != null) {
        deferredOutputs.clear();
      }
      sizeBeforeInnerTransaction.replaceAll((inner, size) -> new OutputSize(0, 0));
      body.discardBytes();
    } catch (IOException failure) {
      LOGGER.warn("Deleting the temporary file of a response failed", failure);
    } finally {
      lock.unlock();
    }
  }

  /**
   * Ends the response after a forward. It takes the container's writer only at the commit, so that
   * the handler of a rollback can still use the output stream.
   */
  private final class ClosingWriter extends Writer {
    @Override
    public void write(char[] characters, int offset, int length) {
      throw new UnsupportedOperationException("A forward only closes the response");
    }

    @Override
    public void flush() {}

    @Override
    public void close() throws IOException {
      sendOrDefer(
          () -> {
            try {
              InitiatorResponse.super.getWriter().close();
            } catch (IllegalStateException streamInUse) {
              InitiatorResponse.super.getOutputStream().close();
            }
          });
    }
  }

  private final class BodyWriter extends Writer {
    private final Writer target;

    BodyWriter(Writer target) {
      this.target = target;
    }

    @Override
    public void write(char[] characters, int offset, int length) throws IOException {
      String text = new String(characters, offset, length);
      sendOrDefer(() -> target.write(text));
    }

    @Override
    public void flush() throws IOException {
      sendOrDefer(target::flush);
    }

    @Override
    public void close() throws IOException {
      sendOrDefer(target::close);
    }
  }

  private final class BodyStream extends ServletOutputStream {
    private final ServletOutputStream target;

    BodyStream(ServletOutputStream target) {
      this.target = target;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      lock.lock();
      try {
        if (findDeferredOutputs() != null) {
          body.appendBytes(bytes, offset, length);
          return;
        }
      } finally {
        lock.unlock();
      }
      target.write(bytes, offset, length);
    }

    @Override
    public void flush() throws IOException {
      sendOrDefer(target::flush);
    }

    @Override
    public void close() throws IOException {
      sendOrDefer(target::close);
    }

    @Override
    public boolean isReady() {
      return target.isReady();
    }

    @Override
    public void setWriteListener(WriteListener listener) {
      target.setWriteListener(listener);
    }
  }
}
