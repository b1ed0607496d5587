package dev.quorate.server;

import dev.quorate.coordinator.warmup.LeaderWarmUp;
import dev.quorate.raft.ReplicaStatus;
import dev.quorate.raft.Role;
import dev.quorate.server.core.LoopCore;
import dev.quorate.server.core.LoopDispatcher;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link LeaderWarmUp} on a node that has joined a working cluster, while it still only
 * follows. During an outage, or beside real requests, the warm-up would only take their processors.
 */
public final class WarmUpThread {
  private static final Logger LOGGER = LoggerFactory.getLogger(WarmUpThread.class);

  /** The warm-up and the compiler each take a processor for about two seconds. */
  private static final int MIN_PROCESSOR_COUNT = 3;

  private static final long CHECK_INTERVAL_MS = 500;

  /** After a start of all nodes, each has its groups within this many checks of the elections. */
  private static final int REQUIRED_CHECK_COUNT = 4;

  private WarmUpThread() {}

  /** Starts a daemon thread, unless the JVM has too few processors. Call it once per JVM. */
  public static void startThread(LoopDispatcher loops) {
    if (Runtime.getRuntime().availableProcessors() >= MIN_PROCESSOR_COUNT) {
      Thread.ofPlatform().name("quorate-warm-up").daemon().start(() -> runWarmUp(loops));
    }
  }

  private static void runWarmUp(LoopDispatcher loops) {
    try {
      if (waitUntilFollowing(loops)) {
        LeaderWarmUp.runTransactions();
        LOGGER.info("The warm-up of a leader's code has ended");
      }
    } catch (IOException | ExecutionException | RuntimeException e) {
      LOGGER.warn("The warm-up failed, which only slows this node's first seconds as a leader", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns false if the node leads a group before it has followed all of its own long enough. */
  private static boolean waitUntilFollowing(LoopDispatcher loops)
      throws ExecutionException, InterruptedException {
    int checkCount = 0;
    while (checkCount < REQUIRED_CHECK_COUNT) {
      Thread.sleep(CHECK_INTERVAL_MS);
      List<ReplicaStatus> statuses =
          loops.callOnEveryLoop(LoopCore::listReplicaStatuses).get().stream()
              .flatMap(List::stream)
              .toList();
      if (statuses.stream().anyMatch(status -> status.role() == Role.LEADER)) {
        return false;
      }
      boolean isFollowing = statuses.stream().allMatch(status -> status.leaderNodeId() != 0);
      checkCount = isFollowing ? checkCount + 1 : 0;
    }
    return true;
  }
}
