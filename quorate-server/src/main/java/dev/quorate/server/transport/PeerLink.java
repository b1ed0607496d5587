package dev.quorate.server.transport;

import dev.quorate.protocol.Framing;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.wire.Hello;
import dev.quorate.protocol.wire.Welcome;
import dev.quorate.server.config.NodeEndpoint;
import dev.quorate.server.core.PeerMessage;
import dev.quorate.server.core.PeerMessageCodec;
import dev.quorate.server.security.Identity;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.WriteBufferWaterMark;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One loop's outgoing connection to one peer. It connects when there is something to send, and
 * drops messages rather than buffer without bound: every sender retransmits.
 *
 * <p>TCP retransmits with a growing delay, so a connection can stay silent long after a partition
 * has healed. The link therefore replaces a connection on which the peer acknowledges nothing.
 */
final class PeerLink implements FrameListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerLink.class);
  private static final long HANDSHAKE_TIMEOUT_MS = 2_000;

  /** Precedes TCP's third retransmission, after which it would stay silent for nearly 2 s. */
  private static final long ACKNOWLEDGEMENT_TIMEOUT_MS = 1_000;

  /**
   * The peer acknowledges at each of its timeout checks, so this is two missed acknowledgements.
   */
  private static final long SUSPICION_TIMEOUT_MS = 2 * EventLoop.TIMEOUT_CHECK_INTERVAL_MS;

  private static final long RECONNECT_DELAY_MS = 50;
  private static final long REFUSED_RECONNECT_DELAY_MS = 1_000;
  private static final int MAX_QUEUED_BYTES = 1 << 20;
  private static final WriteBufferWaterMark UNSENT_BYTES_LIMIT =
      new WriteBufferWaterMark(16 << 20, 32 << 20);
  private static final long NOT_WAITING = Long.MAX_VALUE;

  private enum State {
    DISCONNECTED,
    CONNECTING,
    CONNECTED
  }

  private final NodeContext context;
  private final EventLoop loop;
  private final int loopIndex;
  private final NodeEndpoint peer;
  private final Runnable disconnectionHandler;
  private final List<PeerMessage> queuedMessages = new ArrayList<>();

  private RoundTripEstimator roundTrip = new RoundTripEstimator();
  private State state = State.DISCONNECTED;
  private @Nullable FramedChannel channel;
  private int queuedBytes;
  private long waitingSinceMs = NOT_WAITING;
  private long lastResponseMs;
  private long reconnectDelayMs;
  private boolean hasConnectionFailed;
  private String reportedFailure = "";

  /** {@code disconnectionHandler} runs when an established connection ends unexpectedly. */
  PeerLink(
      NodeContext context,
      EventLoop loop,
      int loopIndex,
      NodeEndpoint peer,
      Runnable disconnectionHandler) {
    this.context = context;
    this.loop = loop;
    this.loopIndex = loopIndex;
    this.peer = peer;
    this.disconnectionHandler = disconnectionHandler;
  }

  NodeEndpoint getPeer() {
    return peer;
  }

  /** Returns whether the last connection failed, or the peer's acknowledgement is overdue. */
  boolean isFailing() {
    return hasConnectionFailed
        || waitingSinceMs < EventLoop.getMonotonicTimeMs() - SUSPICION_TIMEOUT_MS;
  }

  int getRoundTripUs() {
    return roundTrip.getRoundTripUs();
  }

  void sendMessage(PeerMessage message) {
    int sizeBytes = PeerMessageCodec.getEncodedSize(message);
    if (state == State.CONNECTED && channel != null) {
      if (channel.getChannel().isWritable()) {
        channel.sendFrame(sizeBytes, output -> PeerMessageCodec.encode(message, output));
        if (roundTrip.tryStartPing(System.nanoTime())) {
          channel.sendFrame(PeerListener.PING, PeerListener.PING.length);
        }
        startWaitingForResponse();
      }
      return;
    }
    if (queuedBytes < MAX_QUEUED_BYTES) {
      queuedMessages.add(message);
      queuedBytes += sizeBytes;
    }
    if (state == State.DISCONNECTED) {
      state = State.CONNECTING;
      loop.scheduleOnce(this::resolveAndConnect, reconnectDelayMs);
    }
  }

  @Override
  public int getMaxFrameBytes() {
    return Limits.MAX_FRAME_BYTES;
  }

  @Override
  public void handleFrame(ByteBuffer frame) throws IOException {
    waitingSinceMs = NOT_WAITING;
    lastResponseMs = EventLoop.getMonotonicTimeMs();
    if (state == State.CONNECTING && channel != null) {
      reconnectDelayMs = REFUSED_RECONNECT_DELAY_MS;
      verifyWelcome(Welcome.parseFrom(frame), channel.readIdentity());
      reconnectDelayMs = 0;
      state = State.CONNECTED;
      hasConnectionFailed = false;
      reportedFailure = "";
      queuedMessages.forEach(this::sendMessage);
      clearQueue();
    } else if (frame.hasRemaining()) {
      roundTrip.recordPingResponse(System.nanoTime());
    }
  }

  @Override
  public void checkTimeouts(long nowMs) {
    if (channel == null) {
      return;
    }
    long timeoutMs = state == State.CONNECTED ? ACKNOWLEDGEMENT_TIMEOUT_MS : HANDSHAKE_TIMEOUT_MS;
    if (waitingSinceMs < nowMs - timeoutMs) {
      channel.close("no response for " + timeoutMs + " ms");
    } else if (state == State.CONNECTED
        && nowMs - lastResponseMs > FramedChannel.IDLE_TIMEOUT_MS / 2) {
      // Closing before the peer does keeps the end of an idle link from looking like a crash.
      channel.setListener(FrameListener.IGNORE_ALL);
      channel.close("the link is idle");
      resetConnection();
    }
  }

  @Override
  public void handleClosed() {
    boolean wasConnected = state == State.CONNECTED;
    if (channel != null) {
      handleFailure(channel.getCloseReason());
    }
    if (wasConnected) {
      disconnectionHandler.run();
    }
  }

  private void resolveAndConnect() {
    context
        .backgroundExecutor()
        .execute(
            () -> {
              InetSocketAddress address = peer.address().resolve();
              loop.execute(() -> connect(address));
            });
  }

  private void connect(InetSocketAddress address) {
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
    socket.config().setWriteBufferWaterMark(UNSENT_BYTES_LIMIT);
    // TCP repeats a SYN only after a second, which would delay a majority that needs this link.
    socket.config().setConnectTimeoutMillis(context.config().raft().electionTimeoutMs() * 3 / 2);
    context.sockets().prepareChannel(socket, /* isOutgoing= */ true);
    FramedChannel connecting = new FramedChannel(socket, loop, this);
    channel = connecting;
    connecting.register();
    startWaitingForResponse();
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
        .setPurpose(Hello.Purpose.PEER)
        .setClusterId(context.config().cluster().id())
        .setNodeId(context.config().nodeId())
        .setEventLoopIndex(loopIndex)
        .build();
  }

  private void verifyWelcome(Welcome welcome, Optional<Identity> identity) throws IOException {
    if (identity.isPresent() && !identity.get().equals(new Identity.Node(peer.id()))) {
      throw new IOException("Its certificate is for " + identity.get().toUris());
    }
    if (!welcome.getRefusal().isEmpty()) {
      throw new IOException(welcome.getRefusal());
    }
    if (welcome.getNodeId() != peer.id()) {
      throw new IOException("Node " + welcome.getNodeId() + " answers at that address");
    }
    int groupCount = welcome.getTopology().getGroupsCount();
    if (groupCount != context.config().cluster().groupCount()) {
      throw new IOException("Its cluster.group_count is " + groupCount + ", which differs");
    }
  }

  private void startWaitingForResponse() {
    if (waitingSinceMs == NOT_WAITING) {
      waitingSinceMs = EventLoop.getMonotonicTimeMs();
    }
  }

  private void handleFailure(String reason) {
    hasConnectionFailed = true;
    // Every loop has a link to the peer, and one report is enough.
    if (loopIndex == 0 && !reason.equals(reportedFailure)) {
      reportedFailure = reason;
      LOGGER.info("No connection to node {} at {}: {}", peer.id(), peer.address(), reason);
    }
    resetConnection();
  }

  private void resetConnection() {
    state = State.DISCONNECTED;
    channel = null;
    roundTrip = new RoundTripEstimator();
    waitingSinceMs = NOT_WAITING;
    clearQueue();
  }

  private void clearQueue() {
    queuedMessages.clear();
    queuedBytes = 0;
  }
}
