package dev.quorate.server.core;

import dev.quorate.protocol.wire.Redirect;
import dev.quorate.protocol.wire.ReplyBatch;
import dev.quorate.protocol.wire.Topology;
import dev.quorate.server.config.NodeEndpoint;
import dev.quorate.server.wire.Directory;
import dev.quorate.server.wire.RouteRecord;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * Sends one loop's messages to other loops and nodes, and keeps its {@link ClusterDirectory}
 * current.
 *
 * <p>A new leader announces itself to every node. Gossip repairs what that misses: at each round a
 * node exchanges its directory with a single peer, so an idle node's traffic does not grow with the
 * number of nodes.
 */
final class MessageRouter {
  private final int nodeId;
  private final LoopLayout layout;
  private final ClusterDirectory directory;
  private final LoopRuntime runtime;
  private final IntConsumer leaderChangeHandler;

  /** This turn's messages for each loop. One hand-over per turn wakes the recipient only once. */
  private final List<List<PeerMessage>> outboxes = new ArrayList<>();

  /** By node id, the messages that leave with the next one to that node. */
  private final Int2ObjectMap<List<PeerMessage.ToLeader>> deferredMessages =
      new Int2ObjectOpenHashMap<>();

  private SlowNodes slowNodes = SlowNodes.NONE;
  private int gossipRoundCount;

  MessageRouter(
      int nodeId,
      LoopLayout layout,
      ClusterDirectory directory,
      LoopRuntime runtime,
      IntConsumer leaderChangeHandler) {
    this.nodeId = nodeId;
    this.layout = layout;
    this.directory = directory;
    this.runtime = runtime;
    this.leaderChangeHandler = leaderChangeHandler;
    for (int loopIndex = 0; loopIndex < layout.loopCount(); loopIndex++) {
      outboxes.add(new ArrayList<>());
    }
  }

  void sendToNode(int recipientNodeId, PeerMessage message) {
    sendDeferredMessages(recipientNodeId);
    NodeEndpoint endpoint = directory.findEndpoint(recipientNodeId);
    if (endpoint != null && recipientNodeId != nodeId) {
      runtime.sendToNode(endpoint, message);
    }
  }

  /**
   * Drops the message if no leader is known; the sender retransmits when one is announced. Two
   * leaders with a failed link between them both keep their quorums, so other nodes relay copies.
   */
  void sendToLeader(int groupId, byte[] payload) {
    PeerMessage.ToLeader message = new PeerMessage.ToLeader(nodeId, groupId, payload);
    forwardToLeader(message);
    int leaderNodeId = directory.getRoute(groupId).getLeaderNodeId();
    if (runtime.isLinkFailing(leaderNodeId)) {
      sendThroughPeers(leaderNodeId, new PeerMessage.Relay(message));
    }
  }

  /**
   * Like {@link #sendToLeader}, but waits for another message to that node, or for the next tick.
   */
  void sendDeferrableToLeader(int groupId, byte[] payload) {
    deferredMessages
        .computeIfAbsent(directory.getRoute(groupId).getLeaderNodeId(), _ -> new ArrayList<>())
        .add(new PeerMessage.ToLeader(nodeId, groupId, payload));
  }

  void sendAllDeferredMessages() {
    for (int recipientNodeId : deferredMessages.keySet().toIntArray()) {
      sendDeferredMessages(recipientNodeId);
    }
  }

  private void sendDeferredMessages(int recipientNodeId) {
    if (deferredMessages.remove(recipientNodeId) instanceof List<PeerMessage.ToLeader> messages) {
      messages.forEach(message -> sendToLeader(message.groupId(), message.payload()));
    }
  }

  /**
   * Uses every peer, because the sender cannot know which ones reach the leader. A copy also makes
   * a failed link reconnect.
   */
  private void sendThroughPeers(int leaderNodeId, PeerMessage.Relay relay) {
    for (int peerId : directory.listPeerIds()) {
      if (peerId != leaderNodeId) {
        sendToNode(peerId, relay);
      }
    }
  }

  /** Uses the direct link only, so a message is relayed at most once. */
  void forwardToLeader(PeerMessage.ToLeader message) {
    int groupId = message.groupId();
    if (!layout.containsGroup(groupId)) {
      return;
    }
    int leaderNodeId = directory.getRoute(groupId).getLeaderNodeId();
    if (leaderNodeId == nodeId) {
      sendDeferredMessages(nodeId);
      sendToOwningLoop(groupId, message);
    } else {
      sendToNode(leaderNodeId, message);
    }
  }

  void sendToOwningLoop(int groupId, PeerMessage message) {
    outboxes.get(layout.getLoopIndex(groupId)).add(message);
  }

