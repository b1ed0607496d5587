package dev.quorate.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.quorate.raft.ReplicaStatus;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.core.DataDirectory;
import dev.quorate.server.core.LoopCore;
import dev.quorate.server.core.LoopDispatcher;
import dev.quorate.server.transport.NodeRuntime;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A running coordinator node. After an I/O error of its storage or a violated invariant it stops by
 * itself, and the other replicas take over.
 */
public final class QuorateServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(QuorateServer.class);
  private static final long HANDOVER_TIMEOUT_MS = 3_000;

  private final NodeConfig config;
  private final ExecutorService background;
  private final NodeRuntime runtime;
  private final DataDirectory dataDirectory;
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private final CompletableFuture<Boolean> stopRequest = new CompletableFuture<>();
  private final CompletableFuture<Boolean> termination = new CompletableFuture<>();

  private QuorateServer(NodeConfig config, NodeEnvironment environment) throws IOException {
    this.config = config;
    background =
        Executors.newCachedThreadPool(
            Thread.ofPlatform()
                .name("quorate-" + config.nodeId() + "-background-", 0)
                .daemon()
                .uncaughtExceptionHandler((thread, cause) -> handleFailure(cause))
                .factory());
    AtomicReference<@Nullable DataDirectory> opened = new AtomicReference<>();
    NodeRuntime.StorageOpener opener =
        () -> {
          DataDirectory directory =
              DataDirectory.open(
                  config, environment.disk(), new SecureRandom(), background, this::handleFailure);
          opened.set(directory);
          return directory.getGroupCount();
        };
    try {
      runtime =
          new NodeRuntime(
              config, environment.channelCustomizer(), background, opener, this::handleFailure);
    } catch (IOException | RuntimeException e) {
      if (opened.get() instanceof DataDirectory directory) {
        directory.close();
      }
      background.shutdown();
      throw e;
    }
    dataDirectory = Objects.requireNonNull(opened.get());
  }

  /** Prepares the empty data directory of a founding node of a new cluster. */
  public static void formatFoundingNode(NodeConfig config, NodeEnvironment environment)
      throws IOException {
    DataDirectory.formatFoundingNode(config, environment.disk(), new SecureRandom());
  }

  /** Starts a node, and returns once it listens. The message of a failure is meant for users. */
  public static QuorateServer start(NodeConfig config, NodeEnvironment environment)
      throws IOException {
    QuorateServer server = new QuorateServer(config, environment);
    try {
      server.dataDirectory.getStorage().startWriterThread();
      server.runtime.openGroups(server.dataDirectory);
      server.awaitReplay();
      server.runtime.startListening(server.dataDirectory);
    } catch (IOException | RuntimeException e) {
      server.releaseResources();
      throw e;
    }
    // Stopping waits for the loops and the log writer, so it cannot run on the one that failed.
    var _ =
        server.stopRequest.thenRunAsync(server::releaseResources, task -> new Thread(task).start());
    LOGGER.info(
        "Node {} of cluster {} listens on {} with {} event loops",
        config.nodeId(),
        config.cluster().id(),
        config.getListenAddress(),
        server.runtime.getLayout().loopCount());
    return server;
  }

  /** Gives access to the node's groups, for monitoring. */
  public LoopDispatcher getLoops() {
    return runtime;
  }

  /** Blocks until the node has stopped, and throws if a failure stopped it. */
  public void awaitTermination() throws IOException, InterruptedException {
    try {
      termination.get();
    } catch (ExecutionException e) {
      throw new AssertionError("Termination always completes normally", e);
    }
    Throwable cause = failure.get();
    if (cause != null) {
      String reason = cause instanceof IOException ? cause.getMessage() : cause.toString();
      throw new IOException("Node " + config.nodeId() + " stopped: " + reason, cause);
    }
  }

  /** Hands over every leadership that another replica can take, and stops. */
  @Override
  public void close() {
    handOverLeadership();
    abort();
  }

  /** Stops without handing over leadership. To the other nodes it looks like a crash. */
  public void abort() {
    stopRequest.complete(true);
    termination.join();
  }

  /**
   * Waits until the replay has ended, or the node has failed. A node that listened earlier could
   * win an election and then not serve, for a time that grows with its state, and the clients'
   * handshakes would slow the replay. See journal/decisions/consensus/restart-time.md.
   */
  private void awaitReplay() {
    ReplayProgress progress = new ReplayProgress();
    while (!stopRequest.isDone()) {
      var statuses = runtime.callOnEveryLoop(LoopCore::listReplicaStatuses);
      CompletableFuture.anyOf(statuses, stopRequest).join();
      for (List<ReplicaStatus> loopStatuses : statuses.getNow(List.of())) {
        for (ReplicaStatus status : loopStatuses) {
          progress.recordGroup(
              status.groupId(), status.role(), status.commitIndex(), status.appliedIndex());
        }
      }
      if (progress.mustListen()) {
        return;
      }
      LockSupport.parkNanos(MILLISECONDS.toNanos(LoopCore.TICK_INTERVAL_MS));
    }
  }

  private void handOverLeadership() {
    long deadlineNanos = System.nanoTime() + MILLISECONDS.toNanos(HANDOVER_TIMEOUT_MS);
    try {
      boolean isLeading = true;
      while (isLeading && !stopRequest.isDone()) {
        long remainingNanos = deadlineNanos - System.nanoTime();
        if (remainingNanos <= 0) {
          throw new TimeoutException();
        }
        isLeading =
            runtime
                .callOnEveryLoop(LoopCore::handOverLeadership)
                .get(remainingNanos, NANOSECONDS)
                .contains(true);
        Thread.sleep(LoopCore.TICK_INTERVAL_MS);
      }
    } catch (TimeoutException | ExecutionException e) {
      LOGGER.warn("Node {} stops before it has handed over all groups", config.nodeId());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void handleFailure(Throwable cause) {
    if (!stopRequest.isDone() && failure.compareAndSet(null, cause)) {
      LOGGER.error("Node {} stops after a failure", config.nodeId(), cause);
      stopRequest.complete(true);
    }
  }

  private void releaseResources() {
    try {
      runtime.close();
      dataDirectory.close();
    } catch (IOException e) {
      failure.compareAndSet(null, e);
    } finally {
      background.shutdown();
      termination.complete(true);
    }
  }
}
