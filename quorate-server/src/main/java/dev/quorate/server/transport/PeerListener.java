package dev.quorate.server.transport;

import dev.quorate.server.core.LoopCore;
import dev.quorate.server.core.PeerMessageCodec;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The receiving end of a {@link PeerLink}. It echoes pings, and sends empty frames, which
 * acknowledge that bytes have arrived since the previous one.
 */
final class PeerListener implements FrameListener {
  /** Shorter than any message. */
  static final byte[] PING = {0};

  private static final byte[] ACKNOWLEDGEMENT = {};

  private final FramedChannel channel;
  private final LoopCore core;
  private final int peerNodeId;
  private long acknowledgedReadCount;

  PeerListener(FramedChannel channel, LoopCore core, int peerNodeId) {
    this.channel = channel;
    this.core = core;
    this.peerNodeId = peerNodeId;
  }

  @Override
  public int getMaxFrameBytes() {
    return PeerMessageCodec.MAX_FRAME_BYTES;
  }

  @Override
  public void handleFrame(ByteBuffer frame) throws IOException {
    if (frame.remaining() == PING.length) {
      channel.sendFrame(PING, PING.length);
    } else {
      core.handleMessage(PeerMessageCodec.decode(peerNodeId, frame));
    }
  }

  @Override
  public void checkTimeouts(long nowMs) {
    if (core.isNodeRemoved(peerNodeId)) {
      channel.close("node " + peerNodeId + " was removed from the cluster");
    } else if (channel.getReadCount() != acknowledgedReadCount
        && channel.getChannel().isWritable()) {
      acknowledgedReadCount = channel.getReadCount();
      channel.sendFrame(ACKNOWLEDGEMENT, 0);
    }
  }
}
