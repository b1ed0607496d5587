package dev.quorate.spring.internal.remote;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.internal.context.PendingWork;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** One call to a participant. It decides which results prevent the commit. */
public final class RemoteCall implements AutoCloseable {
  private static final int MIN_SERVER_ERROR_STATUS = 500;

  private final TransactionContext context;
  private final PendingWork work;

  public RemoteCall(TransactionContext context) {
    this.context = context;
    work = PendingWork.beginWork(context);
  }

  static boolean isServerError(int httpStatus) {
    return httpStatus >= MIN_SERVER_ERROR_STATUS;
  }

  public String getHeaderValue() {
    return context.getHeaderValue();
  }

  public void recordResponse(int httpStatus, boolean hasRollbackOnlyHeader) {
    if (hasRollbackOnlyHeader || isServerError(httpStatus)) {
      context.markRollbackOnly(
          isServerError(httpStatus)
              ? "a call to a participant failed with HTTP status " + httpStatus
              : "a participant reported a failure");
    }
    work.endWork();
  }

  /** Returns the future of {@code sender}, but completed after {@code recorder} has run. */
  public <T> CompletableFuture<T> sendAsync(
      Supplier<CompletableFuture<T>> sender, BiConsumer<RemoteCall, T> recorder) {
    CompletableFuture<T> response;
    try {
      response = sender.get();
    } catch (RuntimeException failure) {
      close();
      throw failure;
    }
    CompletableFuture<T> result =
        response.whenComplete(
            (value, failure) -> {
              if (value != null) {
                recorder.accept(this, value);
              }
              close();
            });
    // The caller can fail the result itself, through cancel or orTimeout.
    var unused = result.whenComplete((value, failure) -> close());
    return result;
  }

  /**
   * Ends the call. Without a response it is a failure: the callee may never have run, and then
   * nobody else would prevent the commit.
   */
  @Override
  public void close() {
    if (!work.isEnded()) {
      context.markRollbackOnly("a call to a participant got no response");
      work.endWork();
    }
  }
}
