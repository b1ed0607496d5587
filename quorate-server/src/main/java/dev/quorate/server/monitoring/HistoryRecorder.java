package dev.quorate.server.monitoring;

import static java.util.Comparator.comparingInt;

import dev.quorate.server.admin.AdminClient;
import dev.quorate.server.admin.AdminRequest;
import dev.quorate.server.admin.ClusterHistory;
import dev.quorate.server.admin.ClusterStatus;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Samples the whole cluster for the console. Every node does so, and starts from the history of
 * another, so that no part of the last hour is lost with a node. See
 * journal/decisions/operations/console-history.md.
 */
public final class HistoryRecorder implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(HistoryRecorder.class);
  private static final long MIN_INTERVAL_MS = 5_000;
  private static final long COPY_RETRY_DELAY_MS = 500;

  /** Limits the status requests that a node sends, and answers, in a large cluster. */
  private static final long INTERVAL_PER_NODE_MS = 1_000;

  private final RunningNode node;
  private final Thread sampler;
  private volatile ClusterHistory history = ClusterHistory.EMPTY;
  private @Nullable HistoryBuilder builder;
  private int nodeCount;

  public HistoryRecorder(RunningNode node) {
    this.node = node;
    sampler = Thread.ofVirtual().name("quorate-history").start(this::sampleRepeatedly);
  }

  public ClusterHistory getHistory() {
    return history;
  }

  @Override
  public void close() {
    sampler.interrupt();
  }

  private void sampleRepeatedly() {
    try {
      // A rolling restart can stop every other node before the first sample.
      long delayMs = MIN_INTERVAL_MS;
      do {
        Thread.sleep(COPY_RETRY_DELAY_MS);
        delayMs -= COPY_RETRY_DELAY_MS;
      } while (delayMs > 0 && !tryCopyHistory());
      while (true) {
        Thread.sleep(delayMs);
        try {
          recordSample();
        } catch (IOException e) {
          LOGGER.debug("The console's history lacks a sample", e);
        } catch (RuntimeException e) {
          LOGGER.warn("The console's history lacks a sample", e);
        }
        delayMs = Math.max(MIN_INTERVAL_MS, nodeCount * INTERVAL_PER_NODE_MS);
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns whether a peer has answered, or the cluster has none. */
  private boolean tryCopyHistory() {
    try {
      AdminClient client = node.createAdminClient();
      ClusterStatus status = client.getClusterStatus();
      return copyLongestHistory(client, status) >= Math.min(2, status.nodes().size());
    } catch (IOException e) {
      LOGGER.debug("The console's history was not copied", e);
      return false;
    }
  }

  /** Returns the number of nodes that have answered, which can include this one. */
  private int copyLongestHistory(AdminClient client, ClusterStatus status) throws IOException {
    List<ClusterHistory> histories =
        client.callReachableNodes(status, new AdminRequest.GetHistory(), ClusterHistory.class);
    history =
        Stream.concat(histories.stream(), Stream.of(history))
            .max(comparingInt(other -> other.samples().size()))
            .orElseThrow();
    return histories.size();
  }

  private void recordSample() throws IOException {
    AdminClient client = node.createAdminClient();
    // The reachable nodes answer at once, however long the others delay the result.
    long timeMs = System.currentTimeMillis();
    ClusterStatus status = client.getClusterStatus();
    nodeCount = status.nodes().size();
    if (builder == null) {
      copyLongestHistory(client, status);
      builder = new HistoryBuilder(history);
    }
    history = builder.addStatus(status, timeMs);
  }
}
