package dev.quorate.coordinator.leader.context;

import dev.quorate.protocol.Limits;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs what needs an operator, at a rate that stays readable in a storm. Counters miss nothing. */
public final class AlertLog {
  private static final Logger LOG = LoggerFactory.getLogger(AlertLog.class);
  private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}]");
  private static final long WINDOW_MS = 10_000;
  private static final int MAX_ALERTS_PER_WINDOW = 20;

  private long windowEndMs;
  private int alertCount;

  /** Shortens text from a client to the length that a node retains. */
  public static String truncate(String text) {
    return text.substring(0, Math.min(text.length(), Limits.MAX_DESCRIPTION_LENGTH));
  }

  /** Logs {@code message} on one line, whatever text from clients it contains. */
  public void raise(long nowMs, String message) {
    if (nowMs >= windowEndMs) {
      windowEndMs = nowMs + WINDOW_MS;
      alertCount = 0;
    }
    if (++alertCount <= MAX_ALERTS_PER_WINDOW) {
      LOG.warn("{}", CONTROL_CHARACTER.matcher(message).replaceAll(" "));
    } else if (alertCount == MAX_ALERTS_PER_WINDOW + 1) {
      LOG.warn("Further alerts of this group are omitted for {} ms", windowEndMs - nowMs);
    }
  }
}
