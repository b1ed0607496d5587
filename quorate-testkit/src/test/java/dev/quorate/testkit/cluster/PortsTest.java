package dev.quorate.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PortsTest {
  /** Without the reservations, 400 draws from 6,384 ports repeat one with a probability near 1. */
  @Test
  void allocatedPortsAreDistinct() {
    assertThat(IntStream.range(0, 400).map(_ -> Ports.allocateAddress(Ports.LOOPBACK_HOST).port()))
        .doesNotHaveDuplicates();
  }

  @Test
  void allocatedPortIsReservedAndFreeForItsListener() throws IOException {
    int port = Ports.allocateAddress(Ports.LOOPBACK_HOST).port();
    InetAddress host = InetAddress.getLoopbackAddress();

    assertThatThrownBy(() -> new DatagramSocket(port, host).close())
        .isInstanceOf(BindException.class);
    try (ServerSocket listener = new ServerSocket(port, 1, host)) {
      assertThat(listener.getLocalPort()).isEqualTo(port);
    }
  }
}
