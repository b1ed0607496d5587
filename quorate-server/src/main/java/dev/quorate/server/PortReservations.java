package dev.quorate.server;

import dev.quorate.server.config.Address;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Allocates loopback ports for embedded nodes. The UDP port of the same number stays bound, so that
 * this class in another process does not take the port before its node starts or while it is down.
 */
final class PortReservations {
  /** Above the ranges of the test kit and the test databases, and below the ephemeral range. */
  private static final int MIN_PORT = 20_000;

  private static final int MAX_PORT = 30_000;
  private static final int MAX_ATTEMPT_COUNT = 1_000;

  /** Bounds the file descriptors of a process that starts many clusters. */
  private static final int MAX_RESERVATION_COUNT = 128;

  private static final Queue<DatagramSocket> RESERVATIONS = new ArrayDeque<>();

  private PortReservations() {}

  static synchronized List<Address> reserveAddresses(int count) throws IOException {
    List<Address> addresses = new ArrayList<>();
    for (int failureCount = 0; addresses.size() < count; ) {
      try {
        addresses.add(reservePort(ThreadLocalRandom.current().nextInt(MIN_PORT, MAX_PORT)));
      } catch (IOException portInUse) {
        if (++failureCount == MAX_ATTEMPT_COUNT) {
          throw portInUse;
        }
      }
    }
    while (RESERVATIONS.size() > MAX_RESERVATION_COUNT) {
      RESERVATIONS.remove().close();
    }
    return addresses;
  }

  /** Reserves before it probes, so it never binds a port on which another process will listen. */
  private static Address reservePort(int port) throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    DatagramSocket reservation = new DatagramSocket(port, loopback);
    try (ServerSocket _ = new ServerSocket(port, 1, loopback)) {
      RESERVATIONS.add(reservation);
      return new Address(loopback.getHostAddress(), port);
    } catch (IOException portInUse) {
      reservation.close();
      throw portInUse;
    }
  }
}
