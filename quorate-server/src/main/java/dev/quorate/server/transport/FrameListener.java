package dev.quorate.server.transport;

import java.io.IOException;
import java.nio.ByteBuffer;

/** One stage of the protocol of a {@link FramedChannel}. All calls run on the channel's loop. */
interface FrameListener {
  /** For a channel that is between two stages, or has finished its last. */
  FrameListener IGNORE_ALL =
      new FrameListener() {
        @Override
        public int getMaxFrameBytes() {
          return 0;
        }

        @Override
        public void handleFrame(ByteBuffer frame) {}
      };

  /** Returns the largest frame that this stage accepts, without its length prefix. */
  int getMaxFrameBytes();

  /**
   * Handles one frame, whose bytes are valid only during the call.
   *
   * @throws IOException if the frame is invalid, which closes the channel
   */
  void handleFrame(ByteBuffer frame) throws IOException;

  /** Called every {@link EventLoop#TIMEOUT_CHECK_INTERVAL_MS}. */
  default void checkTimeouts(long nowMs) {}

  default void handleWritabilityChanged() {}

  /** Called once, when the channel has closed for any reason. */
  default void handleClosed() {}
}
