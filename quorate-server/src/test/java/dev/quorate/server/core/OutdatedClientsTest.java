package dev.quorate.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.protocol.wire.Hello;
import org.junit.jupiter.api.Test;

class OutdatedClientsTest {
  private long nowMs;
  private final OutdatedClients clients = new OutdatedClients(() -> nowMs);

  @Test
  void clientIsListedUntilItsLastConnectionCloses() {
    Runnable closeFirst = addConnection(Hello.Purpose.CLIENT);
    Runnable closeSecond = addConnection(Hello.Purpose.CLIENT);
    closeFirst.run();
    assertThat(clients.listNames()).containsExactly("wallet at host");
    closeSecond.run();
    assertThat(clients.listNames()).isEmpty();
  }

  @Test
  void idleClientIsListedBetweenItsTopologyRequests() {
    addConnection(Hello.Purpose.DISCOVERY).run();
    nowMs = 14_999;
    assertThat(clients.listNames()).containsExactly("wallet at host");
    nowMs = 15_000;
    assertThat(clients.listNames()).isEmpty();
  }

  private Runnable addConnection(Hello.Purpose purpose) {
    return clients.addConnection(
        Hello.newBuilder().setPurpose(purpose).setClientName("wallet").build(), "host");
  }
}
