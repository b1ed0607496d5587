package dev.quorate.server.transport;

import dev.quorate.server.core.LoopCore;

/**
 * Delays a starting node's incoming peers until it knows whether their certificates are revoked. A
 * certificate that has answered at its node's address is exempt, since the revocations come from
 * there.
 */
final class StartupPeers {
  /** Then every peer is read, because all the others may have new addresses. */
  private static final long MAX_DELAY_MS = 10_000;

  private final long deadlineMs = EventLoop.getMonotonicTimeMs() + MAX_DELAY_MS;

  /** Resumes the paused {@code channel}, or closes it. It runs on the channel's {@code loop}. */
  void resumeWhenVerified(FramedChannel channel, EventLoop loop) {
    RevocationFilter filter = channel.getChannel().pipeline().get(RevocationFilter.class);
    if (!channel.getChannel().isOpen()) {
      return;
    }
    if (filter != null && filter.isUnverified() && EventLoop.getMonotonicTimeMs() < deadlineMs) {
      loop.scheduleOnce(() -> resumeWhenVerified(channel, loop), LoopCore.TICK_INTERVAL_MS);
    } else if (filter != null && filter.isCertificateRevoked()) {
      channel.close("its certificate is revoked");
    } else {
      channel.setReadingPaused(false);
    }
  }
}
