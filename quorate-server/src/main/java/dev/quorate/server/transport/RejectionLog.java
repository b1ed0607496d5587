package dev.quorate.server.transport;

import io.netty.channel.Channel;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports rejected connections, without letting a storm of them fill the log. */
final class RejectionLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(RejectionLog.class);
  private static final long MIN_INTERVAL_MS = 10_000;
  private static final int MAX_REASON_LENGTH = 300;
  private static final Pattern NON_PRINTABLE = Pattern.compile("\\P{Print}");

  private long nextReportMs = Long.MIN_VALUE;
  private long omittedCount;

  synchronized void reportRejection(Channel channel, String reason) {
    long nowMs = EventLoop.getMonotonicTimeMs();
    if (nowMs < nextReportMs) {
      omittedCount++;
      return;
    }
    String shortReason = reason.substring(0, Math.min(reason.length(), MAX_REASON_LENGTH));
    LOGGER.warn(
        "Rejected a connection from {}: {} ({} others since the last report)",
        channel.remoteAddress(),
        NON_PRINTABLE.matcher(shortReason).replaceAll("?"),
        omittedCount);
    nextReportMs = nowMs + MIN_INTERVAL_MS;
    omittedCount = 0;
  }
}
