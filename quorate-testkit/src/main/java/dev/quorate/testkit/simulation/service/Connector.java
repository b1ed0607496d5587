package dev.quorate.testkit.simulation.service;

import dev.quorate.client.ServerAddress;
import dev.quorate.client.internal.core.Connection;
import dev.quorate.client.internal.core.TunnelRoute;
import dev.quorate.protocol.wire.Hello;
import dev.quorate.testkit.simulation.runtime.SimulatedProcess;
import org.jspecify.annotations.Nullable;

/** A service's way to the simulated cluster. */
public interface Connector {

  Connection connect(
      SimulatedProcess process,
      @Nullable TunnelRoute route,
      ServerAddress address,
      Hello hello,
      Connection.Listener listener);
}
