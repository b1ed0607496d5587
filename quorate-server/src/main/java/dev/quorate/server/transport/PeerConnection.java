package dev.quorate.server.transport;

import dev.quorate.protocol.Timeouts;
import dev.quorate.protocol.wire.NodeProcess;
import dev.quorate.server.core.PeerMessage;
import dev.quorate.server.core.PeerMessageCodec;
import dev.quorate.server.wire.Directory;
import io.netty.channel.WriteBufferWaterMark;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Either end of an established connection between two nodes. It carries messages in both
 * directions, so TCP's acknowledgements need no segments of their own. It drops messages rather
 * than buffer without bound: every sender retransmits.
 *
 * <p>TCP retransmits with a growing delay, so a connection can stay silent long after a partition
 * has healed. Each end therefore acknowledges its input with an empty frame, and closes a
 * connection on which its messages get no response.
 */
final class PeerConnection implements FrameListener {
  /** Precedes TCP's third retransmission, after which it would stay silent for nearly 2 s. */
  private static final long RESPONSE_TIMEOUT_MS = Timeouts.OUTAGE_MS;

  /**
   * The peer acknowledges at each of its timeout checks, so this is two missed acknowledgements.
   */
  static final long SUSPICION_TIMEOUT_MS = 2 * EventLoop.TIMEOUT_CHECK_INTERVAL_MS;

  private static final WriteBufferWaterMark UNSENT_BYTES_LIMIT =
      new WriteBufferWaterMark(16 << 20, 32 << 20);
  private static final long NOT_WAITING = Long.MAX_VALUE;

  /** No message has this type. The answer to a ping adds the nanoseconds for which it was held. */
  private static final byte PING_TYPE = 0;

  private static final int PING_ANSWER_BYTES = Byte.BYTES + Long.BYTES;

  private final FramedChannel channel;
  private final PeerLinks.Listener listener;
  private final PeerProcesses processes;
  private final int peerNodeId;
  private final NodeProcess peerProcess;
  private final Consumer<PeerConnection> firstMessageHandler;
  private final RoundTripEstimator roundTrip = new RoundTripEstimator();
  private Consumer<String> closeHandler = _ -> {};
  private long waitingSinceMs = NOT_WAITING;
  private long lastInputMs = EventLoop.getMonotonicTimeMs();
  private long handledReadCount;
  private long handledRefusalCount;
  private long pingArrivalNanos;
  private int sentRevocationCount;
  private boolean isPingUnanswered;
  private boolean isAcknowledgementDue;
  private boolean hasReceivedMessage;

  /**
   * The cluster's format version excludes an earlier release only from opening a connection. One
   * that starts on an empty disk must still read the log entry that makes it exit.
   */
  private boolean readsCompactMessages;

  /** {@code firstMessageHandler} does not run for a connection that carries only bulk messages. */
  PeerConnection(
      FramedChannel channel,
      PeerLinks.Listener listener,
      PeerProcesses processes,
      int peerNodeId,
      NodeProcess peerProcess,
      boolean isOpenedByPeer,
      Consumer<PeerConnection> firstMessageHandler) {
    this.channel = channel;
    this.listener = listener;
    this.processes = processes;
    this.peerNodeId = peerNodeId;
    this.peerProcess = peerProcess;
    handledRefusalCount = processes.getRefusalCount(peerNodeId);
    processes.addConnection(peerNodeId, peerProcess);
    channel
        .getChannel()
        .closeFuture()
        .addListener(_ -> processes.removeConnection(peerNodeId, peerProcess));
    readsCompactMessages = isOpenedByPeer;
    this.firstMessageHandler = firstMessageHandler;
    handledReadCount = channel.getReadCount();
    channel.getChannel().config().setWriteBufferWaterMark(UNSENT_BYTES_LIMIT);
  }

  /** Sets the recipient of the reason for which the connection closes. */
  void setCloseHandler(Consumer<String> handler) {
    closeHandler = handler;
  }

  boolean isOpen() {
    return channel.getChannel().isOpen();
  }

  boolean isIdle() {
    return EventLoop.getMonotonicTimeMs() - lastInputMs > FramedChannel.IDLE_TIMEOUT_MS / 2;
  }

  boolean isResponseOverdue() {
    return waitingSinceMs < EventLoop.getMonotonicTimeMs() - SUSPICION_TIMEOUT_MS;
  }

  int getRoundTripUs() {
    return roundTrip.getRoundTripUs();
  }

