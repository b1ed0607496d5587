package dev.quorate.client.internal.core;

import dev.quorate.client.ReadKey;
import dev.quorate.client.ReadSet;
import dev.quorate.client.ReadStatus;
import dev.quorate.client.WriterPause;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The implementation of {@link WriterPause}. */
final class WriterPauseHandle implements WriterPause {
  private final Dispatcher dispatcher;
  private final ResourceRoute route;
  private final long pauseId;
  private final CompletableFuture<Boolean> result;

  /** Sends the request. The transaction of {@code branch}, if any, is no writer for it. */
  WriterPauseHandle(
      Dispatcher dispatcher,
      ResourceRoute route,
      @Nullable BranchHandle branch,
      Collection<ReadKey> keys,
      int waitMs) {
    this.dispatcher = dispatcher;
    this.route = route;
    pauseId = dispatcher.getEnvironment().nextRandomLong() | 1;
    // A node of release 0.4 ignores the id, and reports a read at this position as stale.
    result = createCall(List.of(new ReadSet(Long.MAX_VALUE, keys)), waitMs).submit(branch);
  }

  @Override
  public CompletableFuture<Boolean> getResult() {
    return result;
  }

  @Override
  public void close() {
    var unused = createCall(List.of(), LockConversions.NO_WAIT).submit(null);
  }

  private CheckLocksCall<Boolean> createCall(List<ReadSet> reads, int waitMs) {
    return new CheckLocksCall<>(
            dispatcher,
            route,
            List.of(),
            reads,
            waitMs,
            (reply, hasConflict) -> reply.getReadStatus() == ReadStatus.VALID)
        .setPauseId(pauseId);
  }
}
