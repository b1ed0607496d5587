package dev.quorate.client.tcc;

import dev.quorate.client.ClientConfig;
import java.time.Duration;

/**
 * The settings of a {@link TccParticipant}.
 *
 * @param workerCount the most confirms and cancels that one instance runs at a time
 * @param callbackLease how long a confirm or a cancel may run before another instance repeats it
 * @param firstCancelRepeatDelay the delay before the cancel of a try that has not returned is
 *     repeated; it doubles with each repetition
 */
public record TccOptions(int workerCount, Duration callbackLease, Duration firstCancelRepeatDelay) {
  public static final TccOptions DEFAULTS =
      new TccOptions(64, Duration.ofSeconds(30), Duration.ofSeconds(1));

  public TccOptions {
    if (workerCount < 1) {
      throw new IllegalArgumentException("workerCount must be positive, but is " + workerCount);
    }
    ClientConfig.convertTimeoutToMs("callbackLease", callbackLease);
    ClientConfig.convertTimeoutToMs("firstCancelRepeatDelay", firstCancelRepeatDelay);
  }
}