  void flushOutboxes() {
    for (int loopIndex = 0; loopIndex < outboxes.size(); loopIndex++) {
      List<PeerMessage> outbox = outboxes.get(loopIndex);
      if (!outbox.isEmpty()) {
        runtime.sendToLoop(loopIndex, List.copyOf(outbox));
        outbox.clear();
      }
    }
  }

  RouteRecord getRoute(int groupId) {
    return directory.getRoute(groupId);
  }

  Topology getTopology() {
    return directory.getTopology();
  }

  SlowNodes getSlowNodes() {
    return slowNodes;
  }

  void announceRoute(RouteRecord route) {
    broadcast(Directory.newBuilder().addRoutes(route).build());
  }

  /** Sends {@code records} to every loop of this node and to every peer. */
  void broadcast(Directory records) {
    PeerMessage gossip = new PeerMessage.Gossip(nodeId, records);
    sendToLocalLoops(records);
    directory.listPeerIds().forEach(peerId -> sendToNode(peerId, gossip));
  }

  void sendToLocalLoops(Directory records) {
    PeerMessage gossip = new PeerMessage.Gossip(nodeId, records);
    outboxes.forEach(outbox -> outbox.add(gossip));
  }

  /** Omits the routes, so that {@code peerId} knows more and answers with its whole directory. */
  void requestDirectory(int peerId) {
    sendGossip(peerId, directory.listAllRecords().clearRoutes().setIsComplete(true));
  }

  /** Tells the sender of a misdirected message who leads {@code groupId}. */
  void correctRoute(int senderNodeId, int groupId) {
    RouteRecord route = directory.getRoute(groupId);
    if (route.getLeaderNodeId() != nodeId) {
      sendGossip(senderNodeId, Directory.newBuilder().addRoutes(route));
    }
  }

  /** Exchanges the directory with the next peer or, in a node's first round, with all. */
  void runGossipRound() {
    List<Integer> peerIds = directory.listPeerIds();
    if (gossipRoundCount++ > 0 && !peerIds.isEmpty()) {
      peerIds = List.of(peerIds.get(Math.floorMod(nodeId + gossipRoundCount, peerIds.size())));
    }
    peerIds.forEach(peerId -> sendGossip(peerId, directory.listAllRecords().setIsComplete(true)));
  }

  void handleGossip(PeerMessage.Gossip gossip) {
    Directory received =
        gossip.senderNodeId() == nodeId ? gossip.directory() : confirmSenderAddress(gossip);
    if (received.hasLatencyReport()) {
      slowNodes = new SlowNodes(received.getLatencyReport().getSlowAgesMsMap());
    }
    received.getNodesList().forEach(directory::mergeNode);
    directory.mergeRevocations(received.getRevokedSerialNumbersList());
    for (RouteRecord route : received.getRoutesList()) {
      boolean isNewTerm =
          layout.containsGroup(route.getGroupId())
              && route.getTerm() > getRoute(route.getGroupId()).getTerm();
      if (directory.mergeRoute(route) && isNewTerm) {
        leaderChangeHandler.accept(route.getGroupId());
      }
    }
    if (gossip.senderNodeId() != nodeId) {
      sendToLocalLoops(received);
      if (received.getIsComplete()
          && !received.equals(directory.listAllRecords().setIsComplete(true).build())) {
        sendGossip(gossip.senderNodeId(), directory.listAllRecords());
      }
    }
  }

  /** Creates the answer for a client of a group of which this node has no replica. */
  ReplyBatch createRedirect(int groupId) {
    return createRedirectTo(directory.getRoute(groupId).getLeaderNodeId());
  }

  ReplyBatch createRedirectTo(int leaderNodeId) {
    return ReplyBatch.newBuilder()
        .setRedirect(
            Redirect.newBuilder()
                .setLeaderNodeId(leaderNodeId == nodeId ? 0 : leaderNodeId)
                .setTopology(directory.getTopology()))
        .build();
  }

  private Directory confirmSenderAddress(PeerMessage.Gossip gossip) {
    Directory.Builder confirmed = gossip.directory().toBuilder();
    for (int index = 0; index < confirmed.getNodesCount(); index++) {
      if (confirmed.getNodes(index).getNodeId() == gossip.senderNodeId()) {
        confirmed.setNodes(index, directory.confirmOwnClaim(confirmed.getNodes(index)));
      }
    }
    return confirmed.build();
  }

  private void sendGossip(int peerId, Directory.Builder records) {
    sendToNode(peerId, new PeerMessage.Gossip(nodeId, records.build()));
  }
}
