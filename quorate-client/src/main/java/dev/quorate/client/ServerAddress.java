package dev.quorate.client;

import dev.quorate.protocol.AddressSyntax;

/** The unresolved address of a node. */
public record ServerAddress(String host, int port) {
  public ServerAddress {
    AddressSyntax.checkAddress(host, port);
  }

  /** Parses {@code host}, {@code host:port} or {@code [ipv6]:port}. The default port is 7450. */
  public static ServerAddress parse(String text) {
    return AddressSyntax.parseAddress(text, ServerAddress::new);
  }

  @Override
  public String toString() {
    return AddressSyntax.formatAddress(host, port);
  }
}
