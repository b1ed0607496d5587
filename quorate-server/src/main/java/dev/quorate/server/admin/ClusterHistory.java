package dev.quorate.server.admin;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The last hour of a cluster, oldest first. Times are in milliseconds since the epoch.
 *
 * @param problems those of the latest status
 * @param leaderTerms the latest term in which each group was seen with a leader, by group id
 */
public record ClusterHistory(
    List<Sample> samples, List<Event> events, List<Problem> problems, List<Long> leaderTerms) {
  public static final ClusterHistory EMPTY =
      new ClusterHistory(List.of(), List.of(), List.of(), List.of());

  /**
   * Rates and quantiles cover the time since the previous sample; without a commit those are null.
   */
  public record Sample(
      long timeMs,
      float commitsPerSecond,
      float rollbacksPerSecond,
      @Nullable Long p50Ms,
      @Nullable Long p99Ms,
      long openTransactionCount,
      long backlogCount) {}

  public record Event(long timeMs, Kind kind, String description) {
    public enum Kind {
      PROBLEM,
      RECOVERY,
      ELECTION
    }
  }
}
