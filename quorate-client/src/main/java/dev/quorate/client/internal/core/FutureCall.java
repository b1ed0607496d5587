package dev.quorate.client.internal.core;

import dev.quorate.client.QuorateException;
import dev.quorate.protocol.wire.Reply;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A call whose result is a future. */
abstract class FutureCall<T extends @Nullable Object> extends Call {
  private final CompletableFuture<T> result = new CompletableFuture<>();

  FutureCall(int groupId, long timeoutNanos) {
    super(groupId, timeoutNanos);
  }

  /** Returns the result that {@code reply} stands for, or throws {@link QuorateException}. */
  abstract T convertReply(Reply reply);

  final CompletableFuture<T> getResult() {
    return result;
  }

  /** Hands the call to the event loop and returns its result. */
  final CompletableFuture<T> submitTo(Dispatcher dispatcher) {
    dispatcher.submit(this);
    return result;
  }

  @Override
  final boolean isAwaited() {
    return true;
  }

  @Override
  void handleReply(Reply reply) {
    T value;
    try {
      value = convertReply(reply);
    } catch (QuorateException refusal) {
      handleRefusal(refusal);
      return;
    }
    result.complete(value);
  }

  /** Handles an exception from {@link #convertReply}. */
  void handleRefusal(QuorateException refusal) {
    handleFailure(refusal);
  }

  @Override
  public void handleFailure(QuorateException failure) {
    result.completeExceptionally(failure);
  }
}