  /** Pings and their answers share the write of a message, so they cost no segment or wake-up. */
  void sendMessage(PeerMessage message) {
    if (!channel.getChannel().isWritable()) {
      return;
    }
    sendNewRevocations();
    sendFrame(
        !readsCompactMessages && message instanceof PeerMessage.Raft raft
            ? new PeerMessage.Raft(raft.message(), /* isCompact= */ false)
            : message);
    long nowNanos = System.nanoTime();
    if (roundTrip.tryStartPing(nowNanos)) {
      channel.sendFrame(Byte.BYTES, output -> output.put(PING_TYPE));
    }
    if (isPingUnanswered) {
      isPingUnanswered = false;
      channel.sendFrame(
          PING_ANSWER_BYTES, output -> output.put(PING_TYPE).putLong(nowNanos - pingArrivalNanos));
    }
    if (waitingSinceMs == NOT_WAITING) {
      waitingSinceMs = EventLoop.getMonotonicTimeMs();
    }
  }

  @Override
  public int getMaxFrameBytes() {
    return PeerMessageCodec.MAX_FRAME_BYTES;
  }

  @Override
  public void handleFrame(ByteBuffer frame) throws IOException {
    recordInput();
    if (!frame.hasRemaining()) {
      return;
    }
    isAcknowledgementDue = true;
    if (frame.get(frame.position()) != PING_TYPE) {
      handleMessage(PeerMessageCodec.decode(peerNodeId, frame));
    } else if (frame.remaining() == PING_ANSWER_BYTES) {
      roundTrip.recordPingResponse(
          System.nanoTime() - frame.getLong(frame.position() + Byte.BYTES));
    } else {
      isPingUnanswered = true;
      pingArrivalNanos = System.nanoTime();
    }
  }

  @Override
  public void checkTimeouts(long nowMs) {
    if (channel.getReadCount() != handledReadCount) {
      // A part of a large frame has arrived.
      recordInput();
      isAcknowledgementDue = true;
    }
    probeAfterRefusal(nowMs);
    Optional<String> refusal = processes.findRefusal(peerNodeId, peerProcess);
    if (listener.isNodeRemoved(peerNodeId)) {
      channel.close("node " + peerNodeId + " was removed from the cluster");
    } else if (refusal.isPresent()) {
      channel.close(refusal.get());
    } else if (waitingSinceMs < nowMs - RESPONSE_TIMEOUT_MS) {
      channel.close("no response for " + RESPONSE_TIMEOUT_MS + " ms");
    } else if (isAcknowledgementDue && channel.getChannel().isWritable()) {
      isAcknowledgementDue = false;
      channel.sendFrame(new byte[0], 0);
    }
  }

  @Override
  public void handleClosed() {
    closeHandler.accept(channel.getCloseReason());
  }

  /** An idle connection to a machine that has failed must not exclude another process. */
  private void probeAfterRefusal(long nowMs) {
    long refusalCount = processes.getRefusalCount(peerNodeId);
    if (refusalCount != handledRefusalCount) {
      handledRefusalCount = refusalCount;
      channel.sendFrame(Byte.BYTES, output -> output.put(PING_TYPE));
      waitingSinceMs = Math.min(waitingSinceMs, nowMs);
    }
  }

  /** Every quorum has a holder, so no leader gets its votes or commits without the revocation. */
  private void sendNewRevocations() {
    List<String> revocations = listener.listRevocations();
    if (revocations.size() != sentRevocationCount) {
      sentRevocationCount = revocations.size();
      // The sender's id is not encoded; the recipient takes it from the connection.
      sendFrame(
          new PeerMessage.Gossip(
              /* senderNodeId= */ 0,
              Directory.newBuilder().addAllRevokedSerialNumbers(revocations).build()));
    }
  }

  private void sendFrame(PeerMessage message) {
    channel.sendFrame(
        PeerMessageCodec.getEncodedSize(message),
        output -> PeerMessageCodec.encode(message, output));
  }

  private void recordInput() {
    handledReadCount = channel.getReadCount();
    lastInputMs = EventLoop.getMonotonicTimeMs();
    // While the output is blocked no message is sent, so none would start the timeout again.
    waitingSinceMs = channel.getChannel().isWritable() ? NOT_WAITING : lastInputMs;
  }

  private void handleMessage(PeerMessage message) {
    readsCompactMessages |= message instanceof PeerMessage.Raft raft && raft.isCompact();
    if (!hasReceivedMessage && !message.isBulk()) {
      hasReceivedMessage = true;
      firstMessageHandler.accept(this);
    }
    listener.handleMessage(message);
  }
}
