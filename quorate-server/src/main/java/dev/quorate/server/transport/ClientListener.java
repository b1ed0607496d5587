package dev.quorate.server.transport;

import dev.quorate.protocol.Limits;
import dev.quorate.protocol.wire.Hello;
import dev.quorate.protocol.wire.ReplyBatch;
import dev.quorate.server.core.ClientLink;
import dev.quorate.server.core.ClientSession;
import dev.quorate.server.security.Identity;
import java.nio.ByteBuffer;

/** Connects a client's channel to its session, on the loop of the group that it asked for. */
final class ClientListener implements FrameListener {

  private final ClientSession session;

  ClientListener(
      FramedChannel channel, GroupLoop groupLoop, Hello hello, Identity.Service service) {

    session =
        groupLoop.getCore().openClientSession(hello, service::coversResource, new Link(channel));
  }

  @Override
  public int getMaxFrameBytes() {
    return Limits.MAX_FRAME_BYTES;
  }

  @Override
  public void handleFrame(ByteBuffer frame) {
    byte[] bytes = new byte[frame.remaining()];
    frame.get(bytes);
    session.handleFrame(bytes);
  }

  @Override
  public void handleClosed() {
    session.handleClosed();
  }

  private record Link(FramedChannel channel) implements ClientLink {
    @Override
    public void send(ReplyBatch replies) {
      channel.sendFrame(replies);
    }

    @Override
    public void setReadingPaused(boolean isPaused) {
      channel.setReadingPaused(isPaused);
    }

    @Override
    public void closeAfterFlush() {
      channel.closeAfterFlush();
    }

    @Override
    public void close(String reason) {
      channel.close(reason);
    }
  }
}
