package dev.quorate.spring.internal.observation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.quorate.client.ErrorCode;
import dev.quorate.client.QuorateException;
import dev.quorate.client.Resource;
import dev.quorate.client.internal.participant.FutureWaits;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.springframework.core.NestedExceptionUtils;

/** Asks the leaders that this service needs for a linearizable read, which needs a majority. */
final class ClusterProbe {
  /** Longer than a leader election. */
  private static final long TIMEOUT_SECONDS = 3;

  /** Below the default timeout of a Kubernetes probe, which is 1 s. */
  private static final long MAX_WAIT_MS = 500;

  private final ObservedClient client;
  private @Nullable CompletableFuture<Map<String, Boolean>> probe;
  private volatile Map<String, Boolean> lastResults = Map.of();

  ClusterProbe(ObservedClient client) {
    this.client = client;
  }

  /**
   * Returns whether the group of each resource answered, by resource name. A service without
   * resources asks the first group. While a probe is slow, the result is that of the previous one.
   */
  Map<String, Boolean> probeGroups() {
    Map<String, Boolean> results =
        FutureWaits.joinResult(
            obtainProbe().copy().completeOnTimeout(Map.of(), MAX_WAIT_MS, MILLISECONDS));
    return results.isEmpty() ? lastResults : results;
  }

  private synchronized CompletableFuture<Map<String, Boolean>> obtainProbe() {
    if (probe == null || probe.isDone()) {
      probe = startProbe();
    }
    return probe;
  }

  private CompletableFuture<Map<String, Boolean>> startProbe() {
    Map<String, CompletableFuture<Boolean>> replies = new TreeMap<>();
    for (Resource resource : client.getResources()) {
      replies.put(
          resource.getName().value(),
          convertReply(resource.checkAsync(List.of(), List.of(), Duration.ZERO)));
    }
    if (replies.isEmpty()) {
      replies.put("cluster", convertReply(client.getProxy().queryOutcomeAsync(1)));
    }
    return CompletableFuture.allOf(replies.values().toArray(CompletableFuture<?>[]::new))
        .thenApply(
            ignored -> {
              Map<String, Boolean> results = new TreeMap<>();
              replies.forEach((name, reply) -> results.put(name, reply.getNow(false)));
              lastResults = results;
              return results;
            });
  }

  private static CompletableFuture<Boolean> convertReply(CompletableFuture<?> reply) {
    return reply
        .handle((result, failure) -> failure == null || isOverload(failure))
        .completeOnTimeout(false, TIMEOUT_SECONDS, SECONDS);
  }

  /** Taking instances out of service would not relieve an overloaded cluster. */
  private static boolean isOverload(Throwable failure) {
    return NestedExceptionUtils.getMostSpecificCause(failure) instanceof QuorateException refusal
        && refusal.getCode() == ErrorCode.OVERLOADED;
  }
}
