package dev.quorate.client.internal.core;

import dev.quorate.client.ServerAddress;
import dev.quorate.protocol.wire.Hello;

/** The node that carries a connection to another node, and the Hello that requests that. */
public record TunnelRoute(ServerAddress relayAddress, Hello hello) {}
