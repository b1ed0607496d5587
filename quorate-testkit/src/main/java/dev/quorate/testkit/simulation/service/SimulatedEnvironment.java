package dev.quorate.testkit.simulation.service;

import dev.quorate.client.ServerAddress;
import dev.quorate.client.internal.core.ClientEnvironment;
import dev.quorate.client.internal.core.Connection;
import dev.quorate.client.internal.core.TunnelRoute;
import dev.quorate.protocol.wire.Hello;
import dev.quorate.testkit.simulation.runtime.SimulatedProcess;
import java.util.random.RandomGenerator;

/** Runs the client core in a simulated process. */
public record SimulatedEnvironment(
    SimulatedProcess process, RandomGenerator random, Connector connector)
    implements ClientEnvironment {
  @Override
  public long getTimeNanos() {
    return process.getClockNanos();
  }

  @Override
  public long generateSecret() {
    return nextRandomLong();
  }

  @Override
  public long nextRandomLong() {
    return random.nextLong();
  }

  @Override
  public boolean isEventLoopThread() {
    return true;
  }

  @Override
  public void execute(Runnable task) {
    process.execute(task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    process.schedule(delayNanos, task);
  }

  @Override
  public Connection connect(ServerAddress address, Hello hello, Connection.Listener listener) {
    return connector.connect(process, null, address, hello, listener);
  }

  @Override
  public Connection connectThroughTunnel(
      TunnelRoute route, ServerAddress address, Hello hello, Connection.Listener listener) {
    return connector.connect(process, route, address, hello, listener);
  }
}
