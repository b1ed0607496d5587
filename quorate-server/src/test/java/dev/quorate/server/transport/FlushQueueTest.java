package dev.quorate.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class FlushQueueTest {
  private final EventLoop loop = new EventLoop("unused", _ -> {});
  private final FlushQueue queue = new FlushQueue();
  private final List<String> writtenNames = new ArrayList<>();

  @AfterEach
  void stopLoop() {
    loop.stop();
  }

  @Test
  void peersAreWrittenBeforeClients() {
    List.of("client 1", "peer 1", "client 2", "peer 2").forEach(this::sendFrame);

    queue.flushChannels();

    assertThat(writtenNames).containsExactly("peer 1", "peer 2", "client 1", "client 2");
  }

  @Test
  void flushOfThePeersKeepsTheClientsQueued() {
    List.of("client", "peer").forEach(this::sendFrame);

    queue.flushPeerChannels();
    assertThat(writtenNames).containsExactly("peer");

    queue.flushChannels();
    assertThat(writtenNames).containsExactly("peer", "client");
  }

  private void sendFrame(String name) {
    EmbeddedChannel socket =
        new EmbeddedChannel() {
          @Override
          protected void handleOutboundMessage(Object message) {
            ReferenceCountUtil.release(message);
            writtenNames.add(name);
          }
        };
    FramedChannel channel = new FramedChannel(socket, loop, FrameListener.IGNORE_ALL);
    if (name.startsWith("client")) {
      channel.setBudget(new BufferBudget(1 << 20));
    }
    channel.sendFrame(new byte[1], 1);
    queue.addChannel(channel);
  }
}
