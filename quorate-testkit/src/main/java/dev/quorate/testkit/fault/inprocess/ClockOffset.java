package dev.quorate.testkit.fault.inprocess;

/**
 * The offset that {@link ClockStepAgent} adds to the wall clock. The agent puts this class on the
 * boot class path, so it must not refer to any other class of the project.
 */
public final class ClockOffset {
  private static volatile long offsetMs;

  private ClockOffset() {}

  public static void setOffsetMs(long newOffsetMs) {
    offsetMs = newOffsetMs;
  }

  public static long shiftMilliseconds(long timeMs) {
    return timeMs + offsetMs;
  }

  /** Shifts the result of {@code VM.getNanoTimeAdjustment}, for which -1 means out of range. */
  public static long shiftNanoseconds(long adjustmentNs) {
    return adjustmentNs == -1 ? -1 : adjustmentNs + offsetMs * 1_000_000;
  }
}
