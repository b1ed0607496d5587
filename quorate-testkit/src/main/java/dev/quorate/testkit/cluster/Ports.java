package dev.quorate.testkit.cluster;

import dev.quorate.server.config.Address;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Allocates listening ports below the ephemeral range, so that no outgoing connection takes the
 * port of a killed process before it restarts. The UDP port of the same number stays bound until
 * this JVM exits, which reserves the number against this class in every process of the machine.
 */
public final class Ports {
  public static final String LOOPBACK_HOST = "127.0.0.1";

  private static final int FIRST_PORT = 10_000;
  private static final int END_PORT = 16_384;
  private static final int MAX_ATTEMPT_COUNT = 1_000;
  private static final Set<DatagramSocket> RESERVATIONS = ConcurrentHashMap.newKeySet();

  private Ports() {}

  /** Returns a free address on {@code host} whose port no running JVM has allocated. */
  public static Address allocateAddress(String host) {
    IOException lastFailure = new IOException("no port was tried");
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      int port = ThreadLocalRandom.current().nextInt(FIRST_PORT, END_PORT);
      try {
        reservePort(host, port);
        return new Address(host, port);
      } catch (IOException e) {
        lastFailure = e;
      }
    }
    throw new ProcessException(
        "cannot listen on %s at any port in %d..%d: %s"
            .formatted(host, FIRST_PORT, END_PORT - 1, lastFailure.getMessage()),
        lastFailure);
  }

  /** Reserves before it probes, so it never binds a port on which another process will listen. */
  private static void reservePort(String host, int port) throws IOException {
    DatagramSocket reservation = new DatagramSocket(port, InetAddress.getLoopbackAddress());
    try (ServerSocket probe = new ServerSocket()) {
      probe.bind(new InetSocketAddress(host, port));
      RESERVATIONS.add(reservation);
    } catch (IOException failure) {
      reservation.close();
      throw failure;
    }
  }
}
