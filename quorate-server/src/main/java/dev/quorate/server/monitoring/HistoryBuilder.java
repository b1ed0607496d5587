package dev.quorate.server.monitoring;

import dev.quorate.coordinator.Counter;
import dev.quorate.server.admin.ClusterHistory;
import dev.quorate.server.admin.ClusterHistory.Event;
import dev.quorate.server.admin.ClusterHistory.Sample;
import dev.quorate.server.admin.ClusterStatus;
import dev.quorate.server.admin.GroupStatus;
import dev.quorate.server.admin.NodeStatus;
import dev.quorate.server.admin.Problem;
import dev.quorate.server.admin.ReplicaStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Derives samples and events from the differences between consecutive cluster statuses. */
final class HistoryBuilder {
  private static final Duration RETENTION = Duration.ofHours(1);
  private static final int MAX_EVENT_COUNT = 500;

  private record ReplicaId(int nodeId, int groupId) {}

  private ClusterHistory history;
  private Map<ReplicaId, ReplicaStatus> previousReplicas = Map.of();
  private long previousTimeMs;

  HistoryBuilder(ClusterHistory history) {
    this.history = history;
  }

  /** Returns the history up to {@code status}, which was taken at {@code timeMs}. */
  ClusterHistory addStatus(ClusterStatus status, long timeMs) {
    Map<ReplicaId, ReplicaStatus> replicas = new HashMap<>();
    for (NodeStatus node : status.nodes()) {
      node.replicas()
          .forEach(each -> replicas.put(new ReplicaId(each.nodeId(), each.groupId()), each));
    }
    long startMs = timeMs - RETENTION.toMillis();
    List<Sample> samples = new ArrayList<>(history.samples());
    samples.removeIf(sample -> sample.timeMs() < startMs || sample.timeMs() >= timeMs);
    if (!previousReplicas.isEmpty() && timeMs > previousTimeMs) {
      samples.add(createSample(status, replicas, timeMs));
    }
    List<Event> events = new ArrayList<>(history.events());
    events.removeIf(event -> event.timeMs() < startMs);
    List<Problem> problems = new ArrayList<>(status.listProblems());
    if (!status.isAvailable()) {
      // Without a leader, a problem may be unknown instead of solved.
      problems.addAll(subtractProblems(history.problems(), problems));
    }
    addEvents(status, problems, timeMs, events);

    previousReplicas = replicas;
    previousTimeMs = timeMs;
    history =
        new ClusterHistory(
            List.copyOf(samples),
            events.stream().skip(Math.max(0, events.size() - MAX_EVENT_COUNT)).toList(),
            List.copyOf(problems),
            status.groups().stream()
                .map(group -> group.hasLeader() ? group.term() : getPreviousTerm(group))
                .toList());
    return history;
  }

  /**
   * Counters restart with their replica, so only those that continue from the last status count.
   */
  private Sample createSample(
      ClusterStatus status, Map<ReplicaId, ReplicaStatus> replicas, long timeMs) {
    SortedMap<Long, Long> commitCounts = new TreeMap<>();
    long rollbackCount = 0;
    for (Map.Entry<ReplicaId, ReplicaStatus> entry : replicas.entrySet()) {
      ReplicaStatus current = entry.getValue();
      ReplicaStatus previous = previousReplicas.getOrDefault(entry.getKey(), current);
      rollbackCount +=
          computeIncrease(
              previous.counters(), current.counters(), Counter.TRANSACTIONS_ROLLED_BACK);
      Map<Long, Long> counts = current.commitCountsByDurationMs();
      for (long boundMs : counts.keySet()) {
        long increase = computeIncrease(previous.commitCountsByDurationMs(), counts, boundMs);
        commitCounts.merge(boundMs, increase, Long::sum);
      }
    }
    long commitCount = commitCounts.values().stream().mapToLong(Long::longValue).sum();
    float elapsedSeconds = (timeMs - previousTimeMs) / 1_000f;
    return new Sample(
        timeMs,
        commitCount / elapsedSeconds,
        rollbackCount / elapsedSeconds,
        findDurationMs(commitCounts, 0.5 * commitCount),
        findDurationMs(commitCounts, 0.99 * commitCount),
        status.groups().stream().mapToLong(GroupStatus::openTransactionCount).sum(),
        status.groups().stream().mapToLong(GroupStatus::sumBacklog).sum());
  }

  private void addEvents(
      ClusterStatus status, List<Problem> problems, long timeMs, List<Event> events) {
    for (Problem problem : subtractProblems(problems, history.problems())) {
      events.add(new Event(timeMs, Event.Kind.PROBLEM, problem.description()));
    }
    for (Problem problem : subtractProblems(history.problems(), problems)) {
      events.add(new Event(timeMs, Event.Kind.RECOVERY, problem.recoveryDescription()));
    }
    for (NodeStatus node : status.nodes()) {
      Predicate<GroupStatus> isNewlyLed =
          group -> group.leaderNodeId() == node.nodeId() && group.term() > getPreviousTerm(group);
      if (status.groups().stream().anyMatch(isNewlyLed)) {
        String description =
            "Node %d now leads %s".formatted(node.nodeId(), status.describeGroups(isNewlyLed));
        events.add(new Event(timeMs, Event.Kind.ELECTION, description));
      }
    }
  }

  private long getPreviousTerm(GroupStatus group) {
    return group.groupId() >= history.leaderTerms().size()
        ? 0
        : history.leaderTerms().get(group.groupId());
  }

  private static List<Problem> subtractProblems(List<Problem> problems, List<Problem> others) {
    List<String> excluded = others.stream().map(Problem::recoveryDescription).toList();
    return problems.stream()
        .filter(each -> !excluded.contains(each.recoveryDescription()))
        .toList();
  }

  private static <K> long computeIncrease(Map<K, Long> previous, Map<K, Long> current, K key) {
    return Math.max(0, current.getOrDefault(key, 0L) - previous.getOrDefault(key, 0L));
  }

  /** Returns the upper bound of the bucket with the commit of that {@code rank}, if any. */
  private static @Nullable Long findDurationMs(SortedMap<Long, Long> counts, double rank) {
    long cumulativeCount = 0;
    for (Map.Entry<Long, Long> bucket : counts.entrySet()) {
      cumulativeCount += bucket.getValue();
      if (cumulativeCount > 0 && cumulativeCount >= rank) {
        return bucket.getKey();
      }
    }
    return null;
  }
}
