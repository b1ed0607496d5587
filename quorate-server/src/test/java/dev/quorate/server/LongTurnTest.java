package dev.quorate.server;

import static dev.quorate.protocol.Framing.LENGTH_PREFIX_BYTES;
import static dev.quorate.server.CheckoutDriver.configureClient;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.protocol.wire.Hello;
import dev.quorate.server.config.Address;
import dev.quorate.server.config.ClusterConfig;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.transport.ChannelCustomizer;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LongTurnTest {
  private static final int PING_COUNT = 10;
  private static final int DELAY_PER_PING_MS = 40;

  @TempDir Path directory;
  private final List<QuorateServer> nodes = new ArrayList<>();
  private final AtomicInteger peerWriteCountInLongTurn = new AtomicInteger();
  private volatile Thread delayedThread;
  private volatile boolean isDelayEnabled;

  @AfterEach
  void stopNodes() {
    nodes.forEach(QuorateServer::abort);
  }

  @Test
  void leaderWritesToItsFollowersBeforeALongTurnEnds() throws IOException {
    List<Address> addresses = EmbeddedCluster.findFreeAddresses(3);
    ClusterConfig cluster = ClusterConfig.create(addresses, 1, 3);
    NodeEnvironment environment =
        new NodeEnvironment(
            NodeEnvironment.SYSTEM.disk(),
            channel -> channel.pipeline().addFirst(new PingDelayHandler()));
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      NodeConfig config = NodeConfig.create(nodeId, directory.resolve("node-" + nodeId), cluster);
      QuorateServer.formatFoundingNode(config, environment);
      nodes.add(QuorateServer.start(config, environment));
    }
    try (CheckoutDriver driver =
        new CheckoutDriver(configureClient(addresses.stream().map(Address::toString).toList()))) {
      driver.commitTransactions(1);
    }

    isDelayEnabled = true;
    for (Address address : addresses) {
      try (RawConnection connection = RawConnection.open(address)) {
        connection.sendHello(RawConnection.createHello(Hello.Purpose.CLIENT));
        connection.sendBytes(new byte[PING_COUNT * LENGTH_PREFIX_BYTES]);
        connection.readFrame();
      }
    }

    assertThat(peerWriteCountInLongTurn).hasPositiveValue();
  }

  /** Delays each empty frame of a client, and counts the thread's writes to peers meanwhile. */
  private final class PingDelayHandler extends ChannelDuplexHandler {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message)
        throws InterruptedException {
      ByteBuf bytes = (ByteBuf) message;
      if (isDelayEnabled && getPurpose(context) == Hello.Purpose.CLIENT) {
        delayedThread = Thread.currentThread();
        while (bytes.readableBytes() > LENGTH_PREFIX_BYTES) {
          Thread.sleep(DELAY_PER_PING_MS);
          context.fireChannelRead(bytes.readBytes(LENGTH_PREFIX_BYTES));
        }
        delayedThread = null;
      }
      context.fireChannelRead(bytes);
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      if (Thread.currentThread() == delayedThread && getPurpose(context) == Hello.Purpose.PEER) {
        peerWriteCountInLongTurn.incrementAndGet();
      }
      var _ = context.write(message, promise);
    }

    private static Hello.Purpose getPurpose(ChannelHandlerContext context) {
      return context.channel().attr(ChannelCustomizer.PURPOSE).get();
    }
  }
}
