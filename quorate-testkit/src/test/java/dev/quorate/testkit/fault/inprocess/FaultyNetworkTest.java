package dev.quorate.testkit.fault.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.protocol.wire.Hello;
import dev.quorate.server.transport.ChannelCustomizer;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FaultyNetworkTest {
  private final FaultyNetwork network = new FaultyNetwork();

  @ParameterizedTest
  @CsvSource({
    "INBOUND_FROM_PEERS, PEER, false, true",
    "INBOUND_FROM_PEERS, CLIENT, true, true",
    "PEERS, PEER, false, false",
    "PEERS, CLIENT, true, true",
    "ALL, CLIENT, false, false",
  })
  void blockedTrafficArrivesInOrderAfterTheFault(
      NetworkFault fault, Hello.Purpose purpose, boolean receives, boolean sends) {
    EmbeddedChannel channel = openChannel(purpose, "client");
    network.setFault(fault);

    assertThat(channel.writeInbound("first", "second")).isEqualTo(receives);
    assertThat(channel.writeOutbound("third", "fourth")).isEqualTo(sends);

    network.setFault(NetworkFault.NONE);
    assertThat(channel.inboundMessages()).containsExactly("first", "second");
    assertThat(channel.outboundMessages()).containsExactly("third", "fourth");
  }

  @Test
  void resetClosesShareOfTheSelectedClients() {
    EmbeddedChannel peer = openChannel(Hello.Purpose.PEER, "stock.0");
    List<EmbeddedChannel> clients =
        IntStream.range(0, 40)
            .mapToObj(index -> openChannel(Hello.Purpose.CLIENT, "stock." + index % 2))
            .toList();

    network.resetClientConnections(0.1, Set.of("stock.0"), 1);

    assertThat(peer.isOpen()).isTrue();
    assertThat(clients)
        .filteredOn(client -> !client.isOpen())
        .hasSize(2)
        .allMatch(client -> client.attr(ChannelCustomizer.CLIENT_NAME).get().equals("stock.0"));
  }

  @Test
  void movingChannelQueuesNoTaskOnItsPreviousLoop() {
    EmbeddedChannel channel = openChannel(Hello.Purpose.CLIENT, "client");
    var _ = channel.deregister();
    channel.runPendingTasks();

    network.setFault(NetworkFault.NONE);

    assertThat(channel.hasPendingTasks()).isFalse();
    var _ = channel.close();
  }

  private EmbeddedChannel openChannel(Hello.Purpose purpose, String clientName) {
    EmbeddedChannel channel = new EmbeddedChannel();
    network.customizeChannel(channel);
    channel.attr(ChannelCustomizer.PURPOSE).set(purpose);
    channel.attr(ChannelCustomizer.CLIENT_NAME).set(clientName);
    return channel;
  }
}
