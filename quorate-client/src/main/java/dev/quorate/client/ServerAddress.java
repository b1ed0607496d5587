package dev.quorate.client;

import dev.quorate.protocol.Framing;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The unresolved address of a node. */
public record ServerAddress(String host, int port) {
  private static final int MAX_PORT = 65_535;
  private static final Pattern ADDRESS =
      Pattern.compile("(?:\\[([0-9A-Za-z:.%]+)]|([A-Za-z0-9._-]+))(?::([0-9]{1,5}))?");

  public ServerAddress {
    if (host.isEmpty() || port < 1 || port > MAX_PORT) {
      throw new IllegalArgumentException(
          "An address needs a host and a port from 1 to 65535, but is '" + host + ":" + port + "'");
    }
  }

  /** Parses {@code host}, {@code host:port} or {@code [ipv6]:port}. The default port is 7450. */
  public static ServerAddress parse(String text) {
    Matcher address = ADDRESS.matcher(text);
    if (!address.matches()) {
      throw new IllegalArgumentException(
          "An address is host, host:port or [ipv6]:port, but is '" + text + "'");
    }
    String port = address.group(3);
    return new ServerAddress(
        address.group(address.group(1) == null ? 2 : 1),
        port == null ? Framing.DEFAULT_PORT : Integer.parseInt(port));
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
