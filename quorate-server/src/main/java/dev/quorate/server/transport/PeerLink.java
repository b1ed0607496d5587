package dev.quorate.server.transport;

import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.Framing;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.Timeouts;
import dev.quorate.protocol.wire.Hello;
import dev.quorate.protocol.wire.Topology;
import dev.quorate.protocol.wire.Welcome;
import dev.quorate.server.config.NodeEndpoint;
import dev.quorate.server.core.PeerMessage;
import dev.quorate.server.core.PeerMessageCodec;
import dev.quorate.server.security.Identity;
import dev.quorate.server.wire.Directory;
import dev.quorate.server.wire.NodeRecord;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One thread's way to send to one peer. It connects when there is something to send, unless it was
 * given a connection that the peer opened.
 */
final class PeerLink implements FrameListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerLink.class);
  private static final long HANDSHAKE_TIMEOUT_MS = Timeouts.HANDSHAKE_MS;

  private static final long RECONNECT_DELAY_MS = Timeouts.RETRY_MS;
  private static final long REFUSED_RECONNECT_DELAY_MS = Timeouts.OUTAGE_MS;
  private static final int MAX_QUEUED_BYTES = 1 << 20;
  private static final long NO_HANDSHAKE = Long.MAX_VALUE;

  private final NodeContext context;
  private final EventLoop loop;
  private final PeerLinks.Listener listener;
  private final int threadIndex;
  private final NodeEndpoint peer;
  private final Runnable disconnectionHandler;
  private final List<PeerMessage> queuedMessages = new ArrayList<>();

  private @Nullable PeerConnection connection;

  /** The channel that this link has opened, during and after its handshake. */
  private @Nullable FramedChannel channel;

  private boolean isConnecting;
  private int queuedBytes;
  private long handshakeStartMs = NO_HANDSHAKE;
  private long reconnectDelayMs;
  private boolean hasConnectionFailed;
  private String reportedFailure = "";

  /** {@code disconnectionHandler} runs when an established connection ends unexpectedly. */
  PeerLink(
      NodeContext context,
      EventLoop loop,
      PeerLinks.Listener listener,
      int threadIndex,
      NodeEndpoint peer,
      Runnable disconnectionHandler) {
    this.context = context;
    this.loop = loop;
    this.listener = listener;
    this.threadIndex = threadIndex;
    this.peer = peer;
    this.disconnectionHandler = disconnectionHandler;
  }

  NodeEndpoint getPeer() {
    return peer;
  }

  /** Returns whether the last connection failed, or the peer's response is overdue. */
  boolean isFailing() {
    return hasConnectionFailed
        || handshakeStartMs < EventLoop.getMonotonicTimeMs() - PeerConnection.SUSPICION_TIMEOUT_MS
        || (connection != null && connection.isResponseOverdue());
  }

  int getRoundTripUs() {
    return connection == null ? 0 : connection.getRoundTripUs();
  }

  /** Sends on {@code accepted}, which the peer has opened, and closes this link's own channel. */
  void adoptConnection(PeerConnection accepted) {
    if (connection != null) {
      connection.setCloseHandler(_ -> {});
    }
    if (channel != null) {
      channel.setListener(FrameListener.IGNORE_ALL);
      channel.closeAfterFlush();
      channel = null;
    }
    useConnection(accepted);
  }

  void sendMessage(PeerMessage message) {
    if (connection != null) {
      connection.sendMessage(message);
      return;
    }
    if (queuedBytes < MAX_QUEUED_BYTES) {
      queuedMessages.add(message);
      queuedBytes += PeerMessageCodec.getEncodedSize(message);
    }
    if (!isConnecting) {
      isConnecting = true;
      loop.scheduleOnce(this::resolveAndConnect, reconnectDelayMs);
    }
  }

  @Override
  public int getMaxFrameBytes() {
    return Limits.MAX_FRAME_BYTES;
  }

  @Override
  public void handleFrame(ByteBuffer frame) throws IOException {
    FramedChannel opened = Objects.requireNonNull(channel);
    reconnectDelayMs = REFUSED_RECONNECT_DELAY_MS;
    Welcome welcome = Welcome.parseFrom(frame);
    verifyWelcome(welcome, opened.readIdentity());
    PeerConnection established =
        new PeerConnection(
            opened,
            listener,
            context.processes(),
            peer.id(),
            welcome.getProcess(),
            /* isOpenedByPeer= */ false,
            _ -> {});
    opened.setListener(established);
    useConnection(established);
  }

  @Override
  public void checkTimeouts(long nowMs) {
    if (channel != null && handshakeStartMs < nowMs - HANDSHAKE_TIMEOUT_MS) {
      channel.close("no response for " + HANDSHAKE_TIMEOUT_MS + " ms");
    }
  }

  @Override
  public void handleClosed() {
    handleFailure(Objects.requireNonNull(channel).getCloseReason());
  }

  private void useConnection(PeerConnection established) {
    connection = established;
    isConnecting = false;
    handshakeStartMs = NO_HANDSHAKE;
    reconnectDelayMs = 0;
    hasConnectionFailed = false;
    reportedFailure = "";
    established.setCloseHandler(
        reason -> {
          if (established.isIdle()) {
            resetConnection();
          } else {
            handleFailure(reason);
            disconnectionHandler.run();
          }
        });
    queuedMessages.forEach(established::sendMessage);
    clearQueue();
  }

  private void resolveAndConnect() {
    context
        .backgroundExecutor()
        .execute(
            () -> {
              InetSocketAddress address = context.sockets().resolvePeerAddress(peer.address());
              loop.execute(() -> connect(address));
            });
  }

  private void connect(InetSocketAddress address) {
    if (!isConnecting || channel != null) {
      return; // A connection was adopted after this attempt was scheduled.
    }
    reconnectDelayMs = RECONNECT_DELAY_MS;
    if (address.isUnresolved()) {
      reconnectDelayMs = REFUSED_RECONNECT_DELAY_MS;
      handleFailure("the host name is unknown");
      return;
    }
    Channel socket;
    try {
      socket = SocketProvider.createOutgoingChannel();
    } catch (ChannelException e) {
      handleFailure(e.toString());
      return;
    }
    socket.attr(ChannelCustomizer.PURPOSE).set(Hello.Purpose.PEER);
    // TCP repeats a SYN only after a second, which would delay a majority that needs this link.
    socket.config().setConnectTimeoutMillis(context.config().raft().electionTimeoutMs() * 3 / 2);
    context.sockets().prepareChannel(socket, /* isOutgoing= */ true);
    FramedChannel connecting = new FramedChannel(socket, loop, this);
    channel = connecting;
    connecting.register();
    handshakeStartMs = EventLoop.getMonotonicTimeMs();
    socket
        .connect(address)
        .addListener(
            attempt -> {
              if (attempt.isSuccess()) {

                connecting.sendFrame(createHello());
              } else {
                connecting.close(String.valueOf(attempt.cause().getMessage()));
              }
            });
  }

  private Hello createHello() {
    return Hello.newBuilder()
        .setProtocolVersion(Framing.PROTOCOL_VERSION)
        .setMaxFormatVersion(FormatVersions.LATEST)
        .setPurpose(Hello.Purpose.PEER)
        .setClusterId(context.config().cluster().id())
        .setNodeId(context.config().nodeId())
        .setEventLoopIndex(threadIndex)
        .setProcess(context.processes().getOwnProcess())
        .build();
  }

  private void verifyWelcome(Welcome welcome, Optional<Identity> identity) throws IOException {
    if (identity.isPresent() && !identity.get().equals(new Identity.Node(peer.id()))) {
      throw new IOException("Its certificate is for " + identity.get().toUris());
    }
    if (welcome.getIsNodeRemoved()) {
      NodeRecord removal =
          NodeRecord.newBuilder().setNodeId(context.config().nodeId()).setIsRemoved(true).build();
      listener.handleMessage(
          new PeerMessage.Gossip(peer.id(), Directory.newBuilder().addNodes(removal).build()));
    }
    if (!welcome.getRefusal().isEmpty()) {
      throw new IOException(welcome.getRefusal());
    }
    if (welcome.getNodeId() != peer.id()) {
      throw new IOException("Node " + welcome.getNodeId() + " answers at that address");
    }
    Topology topology = welcome.getTopology();
    int groupCount =
        topology.getFoundingGroupCount() == 0
            ? topology.getGroupsCount()
            : topology.getFoundingGroupCount();
    if (groupCount != context.config().cluster().groupCount()) {
      throw new IOException("Its cluster.group_count is " + groupCount + ", which differs");
    }
    Optional<String> refusal =
        context.processes().checkNewConnection(peer.id(), welcome.getProcess());
    if (refusal.isPresent()) {
      throw new IOException(refusal.get());
    }
  }

  private void handleFailure(String reason) {
    hasConnectionFailed = true;
    // Every thread has a link to the peer, and one report is enough.
    if (threadIndex == 0 && !reason.equals(reportedFailure)) {
      reportedFailure = reason;
      LOGGER.info("No connection to node {} at {}: {}", peer.id(), peer.address(), reason);
    }
    resetConnection();
  }

  private void resetConnection() {
    connection = null;
    channel = null;
    isConnecting = false;
    handshakeStartMs = NO_HANDSHAKE;
    clearQueue();
  }

  private void clearQueue() {
    queuedMessages.clear();
    queuedBytes = 0;
  }
}
