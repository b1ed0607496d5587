package dev.quorate.spring.grpc;

import dev.quorate.client.QuorateClient;
import dev.quorate.spring.internal.remote.IncomingCall;
import dev.quorate.spring.internal.remote.ParticipantHosts;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;

/**
 * Runs a gRPC handler in its caller's global transaction. It must be the innermost interceptor, so
 * that a call that fails authentication never joins.
 */
public final class TransactionServerInterceptor implements ServerInterceptor {
  private final QuorateClient client;
  private final ParticipantHosts hosts;

  public TransactionServerInterceptor(QuorateClient client) {
    this(client, ParticipantHosts.OF_CONTEXT);
  }

  TransactionServerInterceptor(QuorateClient client, ParticipantHosts hosts) {
    this.client = client;
    this.hosts = hosts;
  }

  @Override
  public <RequestT, ResponseT> ServerCall.Listener<RequestT> interceptCall(
      ServerCall<RequestT, ResponseT> call,
      Metadata headers,
      ServerCallHandler<RequestT, ResponseT> next) {
    String header = headers.get(GrpcProtocol.TRANSACTION_KEY);
    if (header == null) {
      return startCall(new DeferredStatusCall<>(call), headers, next);
    }
    IncomingCall incoming;
    try {
      incoming = new IncomingCall(client, header);
    } catch (IllegalArgumentException invalidHeader) {
      call.close(
          Status.PERMISSION_DENIED.withDescription(
              GrpcProtocol.TRANSACTION_KEY.name() + ": " + invalidHeader.getMessage()),
          new Metadata());
      return new ServerCall.Listener<>() {};
    }
    hosts.attachToContext(incoming.getContext());
    return startCall(new ParticipantCall<>(call, incoming), headers, next);
  }

  private static <RequestT, ResponseT> ServerCall.Listener<RequestT> startCall(
      DeferredStatusCall<RequestT, ResponseT> call,
      Metadata headers,
      ServerCallHandler<RequestT, ResponseT> next) {
    HandlerListener<RequestT> listener = new HandlerListener<>(call);
    call.runCallback(() -> listener.delegate = next.startCall(call, headers));
    return listener;
  }

  /** Runs each callback through the call, because they may run on different threads. */
  private static final class HandlerListener<T> extends ServerCall.Listener<T> {
    private final DeferredStatusCall<T, ?> call;
    private ServerCall.Listener<T> delegate = new ServerCall.Listener<>() {};

    HandlerListener(DeferredStatusCall<T, ?> call) {
      this.call = call;
    }

    @Override
    public void onMessage(T message) {
      call.deliverMessage(() -> delegate.onMessage(message));
    }

    @Override
    public void onHalfClose() {
      call.runCallback(delegate::onHalfClose);
    }

    @Override
    public void onReady() {
      call.runCallback(delegate::onReady);
    }

    @Override
    public void onCancel() {
      delegate.onCancel();
    }

    @Override
    public void onComplete() {
      delegate.onComplete();
    }
  }
}
