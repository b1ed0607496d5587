package dev.quorate.testkit.participant;

/** The injected faults of one instance. Any thread may set them, and they apply at once. */
public final class InstanceFaults {
  private volatile boolean isPhaseTwoBlocked;
  private volatile boolean isDatabaseUnreachable;
  private volatile long commitDelayUs;

  /** Delays each local commit of phase one and phase two, as a slow fsync does. */
  public void setCommitDelayMs(long delayMs) {
    commitDelayUs = 1_000 * delayMs;
  }

  public long getCommitDelayUs() {
    return commitDelayUs;
  }

  /** Makes the instance fail every phase-two batch while its branches still succeed. */
  public void setPhaseTwoBlocked(boolean isBlocked) {
    isPhaseTwoBlocked = isBlocked;
  }

  /** Makes every access of the instance to its database fail. */
  public void setDatabaseUnreachable(boolean isUnreachable) {
    isDatabaseUnreachable = isUnreachable;
  }

  public boolean isPhaseTwoBlocked() {
    return isPhaseTwoBlocked;
  }

  public boolean isDatabaseUnreachable() {
    return isDatabaseUnreachable;
  }
}
