package dev.quorate.client.internal.core;

import dev.quorate.client.ServerAddress;
import dev.quorate.protocol.wire.Hello;
import java.util.concurrent.Executor;

/**
 * One client's event loop, clock, randomness and network. Every method that does not connect is
 * thread-safe, and none calls back before it returns.
 */
public interface ClientEnvironment extends Executor {
  /** Returns monotonic time. It is not negative, so {@link Long#MAX_VALUE} is never reached. */
  long getTimeNanos();

  long nextRandomLong();

  /** Returns a value that no other process can predict. */
  long generateSecret();

  boolean isEventLoopThread();

  /** Runs {@code task} on the event loop after the input of the current turn. */
  @Override
  void execute(Runnable task);

  void schedule(long delayNanos, Runnable task);

  /** Like {@link #schedule}. The result tries to cancel the timer, which saves a wake-up. */
  default Runnable scheduleCancellable(long delayNanos, Runnable task) {
    schedule(delayNanos, task);
    return () -> {};
  }

  /** Starts to connect, and sends {@code hello} once connected. Called on the event loop. */
  Connection connect(ServerAddress address, Hello hello, Connection.Listener listener);

  /** Like {@link #connect}, through the relay of {@code route}. */
  Connection connectThroughTunnel(
      TunnelRoute route, ServerAddress address, Hello hello, Connection.Listener listener);
}
