package dev.quorate.client.internal.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.quorate.client.ClientConfig;
import dev.quorate.client.ErrorCode;
import dev.quorate.client.QuorateException;
import dev.quorate.client.ServerAddress;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.Framing;
import dev.quorate.protocol.Timeouts;
import dev.quorate.protocol.wire.Hello;
import dev.quorate.protocol.wire.ReplyBatch;
import dev.quorate.protocol.wire.Welcome;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Asks all seeds in parallel for the cluster's id and topology until one answers. */
final class Discovery {
  private static final long RETRY_INTERVAL_NANOS = MILLISECONDS.toNanos(Timeouts.PROBE_MS);

  /** A seed that loses power after it accepts a connection never closes it. */
  private static final long ATTEMPT_TIMEOUT_NANOS = MILLISECONDS.toNanos(Timeouts.HANDSHAKE_MS);

  private final ClientConfig config;
  private final ClientEnvironment environment;
  private final CompletableFuture<ClusterView> result = new CompletableFuture<>();
  private final Map<ServerAddress, Connection> connections = new LinkedHashMap<>();
  private final Map<ServerAddress, String> failures = new LinkedHashMap<>();
  private final long deadlineNanos;

  private Discovery(ClientConfig config, ClientEnvironment environment) {
    this.config = config;
    this.environment = environment;
    deadlineNanos = environment.getTimeNanos() + config.connectTimeout().toNanos();
  }

  static CompletableFuture<ClusterView> start(ClientConfig config, ClientEnvironment environment) {
    Discovery discovery = new Discovery(config, environment);
    environment.execute(discovery::connectToSeeds);
    return discovery.result;
  }

  static Hello.Builder createHello(ClientConfig config, Hello.Purpose purpose) {
    return Hello.newBuilder()
        .setProtocolVersion(Framing.PROTOCOL_VERSION)
        .setMaxFormatVersion(FormatVersions.LATEST)
        .setPurpose(purpose)
        .setClientName(config.clientName());
  }

  private void connectToSeeds() {
    if (result.isDone()) {
      return;
    }
    if (environment.getTimeNanos() >= deadlineNanos) {
      fail(
          ErrorCode.UNAVAILABLE,
          "No seed answered within " + config.connectTimeout().toMillis() + " ms: " + failures);
      return;
    }
    Hello hello = createHello(config, Hello.Purpose.DISCOVERY).build();
    for (ServerAddress seed : config.seeds()) {
      failures.putIfAbsent(seed, "no reply");
      connections.computeIfAbsent(seed, address -> startAttempt(address, hello));
    }
    environment.schedule(RETRY_INTERVAL_NANOS, this::connectToSeeds);
  }

  private Connection startAttempt(ServerAddress seed, Hello hello) {
    Connection connection = environment.connect(seed, hello, new SeedListener(seed));
    environment.schedule(
        ATTEMPT_TIMEOUT_NANOS,
        () -> {
          if (connections.remove(seed, connection)) {
            connection.close();
          }
        });
    return connection;
  }

  private void fail(ErrorCode code, String message) {
    closeConnections();
    result.completeExceptionally(new QuorateException(code, message));
  }

  private void closeConnections() {
    connections.values().forEach(Connection::close);
    connections.clear();
  }

  private final class SeedListener implements Connection.Listener {
    private final ServerAddress seed;

    SeedListener(ServerAddress seed) {
      this.seed = seed;
    }

    @Override
    public void handleWelcome(Welcome welcome) {
      String refusal = welcome.getRefusal();
      if (!refusal.isEmpty() && !welcome.getIsRetryable()) {
        fail(ErrorCode.PERMISSION_DENIED, seed + " refused the client: " + refusal);
      } else if (welcome.getTopology().getGroupsCount() == 0) {
        handleClosed(refusal.isEmpty() ? "the node knows no group" : refusal);
      } else {
        ClusterView view = new ClusterView(config, welcome);
        closeConnections();
        result.complete(view);
      }
    }

    @Override
    public void handleReplies(ReplyBatch replies) {
      handleClosed("unexpected frame after the Welcome");
    }

    @Override
    public void handleClosed(String reason) {
      failures.put(seed, reason);
      Connection connection = connections.remove(seed);
      if (connection != null) {
        connection.close();
      }
    }
  }
}
