package dev.quorate.coordinator.leader.phasetwo;

import dev.quorate.coordinator.leader.phasetwo.PhaseTwoBacklog.Claim;
import dev.quorate.protocol.Timeouts;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bisects a claim that keeps failing although the database is reachable. So an order that fails its
 * whole batch, as by ending the connection, is retried alone and does not block the others.
 */
final class FailedClaims {
  /** An empty batch succeeds between any two attempts, and each goes to the next instance. */
  private static final int MAX_ATTEMPT_COUNT = 3;

  private static final long RETRY_DELAY_MS = 2 * Timeouts.OUTAGE_MS;

  /** The parts of a failed claim that have not been sent by themselves. */
  private final ArrayDeque<Claim> untriedClaims = new ArrayDeque<>();

  private final ArrayDeque<Claim> isolatedClaims = new ArrayDeque<>();
  private int attemptCount;

  /** It is shared, so that other work gets time however many isolated claims keep failing. */
  private long retryMs;

  /** Counts a failure of the current claim. Returns true if this object has taken the claim. */
  boolean recordFailure(Claim claim, long nowMs) {
    if (++attemptCount < MAX_ATTEMPT_COUNT) {
      return false;
    }
    attemptCount = 0;
    List<Claim> parts = claim.splitWork();
    if (parts.size() > 1) {
      parts.reversed().forEach(untriedClaims::addFirst);
    } else {
      isolatedClaims.addLast(claim);
      retryMs = nowMs + RETRY_DELAY_MS;
    }
    return true;
  }

  void recordSuccess() {
    attemptCount = 0;
  }

  boolean isClaimDue(long nowMs) {
    return !untriedClaims.isEmpty() || (!isolatedClaims.isEmpty() && nowMs >= retryMs);
  }

  /** During the retry delay, an untried claim is due only if {@code isOtherWorkDue} is false. */
  @Nullable Claim takeDueClaim(boolean isOtherWorkDue, long nowMs) {
    if (nowMs < retryMs) {
      return isOtherWorkDue ? null : untriedClaims.poll();
    }
    return untriedClaims.isEmpty() ? isolatedClaims.poll() : untriedClaims.remove();
  }
}
