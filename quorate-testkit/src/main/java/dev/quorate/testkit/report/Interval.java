package dev.quorate.testkit.report;

/** A half-open interval of {@link dev.quorate.testkit.history.HistoryClock} time. */
public record Interval(long startUs, long endUs) {

  public long getDurationUs() {
    return endUs - startUs;
  }

  public boolean containsTime(long timeUs) {
    return startUs <= timeUs && timeUs < endUs;
  }

  /** Returns whether this interval has a time in common with {@code [fromUs, toUs]}. */
  public boolean overlapsRange(long fromUs, long toUs) {
    return startUs <= toUs && fromUs < endUs;
  }
}
