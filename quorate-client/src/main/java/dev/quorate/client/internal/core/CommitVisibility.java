package dev.quorate.client.internal.core;

import dev.quorate.client.CommitNotVisibleException;
import dev.quorate.client.PhaseTwoHandler;
import dev.quorate.client.QuorateException;
import dev.quorate.protocol.ResourceName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Delays the report of a commit by an outcome query or a repeated business key until its prepared
 * writes are visible (P6). It covers this client's own resources, and all resources of the commits
 * that this client has requested. See journal/decisions/jdbc/prepared-lost-updates.md.
 */
final class CommitVisibility {
  private static final int MAX_COMMIT_COUNT = 10_000;

  /** A requested commit whose writes in {@code resources} are not known to be visible. */
  private record RequestedCommit(long signature, List<ResourceName> resources) {}

  private record ResourceHandler(ResourceName name, PhaseTwoHandler handler) {}

  /** By transaction id, the oldest first. Guarded by this. */
  private final Map<Long, RequestedCommit> commitsById = new LinkedHashMap<>();

  /** Used only on the event loop. */
  private final List<ResourceHandler> handlers = new ArrayList<>();

  void addHandler(ResourceName name, PhaseTwoHandler handler) {
    handlers.add(new ResourceHandler(name, handler));
  }

  void removeHandler(ResourceName name, PhaseTwoHandler handler) {
    handlers.remove(new ResourceHandler(name, handler));
  }

  /** Precedes the commit request of a transaction with prepared branches in {@code resources}. */
  synchronized void addCommit(long transactionId, long signature, List<ResourceName> resources) {
    commitsById.put(transactionId, new RequestedCommit(signature, resources));
    if (commitsById.size() > MAX_COMMIT_COUNT) {
      commitsById.remove(commitsById.keySet().iterator().next());
    }
  }

  /** Follows a rollback, or the phase two of all its resources. */
  synchronized void removeCommit(long transactionId) {
    commitsById.remove(transactionId);
  }

  private synchronized @Nullable RequestedCommit findCommit(long transactionId) {
    return commitsById.get(transactionId);
  }

  /**
   * Runs {@code onVisible} once the committed transaction is visible, or passes a {@link
   * CommitNotVisibleException} to {@code onFailure} after the request timeout. It is called on the
   * event loop, and calls back there unless the client has closed.
   */
  void awaitVisibility(
      Dispatcher dispatcher,
      long transactionId,
      Runnable onVisible,
      Consumer<QuorateException> onFailure) {
    List<ResourceName> resources = new ArrayList<>();
    CompletableFuture<Boolean> isVisible = CompletableFuture.completedFuture(true);
    RequestedCommit commit = findCommit(transactionId);
    if (commit != null) {
      resources.addAll(commit.resources());
      isVisible =
          AwaitPhaseTwoCall.awaitResources(
              dispatcher, transactionId, commit.signature(), commit.resources());
    } else {
      Duration timeout = Duration.ofNanos(dispatcher.getRequestTimeoutNanos());
      for (ResourceHandler each : handlers) {
        CompletableFuture<Boolean> result =
            each.handler().awaitVisibility(transactionId, timeout).toCompletableFuture();
        if (!result.exceptionally(failure -> false).getNow(false)) {
          resources.add(each.name());
          isVisible = isVisible.thenCombine(result, Boolean::logicalAnd);
        }
      }
    }
    if (resources.isEmpty()) {
      onVisible.run();
      return;
    }
    var unused =
        isVisible
            .exceptionally(failure -> false)
            .thenAccept(
                isApplied ->
                    dispatcher.submit(
                        new Task() {
                          @Override
                          public void start(Dispatcher ignored, long nowNanos) {
                            if (isApplied) {
                              removeCommit(transactionId);
                              onVisible.run();
                            } else {
                              onFailure.accept(
                                  new CommitNotVisibleException(transactionId, resources));
                            }
                          }

                          @Override
                          public void handleFailure(QuorateException failure) {
                            onFailure.accept(failure);
                          }
                        }));
  }
}
