package dev.quorate.client.tcc;

import org.jspecify.annotations.Nullable;

/**
 * The failures of one branch's confirm or cancel since its last success.
 *
 * @param tryState that of the branch. The failures no longer count once it changes, because the
 *     cancel then has another result to reverse
 * @param retryTimeMs in the time of {@link TccStore#readTimeMs}
 * @param exception the class and the message of the latest failure
 */
public record CallbackFailure(
    BranchRecord.TryState tryState,
    Callback callback,
    State state,
    int failureCount,
    long retryTimeMs,
    String exception) {
  private static final long FIRST_RETRY_DELAY_MS = 100;
  private static final long MAX_RETRY_DELAY_MS = 60_000;

  /** The names are part of the stored format. */
  public enum Callback {
    CONFIRM,
    CANCEL
  }

  /** The names are part of the stored format. */
  public enum State {
    /** The callback runs again at the retry time. */
    RETRYING,
    /** It has thrown {@link PermanentFailureException}, and waits for an operator. */
    PERMANENT,
    /** An operator has ended it, so it counts as done. */
    SKIPPED
  }

  static CallbackFailure createNext(
      @Nullable CallbackFailure previous,
      BranchRecord record,
      Callback callback,
      Exception exception,
      long nowMs) {
    int earlierCount = previous == null ? 0 : previous.failureCount;
    return new CallbackFailure(
        record.tryState(),
        callback,
        exception instanceof PermanentFailureException ? State.PERMANENT : State.RETRYING,
        earlierCount + 1,
        nowMs + Math.min(MAX_RETRY_DELAY_MS, FIRST_RETRY_DELAY_MS << Math.min(earlierCount, 16)),
        exception.toString());
  }

  /** A retry time beyond the longest delay shows that the clock was set back. */
  boolean isDelayed(long nowMs) {
    return state == State.PERMANENT
        || (state == State.RETRYING
            && nowMs < retryTimeMs
            && retryTimeMs - nowMs <= 2 * MAX_RETRY_DELAY_MS);
  }
}
