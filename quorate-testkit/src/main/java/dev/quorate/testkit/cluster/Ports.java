package dev.quorate.testkit.cluster;

import dev.quorate.server.config.Address;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Allocates listening ports below the ephemeral range, so that no outgoing connection takes the
 * port of a killed process before it restarts.
 */
public final class Ports {
  public static final String LOOPBACK_HOST = "127.0.0.1";

  private static final int FIRST_PORT = 10_000;
  private static final int END_PORT = 16_384;
  private static final int MAX_ATTEMPT_COUNT = 1_000;
  private static final Set<Integer> ALLOCATED_PORTS = ConcurrentHashMap.newKeySet();

  private Ports() {}

  /** Returns a free address on {@code host} whose port this JVM has not returned before. */
  public static Address allocateAddress(String host) {
    IOException lastFailure = new IOException("all ports are allocated");
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      int port = ThreadLocalRandom.current().nextInt(FIRST_PORT, END_PORT);
      try (ServerSocket socket = new ServerSocket()) {
        socket.bind(new InetSocketAddress(host, port));
        if (ALLOCATED_PORTS.add(port)) {
          return new Address(host, port);
        }
      } catch (IOException e) {
        lastFailure = e;
      }
    }
    throw new ProcessException(
        "cannot listen on %s at any port in %d..%d: %s"
            .formatted(host, FIRST_PORT, END_PORT - 1, lastFailure.getMessage()),
        lastFailure);
  }
}
