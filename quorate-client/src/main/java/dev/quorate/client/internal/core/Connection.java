package dev.quorate.client.internal.core;

import dev.quorate.protocol.wire.ReplyBatch;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.Welcome;
import java.nio.ByteBuffer;

/** An ordered stream of frames to one node. All calls, in both directions, are on the loop. */
public interface Connection {
  /**
   * Sends an encoded {@link RequestBatch} as one frame. The buffer is valid only during the call.
   * Allowed only after the {@link Welcome}.
   */
  void send(ByteBuffer requests);

  /** Closes the connection. Its listener is not called again. */
  void close();

  /**
   * Returns whether the Welcome is outstanding while the node completes other handshakes of this
   * process. The node is then busy and not silent, and more connections would only slow it.
   */
  default boolean isDelayedByOtherHandshakes() {
    return false;
  }

  /** Receives the events of one connection. */
  interface Listener {
    void handleWelcome(Welcome welcome);

    void handleReplies(ReplyBatch replies);

    /** Reports that the connection failed, could not be made or was closed by the node. */
    void handleClosed(String reason);
  }
}
