package dev.quorate.server;

import static dev.quorate.server.CheckoutDriver.configureClient;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.protocol.wire.Hello;
import dev.quorate.server.admin.AdminClient;
import dev.quorate.server.admin.GroupStatus;
import dev.quorate.server.config.Address;
import dev.quorate.server.config.ClusterConfig;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.transport.ChannelCustomizer;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A firewall that forgets its state leaves connections open that never deliver anything again. */
class SilentConnectionTest {
  @TempDir Path directory;
  private final List<QuorateServer> nodes = new ArrayList<>();
  private final Set<Channel> channels = ConcurrentHashMap.newKeySet();
  private final Set<Channel> silentChannels = ConcurrentHashMap.newKeySet();
  private final Map<Integer, Integer> silentPortsByNodeId = new ConcurrentHashMap<>();

  @AfterEach
  void stopNodes() {
    nodes.forEach(QuorateServer::abort);
  }

  @Test
  void nodesReplaceEverySilentPeerConnection() throws IOException {
    List<Address> addresses = startNodes();
    try (CheckoutDriver driver =
        new CheckoutDriver(configureClient(addresses.stream().map(Address::toString).toList()))) {
      driver.commitTransactions(3);
      channels.stream()
          .filter(channel -> channel.attr(ChannelCustomizer.PURPOSE).get() == Hello.Purpose.PEER)
          .forEach(silentChannels::add);
      assertThat(silentChannels).isNotEmpty();

      driver.commitTransactions(3);
      driver.assertAllSettledAsCommitted();
    }
  }

  @Test
  void eachPairOfNodesSharesOneConnection() throws IOException {
    List<Address> addresses = startNodes();

    AdminClient.create(addresses, null, CheckoutDriver.TIMEOUT)
        .waitUntil(
            status ->
                status.isFullyReplicated()
                    && status.groups().stream().map(GroupStatus::leaderNodeId).distinct().count()
                        == 3
                    && countOpenPeerChannels() == 2 * 3,
            CheckoutDriver.TIMEOUT);
  }

  @Test
  void transactionsCommitWhileTwoLeadersCannotReachEachOther() throws IOException {
    List<Address> addresses = startNodes();
    AdminClient.create(addresses, null, CheckoutDriver.TIMEOUT)
        .waitUntil(
            status ->
                status.isFullyReplicated()
                    && status.groups().stream().map(GroupStatus::leaderNodeId).distinct().count()
                        == 3,
            CheckoutDriver.TIMEOUT);
    try (CheckoutDriver driver =
        new CheckoutDriver(configureClient(addresses.stream().map(Address::toString).toList()))) {
      driver.commitTransactions(3);
      silentPortsByNodeId.put(1, addresses.get(1).port());
      silentPortsByNodeId.put(2, addresses.get(0).port());

      driver.commitTransactions(10);
      driver.assertAllSettledAsCommitted();
    }
  }

  /** Counts both ends of each connection. */
  private long countOpenPeerChannels() {
    return channels.stream()
        .filter(channel -> channel.attr(ChannelCustomizer.PURPOSE).get() == Hello.Purpose.PEER)
        .filter(Channel::isActive)
        .count();
  }

  private List<Address> startNodes() throws IOException {
    List<Address> addresses = EmbeddedCluster.findFreeAddresses(3);
    ClusterConfig cluster = ClusterConfig.create(addresses, 3, 3);
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      NodeConfig config = NodeConfig.create(nodeId, directory.resolve("node-" + nodeId), cluster);
      NodeEnvironment environment =
          new NodeEnvironment(
              NodeEnvironment.SYSTEM.disk(), channel -> addFilter(config.nodeId(), channel));
      QuorateServer.formatFoundingNode(config, environment);
      nodes.add(QuorateServer.start(config, environment));
    }
    return addresses;
  }

  private void addFilter(int nodeId, Channel channel) {
    channels.add(channel);
    channel
        .pipeline()
        .addFirst(
            new ChannelDuplexHandler() {
              @Override
              public void write(
                  ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
                if (channel.remoteAddress() instanceof InetSocketAddress address
                    && address.getPort() == silentPortsByNodeId.getOrDefault(nodeId, 0)) {
                  ReferenceCountUtil.release(bytes);
                } else {
                  var _ = context.write(bytes, promise);
                }
              }

              @Override
              public void channelRead(ChannelHandlerContext context, Object bytes) {
                if (silentChannels.contains(channel)) {
                  ReferenceCountUtil.release(bytes);
                } else {
                  context.fireChannelRead(bytes);
                }
              }
            });
  }
}
