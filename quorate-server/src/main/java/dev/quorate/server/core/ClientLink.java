package dev.quorate.server.core;

import dev.quorate.protocol.wire.ReplyBatch;

/** The transport under a {@link ClientSession}. No method calls back before it returns. */
public interface ClientLink {
  /** Sends one frame at the end of the turn. Does nothing once the link is closed. */
  void send(ReplyBatch replies);

  /** Stops or resumes the delivery of request batches, which pushes back on the client. */
  void setReadingPaused(boolean isPaused);

  /** Closes the link after the frames sent so far, and delivers no further request batch. */
  void closeAfterFlush();

  /** Closes the link at once, because the client violated the protocol. */
  void close(String reason);
}
