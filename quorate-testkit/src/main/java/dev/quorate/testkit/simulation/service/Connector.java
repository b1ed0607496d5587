package dev.quorate.testkit.simulation.service;

import dev.quorate.client.ServerAddress;
import dev.quorate.client.internal.core.Connection;
import dev.quorate.protocol.wire.Hello;
import dev.quorate.testkit.simulation.runtime.SimulatedProcess;

/** A service's way to the simulated cluster. */
public interface Connector {

  Connection connect(
      SimulatedProcess process, ServerAddress address, Hello hello, Connection.Listener listener);
}
