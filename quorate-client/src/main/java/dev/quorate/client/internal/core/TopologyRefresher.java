package dev.quorate.client.internal.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.quorate.client.ClientConfig;
import dev.quorate.protocol.Timeouts;
import dev.quorate.protocol.wire.Hello;
import dev.quorate.protocol.wire.ReplyBatch;
import dev.quorate.protocol.wire.Welcome;
import org.jspecify.annotations.Nullable;

/**
 * Asks one node at a time for the topology while a client has no connection. Otherwise every node
 * that it knows could be replaced before its next request.
 */
final class TopologyRefresher implements Connection.Listener {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(Timeouts.IDLE_MS / 3);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(Timeouts.OUTAGE_MS);
  private static final long ATTEMPT_TIMEOUT_NANOS = MILLISECONDS.toNanos(Timeouts.HANDSHAKE_MS);

  private final ClientEnvironment environment;
  private final ClusterView view;
  private final Hello hello;
  private @Nullable Connection connection;
  private long addressIndex;

  /** When the attempt in progress times out, or the next one starts. */
  private long deadlineNanos;

  TopologyRefresher(
      ClientConfig config, ClientEnvironment environment, ClusterView view, int clientIndex) {
    this.environment = environment;
    this.view = view;
    hello = Discovery.createHello(config, Hello.Purpose.DISCOVERY).build();
    addressIndex = clientIndex;
    deadlineNanos = environment.getTimeNanos() + INTERVAL_NANOS;
  }

  boolean isDue(long nowNanos) {
    return nowNanos >= deadlineNanos;
  }

  /** Call it when {@link #isDue}. Sessions that are in use get the topology by themselves. */
  void handleDeadline(long nowNanos, boolean isClientIdle) {
    if (connection != null) {
      handleClosed("no reply");
    } else if (isClientIdle) {
      deadlineNanos = nowNanos + ATTEMPT_TIMEOUT_NANOS;
      connection = environment.connect(view.getAnyAddress(addressIndex++), hello, this);
    } else {
      deadlineNanos = nowNanos + INTERVAL_NANOS;
    }
  }

  void closeConnection() {
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }

  @Override
  public void handleWelcome(Welcome welcome) {
    if (welcome.getRefusal().isEmpty() && welcome.getClusterId().equals(view.getClusterId())) {
      view.updateTopology(welcome.getTopology());
      view.raiseFormatVersion(welcome.getClusterFormatVersion());
      endAttempt(INTERVAL_NANOS);
    } else {
      endAttempt(RETRY_DELAY_NANOS);
    }
  }

  @Override
  public void handleReplies(ReplyBatch replies) {
    endAttempt(RETRY_DELAY_NANOS);
  }

  @Override
  public void handleClosed(String reason) {
    endAttempt(RETRY_DELAY_NANOS);
  }

  private void endAttempt(long delayNanos) {
    closeConnection();
    deadlineNanos = environment.getTimeNanos() + delayNanos;
  }
}
