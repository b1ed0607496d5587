package dev.quorate.spring.grpc;

import dev.quorate.client.QuorateClient;
import dev.quorate.client.QuorateException;
import dev.quorate.spring.internal.context.TransactionScope;
import dev.quorate.spring.internal.remote.IncomingCall;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.net.HttpURLConnection;

/**
 * Runs a gRPC handler in its caller's global transaction. It must be the innermost interceptor, so
 * that a call that fails authentication never joins.
 */
public final class TransactionServerInterceptor implements ServerInterceptor {
  private final QuorateClient client;

  public TransactionServerInterceptor(QuorateClient client) {
    this.client = client;
  }

  @Override
  public <RequestT, ResponseT> ServerCall.Listener<RequestT> interceptCall(
      ServerCall<RequestT, ResponseT> call,
      Metadata headers,
      ServerCallHandler<RequestT, ResponseT> next) {
    String header = headers.get(GrpcProtocol.TRANSACTION_KEY);
    if (header == null) {
      return next.startCall(call, headers);
    }
    IncomingCall incoming;
    try {
      incoming = new IncomingCall(client, header);
    } catch (IllegalArgumentException | QuorateException invalidHeader) {
      call.close(
          Status.PERMISSION_DENIED.withDescription(
              GrpcProtocol.TRANSACTION_KEY.name() + ": " + invalidHeader.getMessage()),
          new Metadata());
      return new ServerCall.Listener<>() {};
    }
    ParticipantListener<RequestT> listener = new ParticipantListener<>(call, incoming);
    listener.runCallback(
        () -> listener.delegate = next.startCall(new ParticipantCall<>(call, incoming), headers));
    return listener;
  }

  /** Completes a participant's work before the caller gets the status. */
  private static final class ParticipantCall<RequestT, ResponseT>
      extends SimpleForwardingServerCall<RequestT, ResponseT> {
    private final IncomingCall incoming;

    ParticipantCall(ServerCall<RequestT, ResponseT> delegate, IncomingCall incoming) {
      super(delegate);
      this.incoming = incoming;
    }

    @Override
    public void sendMessage(ResponseT message) {
      incoming.prepareResponse(HttpURLConnection.HTTP_OK);
      super.sendMessage(message);
    }

    @Override
    public void close(Status status, Metadata trailers) {
      incoming.waitForPendingWork();
      if (incoming.prepareResponse(
          convertHandlerStatus(status, GrpcProtocol.convertToHttpStatus(status)))) {
        trailers.put(GrpcProtocol.ROLLBACK_ONLY_KEY, "true");
      }
      super.close(status, trailers);
    }
  }

  /** A handler may authenticate its caller by itself. */
  private static int convertHandlerStatus(Status status, int defaultHttpStatus) {
    return status.getCode() == Status.Code.UNAUTHENTICATED
        ? HttpURLConnection.HTTP_UNAUTHORIZED
        : defaultHttpStatus;
  }

  /** Binds the transaction for each callback, because they may run on different threads. */
  private static final class ParticipantListener<T> extends ServerCall.Listener<T> {
    private final ServerCall<T, ?> call;
    private final IncomingCall incoming;
    private ServerCall.Listener<T> delegate = new ServerCall.Listener<>() {};

    ParticipantListener(ServerCall<T, ?> call, IncomingCall incoming) {
      this.call = call;
      this.incoming = incoming;
    }

    @Override
    public void onMessage(T message) {
      runCallback(() -> delegate.onMessage(message));
    }

    @Override
    public void onHalfClose() {
      runCallback(delegate::onHalfClose);
    }

    @Override
    public void onReady() {
      runCallback(delegate::onReady);
    }

    @Override
    public void onCancel() {
      delegate.onCancel();
    }

    @Override
    public void onComplete() {
      delegate.onComplete();
    }

    private void runCallback(Runnable callback) {
      try (TransactionScope ignored = incoming.joinTransaction(false)) {
        callback.run();
      } catch (RuntimeException | Error failure) {
        incoming.markRollbackOnly();
        int httpStatus =
            convertHandlerStatus(
                Status.fromThrowable(failure), HttpURLConnection.HTTP_INTERNAL_ERROR);
        incoming.prepareResponse(httpStatus);
        if (incoming.hasAbortFailed()) {
          // An exception handler would choose the status, and omit the rollback-only trailer.
          call.close(Status.UNAVAILABLE.withCause(failure), new Metadata());
        }
        throw failure;
      }
    }
  }
}
