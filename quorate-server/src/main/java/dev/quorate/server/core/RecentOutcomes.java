package dev.quorate.server.core;

/**
 * What has become of the begins that home leaders got in the last 5 to 10 s.
 *
 * @param totalCount the decisions and the refusals
 * @param refusedCount the refusals for an overload
 */
public record RecentOutcomes(long totalCount, long timedOutCount, long refusedCount) {
  public static final RecentOutcomes NONE = new RecentOutcomes(0, 0, 0);

  public RecentOutcomes addCounts(RecentOutcomes other) {
    return new RecentOutcomes(
        totalCount + other.totalCount,
        timedOutCount + other.timedOutCount,
        refusedCount + other.refusedCount);
  }

  RecentOutcomes subtractCounts(RecentOutcomes other) {
    return new RecentOutcomes(
        totalCount - other.totalCount,
        timedOutCount - other.timedOutCount,
        refusedCount - other.refusedCount);
  }
}
