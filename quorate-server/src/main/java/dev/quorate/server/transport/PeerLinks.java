package dev.quorate.server.transport;

import dev.quorate.protocol.wire.NodeProcess;
import dev.quorate.server.config.NodeEndpoint;
import dev.quorate.server.core.PeerMessage;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;

/** One thread's links to the other nodes. */
final class PeerLinks {
  /** Receives what happens on the links, on their thread. */
  interface Listener {
    void handleMessage(PeerMessage message);

    void handlePeerDisconnected(int nodeId);

    boolean isNodeRemoved(int nodeId);

    /** Returns the revoked certificates. The list only grows. */
    List<String> listRevocations();
  }

  private final NodeContext context;
  private final EventLoop eventLoop;
  private final int threadIndex;
  private final Listener listener;
  private final Int2ObjectMap<PeerLink> links = new Int2ObjectOpenHashMap<>();

  /** Bulk messages have connections of their own, so that heartbeats never queue behind them. */
  private final Int2ObjectMap<PeerLink> bulkLinks = new Int2ObjectOpenHashMap<>();

  /** The connections that peers have opened and that {@link #links} have yet to adopt. */
  private final Int2ObjectMap<PeerConnection> acceptedConnections = new Int2ObjectOpenHashMap<>();

  PeerLinks(NodeContext context, EventLoop eventLoop, int threadIndex, Listener listener) {
    this.context = context;
    this.eventLoop = eventLoop;
    this.threadIndex = threadIndex;
    this.listener = listener;
  }

  /** Returns the listener for a peer's channel. Two nodes share the one that the lower id opens. */
  PeerConnection acceptPeer(FramedChannel channel, int peerNodeId, NodeProcess process) {
    return new PeerConnection(
        channel,
        listener,
        context.processes(),
        peerNodeId,
        process,
        /* isOpenedByPeer= */ true,
        connection -> {
          if (peerNodeId < context.config().nodeId()) {
            acceptedConnections.put(peerNodeId, connection);
          }
        });
  }

  void sendMessage(NodeEndpoint node, PeerMessage message) {
    Int2ObjectMap<PeerLink> linksByNodeId = message.isBulk() ? bulkLinks : links;
    PeerLink link = linksByNodeId.get(node.id());
    if (link == null || !link.getPeer().equals(node)) {
      Runnable disconnectionHandler =
          message.isBulk() ? () -> {} : () -> listener.handlePeerDisconnected(node.id());
      link = new PeerLink(context, eventLoop, listener, threadIndex, node, disconnectionHandler);
      linksByNodeId.put(node.id(), link);
    }
    if (!message.isBulk()
        && acceptedConnections.remove(node.id()) instanceof PeerConnection accepted
        && accepted.isOpen()) {
      link.adoptConnection(accepted);
    }
    link.sendMessage(message);
  }

  boolean isLinkFailing(int nodeId) {
    PeerLink link = links.get(nodeId);
    return link != null && link.isFailing();
  }

  boolean isAnyLinkFailing() {
    return links.values().stream()
        .anyMatch(link -> link.isFailing() && !listener.isNodeRemoved(link.getPeer().id()));
  }

  List<NodeEndpoint> listHealthyPeers() {
    return links.values().stream()
        .filter(link -> !link.isFailing())
        .map(PeerLink::getPeer)
        .toList();
  }

  /** Returns the round trip to the nearest peer, or 0 if none is connected. */
  int findShortestRoundTripUs() {
    return links.values().stream()
        .filter(link -> !link.isFailing())
        .mapToInt(PeerLink::getRoundTripUs)
        .filter(linkUs -> linkUs > 0)
        .min()
        .orElse(0);
  }
}
