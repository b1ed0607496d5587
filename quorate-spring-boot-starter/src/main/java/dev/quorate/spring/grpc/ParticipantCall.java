package dev.quorate.spring.grpc;

import dev.quorate.client.ErrorCode;
import dev.quorate.client.QuorateException;
import dev.quorate.client.internal.participant.PendingWork;
import dev.quorate.spring.internal.context.TransactionScope;
import dev.quorate.spring.internal.remote.IncomingCall;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.net.HttpURLConnection;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A call in its caller's transaction. The status permits the caller to commit, so it follows the
 * handler's return and all work that the handler started.
 */
final class ParticipantCall<RequestT, ResponseT> extends DeferredStatusCall<RequestT, ResponseT> {
  private final IncomingCall incoming;
  private final AtomicLong messageCount = new AtomicLong();

  ParticipantCall(ServerCall<RequestT, ResponseT> delegate, IncomingCall incoming) {
    super(delegate);
    this.incoming = incoming;
  }

  @Override
  public void sendMessage(ResponseT message) {
    // The caller gets a single message together with the status.
    if (!getMethodDescriptor().getType().serverSendsOneMessage()) {
      incoming.prepareResponse(HttpURLConnection.HTTP_OK);
    }
    if (incoming.findHeaderRefusal() == null) {
      delegate().sendMessage(message);
    }
  }

  @Override
  public void close(Status status, Metadata trailers) {
    GrpcProtocol.describeFailure(status).ifPresent(incoming::markRollbackOnly);
    deferStatus(status, trailers);
    if (!isInCallback()) {
      incoming.runAfterPendingWork(Context.current().wrap(this::sendDeferredStatus));
    }
  }

  @Override
  void deliverMessage(Runnable callback) {
    runCallback(
        () -> {
          messageCount.incrementAndGet();
          callback.run();
        });
  }

  /** After the status, the handler gets no callback: its writes would race the commit. */
  @Override
  void invokeHandler(Runnable callback) {
    // In this order, a status from another thread either is seen or waits for the work.
    PendingWork work = incoming.beginWork();
    if (hasStatus()) {
      work.endWork();
      return;
    }
    try (TransactionScope ignored = incoming.joinTransaction(false)) {
      super.invokeHandler(callback);
    } catch (Throwable failure) {
      incoming.recordException(failure);
      incoming.prepareResponse(
          convertHandlerStatus(
              Status.fromThrowable(failure), HttpURLConnection.HTTP_INTERNAL_ERROR));
      Metadata trailers = new Metadata();
      if (tryAddUnknownOutcomes(trailers)) {
        // The status for a thrown exception has no trailers. UNAVAILABLE would permit a retry.
        delegate().close(Status.UNKNOWN.withCause(failure), trailers);
      } else if (incoming.hasAbortFailed() || incoming.findHeaderRefusal() != null) {
        // An exception handler would choose the status, and omit the rollback-only trailer.
        delegate().close(replaceIfRefused(Status.UNAVAILABLE.withCause(failure)), trailers);
      }
      throw failure;
    } finally {
      work.endWork();
    }
  }

  @Override
  Status prepareStatus(Status status, Metadata trailers) {
    if (hasStatusFromCallback()) {
      incoming.recordReturn();
    }
    incoming.waitForPendingWork();
    if (incoming.prepareResponse(
        convertHandlerStatus(status, GrpcProtocol.convertToHttpStatus(status)))) {
      trailers.put(GrpcProtocol.ROLLBACK_ONLY_KEY, "true");
    }
    String receipt = incoming.createReceipt();
    if (receipt != null) {
      trailers.put(GrpcProtocol.RECEIPT_KEY, receipt);
      trailers.put(GrpcProtocol.MESSAGE_COUNT_KEY, messageCount.toString());
    }
    var unused = tryAddUnknownOutcomes(trailers);
    return replaceIfRefused(status);
  }

  /** Returns false if no inner transaction of the handler has an unknown outcome. */
  private boolean tryAddUnknownOutcomes(Metadata trailers) {
    String ids = incoming.formatUnknownOutcomes();
    if (ids != null) {
      trailers.put(GrpcProtocol.UNKNOWN_OUTCOMES_KEY, ids);
    }
    return ids != null;
  }

  private Status replaceIfRefused(Status status) {
    QuorateException refusal = incoming.findHeaderRefusal();
    if (refusal == null) {
      return status;
    }
    return (refusal.getCode() == ErrorCode.PERMISSION_DENIED
            ? Status.PERMISSION_DENIED
            : Status.UNAVAILABLE)
        .withDescription(GrpcProtocol.TRANSACTION_KEY.name() + ": " + refusal.getMessage());
  }

  /** A handler may authenticate its caller by itself. */
  private static int convertHandlerStatus(Status status, int defaultHttpStatus) {
    return status.getCode() == Status.Code.UNAUTHENTICATED
        ? HttpURLConnection.HTTP_UNAUTHORIZED
        : defaultHttpStatus;
  }
}
