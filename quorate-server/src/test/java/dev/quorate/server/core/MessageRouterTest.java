package dev.quorate.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.config.Address;
import dev.quorate.server.config.ClusterConfig;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.config.NodeEndpoint;
import dev.quorate.server.wire.NodeMetadata;
import dev.quorate.server.wire.RouteRecord;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

/** Runs the routers of a whole cluster over a network that loses messages. */
class MessageRouterTest {
  private static final int GROUP_COUNT = 12;

  private final List<Node> nodes = new ArrayList<>();
  private final Queue<Runnable> deliveries = new ArrayDeque<>();
  private Random random;
  private double lossShare;
  private int sentMessageCount;

  @Property(seed = "1", tries = 30)
  void gossipRepairsLostAnnouncementsAndThenCostsOneMessagePerNodeAndRound(
      @ForAll @IntRange(min = 2, max = 48) int nodeCount, @ForAll Random seededRandom) {
    random = seededRandom;
    startNodes(nodeCount);
    lossShare = 0.9;
    runGossipRound();
    List<RouteRecord> latestRoutes = new ArrayList<>();
    for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
      latestRoutes.add(announceRandomLeader(groupId, 2));
      announceRandomLeader(groupId, 1);
    }

    lossShare = 0;
    for (int round = 0; round < 12; round++) {
      runGossipRound();
    }
    assertThat(nodes)
        .allSatisfy(node -> assertThat(node.directory.listRoutes()).isEqualTo(latestRoutes));

    sentMessageCount = 0;
    runGossipRound();
    assertThat(sentMessageCount).isEqualTo(nodeCount);
  }

  @Example
  void deferrableMessageLeavesWithTheNextMessageToItsNodeOrAtATick() {
    random = new Random(1);
    startNodes(3);
    nodes
        .get(1)
        .router
        .announceRoute(RouteRecord.newBuilder().setTerm(1).setLeaderNodeId(2).build());
    deliverMessages();
    MessageRouter router = nodes.getFirst().router;
    PeerMessage other = new PeerMessage.ToLeader(1, 1, new byte[0]);
    sentMessageCount = 0;

    router.sendDeferrableToLeader(0, new byte[0]);
    router.sendToNode(3, other);
    assertThat(sentMessageCount).isEqualTo(1);
    router.sendToNode(2, other);
    assertThat(sentMessageCount).isEqualTo(3);

    router.sendDeferrableToLeader(0, new byte[0]);
    router.sendAllDeferredMessages();
    assertThat(sentMessageCount).isEqualTo(4);
  }

  private void startNodes(int nodeCount) {
    nodes.clear();
    List<Address> addresses =
        IntStream.rangeClosed(1, nodeCount).mapToObj(id -> new Address("node" + id, 1)).toList();
    ClusterConfig cluster = ClusterConfig.create(addresses, GROUP_COUNT, 1);
    for (int nodeId = 1; nodeId <= nodeCount; nodeId++) {
      nodes.add(new Node(NodeConfig.create(nodeId, Path.of("unused"), cluster)));
    }
  }

  private RouteRecord announceRandomLeader(int groupId, long term) {
    int leaderNodeId = 1 + random.nextInt(nodes.size());
    RouteRecord route =
        RouteRecord.newBuilder()
            .setGroupId(groupId)
            .setTerm(term)
            .setLeaderNodeId(leaderNodeId)
            .build();
    nodes.get(leaderNodeId - 1).router.announceRoute(route);
    deliverMessages();
    return route;
  }

  private void runGossipRound() {
    nodes.forEach(node -> node.router.runGossipRound());
    deliverMessages();
  }

  private void deliverMessages() {
    nodes.forEach(node -> node.router.flushOutboxes());
    while (!deliveries.isEmpty()) {
      deliveries.remove().run();
    }
  }

  private final class Node implements LoopRuntime {
    final ClusterDirectory directory;
    final MessageRouter router;

    Node(NodeConfig config) {
      directory = new ClusterDirectory(config, NodeMetadata.getDefaultInstance());
      router =
          new MessageRouter(
              config.nodeId(), new LoopLayout(GROUP_COUNT, 1, 3), directory, this, _ -> {});
    }

    @Override
    public void sendToNode(NodeEndpoint node, PeerMessage message) {
      sentMessageCount++;
      if (random.nextDouble() >= lossShare) {
        nodes.get(node.id() - 1).sendToLoop(0, List.of(message));
      }
    }

    @Override
    public void flushPeerMessages() {}

    @Override
    public int getSchedulingDelayUs() {
      return 0;
    }

    @Override
    public int getRoundTripUs() {
      return 0;
    }

    @Override
    public boolean isLinkFailing(int nodeId) {
      return false;
    }

    @Override
    public void sendToLoop(int loopIndex, List<PeerMessage> messages) {
      messages.forEach(message -> execute(() -> router.handleGossip((PeerMessage.Gossip) message)));
    }

    @Override
    public void execute(Runnable task) {
      deliveries.add(task);
    }

    @Override
    public long getMonotonicTimeMs() {
      return 0;
    }
  }
}
