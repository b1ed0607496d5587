package dev.quorate.spring.grpc;

import dev.quorate.client.TransactionContext;
import dev.quorate.client.internal.participant.BlockerProbe;
import dev.quorate.client.internal.participant.PendingWork;
import dev.quorate.spring.internal.context.InnerOutcomes;
import dev.quorate.spring.internal.context.TransactionScope;
import dev.quorate.spring.internal.remote.ParticipantHosts;
import dev.quorate.spring.internal.remote.RemoteCall;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Propagates the calling thread's global transaction through a gRPC channel. */
public final class TransactionClientInterceptor implements ClientInterceptor {
  /** A stub and its channel can both have an interceptor. */
  private static final CallOptions.Key<Boolean> IS_INTERCEPTED =
      CallOptions.Key.createWithDefault(TransactionClientInterceptor.class.getName(), false);

  private final ParticipantHosts hosts;

  /** Creates an interceptor that sends the transaction to {@code quorate.participant-hosts}. */
  public TransactionClientInterceptor() {
    this(ParticipantHosts.OF_CONTEXT);
  }

  TransactionClientInterceptor(ParticipantHosts hosts) {
    this.hosts = hosts;
  }

  @Override
  public <RequestT, ResponseT> ClientCall<RequestT, ResponseT> interceptCall(
      MethodDescriptor<RequestT, ResponseT> method, CallOptions options, Channel next) {
    TransactionContext context = TransactionContext.getCurrent();
    if (context == null) {
      hosts.checkCallWithoutTransaction(next.authority());
      return removeForwardedHeader(next.newCall(method, options), next.authority());
    }
    if (options.getOption(IS_INTERCEPTED)) {
      return next.newCall(method, options);
    } else if (!hosts.isParticipant(context, next.authority())) {
      return removeForwardedHeader(next.newCall(method, options), next.authority());
    }
    return new SimpleForwardingClientCall<>(
        next.newCall(method, options.withOption(IS_INTERCEPTED, true))) {
      private final MessageCounts messageCounts = new MessageCounts(context);

      @Override
      public void sendMessage(RequestT message) {
        if (!method.getType().clientSendsOneMessage()) {
          messageCounts.recordSentMessage();
        }
        super.sendMessage(message);
      }

      @Override
      public void start(Listener<ResponseT> listener, Metadata headers) {
        RemoteCall call = new RemoteCall(context);
        headers.discardAll(GrpcProtocol.TRANSACTION_KEY);
        headers.put(GrpcProtocol.TRANSACTION_KEY, call.getHeaderValue());
        CompletableFuture<Boolean> response = new CompletableFuture<>();
        BlockerProbe probe = null;
        if (isFutureStub(options, listener)) {
          probe = BlockerProbe.startProbe(context);
          call.setFuture(response);
        }
        super.start(
            new ResponseListener<>(
                listener,
                context,
                call,
                response,
                probe,
                messageCounts,
                method.getType().serverSendsOneMessage()),
            headers);
      }
    };
  }

  /**
   * A generated stub sets an option, whose accessor is internal and throws if it is absent. A
   * direct use of {@code ClientCalls} shows only in its {@code listener}.
   */
  private static boolean isFutureStub(CallOptions options, ClientCall.Listener<?> listener) {
    return listener.getClass().getName().endsWith("ClientCalls$UnaryStreamToFuture")
        || options.toString().contains("internal-stub-type, FUTURE");
  }

  private <RequestT, ResponseT> ClientCall<RequestT, ResponseT> removeForwardedHeader(
      ClientCall<RequestT, ResponseT> call, String authority) {
    return new SimpleForwardingClientCall<>(call) {
      @Override
      public void start(Listener<ResponseT> listener, Metadata headers) {
        if (headers.containsKey(GrpcProtocol.TRANSACTION_KEY) && !hosts.acceptsHeader(authority)) {
          headers.discardAll(GrpcProtocol.TRANSACTION_KEY);
        }
        super.start(listener, headers);
      }
    };
  }

  /** Rolls back if a participant has closed a request stream without handling all its messages. */
  private static final class MessageCounts {
    private final TransactionContext context;
    private long sentCount;
    private @Nullable String handledCount;

    MessageCounts(TransactionContext context) {
      this.context = context;
    }

    synchronized void recordSentMessage() {
      sentCount++;
      verifyCounts();
    }

    synchronized void recordTrailers(Metadata trailers) {
      handledCount = trailers.get(GrpcProtocol.MESSAGE_COUNT_KEY);
      verifyCounts();
    }

    private void verifyCounts() {
      if (sentCount > 0 && handledCount != null && !handledCount.equals(Long.toString(sentCount))) {
        context.markRollbackOnly("a participant closed a gRPC stream before its last message");
      }
    }
  }

  /**
   * Delivers a single response together with its status, which carries the participant's failure.
   * The callbacks run in the transaction, so that a call that they make belongs to it.
   */
  private static final class ResponseListener<T> extends SimpleForwardingClientCallListener<T> {
    private final TransactionContext context;
    private final RemoteCall call;

    /** It stands for the future of a future stub, which completes just after it. */
    private final CompletableFuture<Boolean> response;

    private final @Nullable BlockerProbe probe;
    private final MessageCounts messageCounts;
    private final boolean isSingleResponse;
    private final List<T> undeliveredMessages = new ArrayList<>(1);

    ResponseListener(
        ClientCall.Listener<T> delegate,
        TransactionContext context,
        RemoteCall call,
        CompletableFuture<Boolean> response,
        @Nullable BlockerProbe probe,
        MessageCounts messageCounts,
        boolean isSingleResponse) {
      super(delegate);
      this.context = context;
      this.call = call;
      this.response = response;
      this.probe = probe;
      this.messageCounts = messageCounts;
      this.isSingleResponse = isSingleResponse;
    }

    @Override
    public void onMessage(T message) {
      if (isSingleResponse) {
        undeliveredMessages.add(message);
      } else {
        try (TransactionScope ignored = TransactionScope.bindContext(context)) {
          super.onMessage(message);
        }
      }
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      GrpcProtocol.describeFailure(status)
          .ifPresent(
              reason -> context.markRollbackOnly("a call to a participant failed with " + reason));
      messageCounts.recordTrailers(trailers);
      InnerOutcomes.recordHeader(context, trailers.get(GrpcProtocol.UNKNOWN_OUTCOMES_KEY));
      PendingWork callbacks = PendingWork.beginWork(context);
      call.recordResponse(
          GrpcProtocol.convertToHttpStatus(status),
          trailers.containsKey(GrpcProtocol.ROLLBACK_ONLY_KEY),
          trailers.get(GrpcProtocol.RECEIPT_KEY));
      response.complete(true);
      try (TransactionScope ignored = TransactionScope.bindContext(context)) {
        if (probe == null) {
          super.onClose(deliverMessages(status), trailers);
        } else {
          probe.completeFuture(
              () -> super.onClose(deliverMessages(status), trailers), call.getWork());
        }
      } catch (RuntimeException | Error failure) {
        context.markRollbackOnly(failure.getClass().getName());
        throw failure;
      } finally {
        callbacks.endWork();
      }
    }

    /** Returns the final status: gRPC cancels a call whose listener throws. */
    private Status deliverMessages(Status status) {
      try {
        undeliveredMessages.forEach(super::onMessage);
        return status;
      } catch (RuntimeException failure) {
        context.markRollbackOnly(failure.getClass().getName());
        return Status.CANCELLED.withCause(failure);
      }
    }
  }
}
