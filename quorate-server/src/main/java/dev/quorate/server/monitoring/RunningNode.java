package dev.quorate.server.monitoring;

import dev.quorate.coordinator.MemoryBudget;
import dev.quorate.raft.storage.StorageStatistics;
import dev.quorate.server.admin.AdminClient;
import dev.quorate.server.config.Address;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.config.NodeEndpoint;
import dev.quorate.server.core.LoopCore;
import dev.quorate.server.core.LoopDispatcher;
import dev.quorate.server.security.TlsCredentials;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * What monitoring reads from a node.
 *
 * @param credentials the current ones, or empty without TLS
 */
public record RunningNode(
    NodeConfig config,
    LoopDispatcher loops,
    MemoryBudget memoryBudget,
    Supplier<StorageStatistics> storageStatistics,
    Supplier<Optional<TlsCredentials>> credentials) {
  static final Duration ADMIN_TIMEOUT = Duration.ofSeconds(1);
  private static final long LOOP_TIMEOUT_S = 5;

  /** Returns a client that reads the whole cluster with this node's certificate. */
  AdminClient createAdminClient() throws IOException {
    List<Address> addresses =
        readEveryLoop(LoopCore::listNodes).stream().map(NodeEndpoint::address).toList();
    return new AdminClient(addresses, credentials.get().orElse(null), ADMIN_TIMEOUT);
  }

  /** Runs {@code reader} on every loop, waits for all, and concatenates their results. */
  <T> List<T> readEveryLoop(Function<LoopCore, List<T>> reader) throws IOException {
    try {
      return loops.callOnEveryLoop(reader).get(LOOP_TIMEOUT_S, TimeUnit.SECONDS).stream()
          .flatMap(List::stream)
          .toList();
    } catch (TimeoutException | ExecutionException e) {
      throw new IOException("An event loop did not answer within " + LOOP_TIMEOUT_S + " s", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("The node is stopping");
    }
  }
}
