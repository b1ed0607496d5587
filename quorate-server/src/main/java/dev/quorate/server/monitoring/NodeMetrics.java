package dev.quorate.server.monitoring;

import static java.net.HttpURLConnection.HTTP_OK;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.coordinator.Counter;
import dev.quorate.coordinator.GroupStatistics;
import dev.quorate.coordinator.GroupStatistics.ResourceStatistics;
import dev.quorate.coordinator.diagnosis.DurationHistogram;
import dev.quorate.raft.Member;
import dev.quorate.raft.ReplicaStatus;
import dev.quorate.raft.Role;
import dev.quorate.raft.storage.StorageStatistics;
import dev.quorate.server.security.TlsCredentials;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A node's Prometheus metrics. They are read from the loops at each scrape, so they cost nothing in
 * between. Only leaders report transactions and resources, so a sum over nodes counts each once.
 */
final class NodeMetrics {
  private static final double MILLISECONDS_PER_SECOND = 1e3;
  private static final double NANOSECONDS_PER_SECOND = 1e9;

  private record GroupSample(ReplicaStatus replica, GroupStatistics statistics) {}

  private final RunningNode node;
  private @Nullable PrometheusRegistry processMetrics;

  NodeMetrics(RunningNode node) {
    this.node = node;
  }

  HttpReply scrapeMetrics() throws IOException {
    List<GroupSample> groups =
        node.readEveryLoop(
            core ->
                core.listGroups().stream()
                    .map(
                        group ->
                            new GroupSample(
                                group.getReplica().getStatus(),
                                group.getCoordinator().getStatistics()))
                    .toList());
    MetricSet metrics = new MetricSet();
    for (GroupSample group : groups) {
      Labels labels = Labels.of("group", Integer.toString(group.replica().groupId()));
      addReplica(metrics, labels, group.replica());
      group
          .statistics()
          .counters()
          .forEach((counter, value) -> addCounter(metrics, labels, counter, value));
      if (group.replica().role() == Role.LEADER) {
        addLeader(metrics, labels, group);
        group.statistics().resources().forEach(resource -> addResource(metrics, resource));
      }
    }
    addNode(metrics);

    MetricSnapshots.Builder snapshots = MetricSnapshots.builder();
    metrics.listSnapshots().forEach(snapshots::metricSnapshot);
    snapshots.metricSnapshot(sumCommitDurations(groups));
    getProcessMetrics().scrape().forEach(snapshots::metricSnapshot);
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(text, snapshots.build());
    return new HttpReply(HTTP_OK, PrometheusTextFormatWriter.CONTENT_TYPE, text.toString(UTF_8));
  }

  private static void addReplica(MetricSet metrics, Labels group, ReplicaStatus replica) {
    for (Role role : Role.values()) {
      Labels labels = group.add("role", role.name().toLowerCase(Locale.ROOT));
      metrics.addGauge(
          "replica_role", "1 for the replica's role", labels, role == replica.role() ? 1 : 0);
    }
    metrics.addGauge(
        "replica_has_leader",
        "1 if the replica knows a leader",
        group,
        replica.leaderNodeId() == 0 ? 0 : 1);
    metrics.addGauge("replica_term", "The Raft term", group, replica.term());
    metrics.addGauge(
        "replica_unapplied_entries",
        "Committed entries that are not applied",
        group,
        replica.commitIndex() - replica.appliedIndex());
  }

  private void addLeader(MetricSet metrics, Labels group, GroupSample sample) {
    ReplicaStatus replica = sample.replica();
    metrics.addGauge(
        "open_transactions",
        "Transactions without a decision",
        group,
        sample.statistics().openTransactionCount());
    long voterCount = replica.membership().members().stream().filter(Member::isVoter).count();
    metrics.addGauge(
        "missing_voters",
        "Voters that the group lacks to have replicas_per_group",
        group,
        Math.max(0, node.config().cluster().replicasPerGroup() - voterCount));
    for (ReplicaStatus.Follower follower : replica.followers()) {
      Labels labels = group.add("follower", Integer.toString(follower.nodeId()));
      metrics.addGauge(
          "follower_reachable",
          "1 if the member answers its leader",
          labels,
          follower.isReachable() ? 1 : 0);
      metrics.addGauge(
          "follower_lag_entries",
          "Entries that the member has not stored",
          labels,
          replica.lastIndex() - follower.matchIndex());
    }
  }

  private static void addResource(MetricSet metrics, ResourceStatistics resource) {
    Labels labels = Labels.of("resource", resource.name());
    metrics.addGauge(
        "resource_backlog_orders",
        "Phase-two commands that are not applied",
        labels,
        resource.backlogCount());
    metrics.addGauge(
        "resource_recent_loss",
        "1 for an hour after a record was found to be lost",
        labels,
        resource.hasRecentLoss() ? 1 : 0);
    metrics.addGauge(
        "resource_locked_keys", "Locked or reserved keys", labels, resource.lockedKeyCount());
    metrics.addGauge(
        "resource_lock_waiters", "Queued lock requests", labels, resource.waiterCount());
    metrics.addGauge(
        "resource_parked_conflicts",
        "Transactions that wait for an operator",
        labels,
        resource.parkedCount());
    metrics.addGauge(
        "resource_instances",
        "Service instances that take phase-two work",
        labels,
        resource.delivery().instanceCount());
    metrics.addGauge(
        "resource_oldest_order_age_seconds",
        "How long the oldest phase-two command without a conflict has waited at this leader",
        labels,
        resource.delivery().oldestOrderAgeMs() / 1e3);
    metrics.addGauge(
        "resource_failing",
        "1 if the latest phase-two batch made no progress",
        labels,
        resource.delivery().lastFailure() == null ? 0 : 1);
  }

  private static void addCounter(MetricSet metrics, Labels group, Counter counter, long value) {
    if (counter != Counter.COMMIT_DURATION_MS) {
      String name = counter.name().toLowerCase(Locale.ROOT);
      metrics.addCounter(name, "Count of " + name.replace('_', ' ') + " as leader", group, value);
    }
  }

  private static HistogramSnapshot sumCommitDurations(List<GroupSample> groups) {
    SortedMap<Double, Long> countsByBound = new TreeMap<>(Map.of(Double.POSITIVE_INFINITY, 0L));
    for (long boundMs = 1; boundMs <= DurationHistogram.MAX_DURATION_MS; boundMs *= 2) {
      countsByBound.put(boundMs / MILLISECONDS_PER_SECOND, 0L);
    }
    long totalMs = 0;
    for (GroupSample group : groups) {
      totalMs += group.statistics().counters().getOrDefault(Counter.COMMIT_DURATION_MS, 0L);
      group
          .statistics()
          .commitCountsByDurationMs()
          .forEach(
              (durationMs, count) ->
                  countsByBound.merge(
                      countsByBound.tailMap(durationMs / MILLISECONDS_PER_SECOND).firstKey(),
                      count,
                      Long::sum));
    }
    return HistogramSnapshot.builder()
        .name("quorate_commit_duration_seconds")
        .help("Time from begin to the commit decision")
        .dataPoint(
            HistogramDataPointSnapshot.builder()
                .classicHistogramBuckets(
                    ClassicHistogramBuckets.of(
                        List.copyOf(countsByBound.keySet()), List.copyOf(countsByBound.values())))
                .sum(totalMs / MILLISECONDS_PER_SECOND)
                .build())
        .build();
  }

  private void addNode(MetricSet metrics) {
    metrics.addGauge(
        "memory_used_bytes",
        "The estimated size of the state of all replicas",
        Labels.EMPTY,
        node.memoryBudget().getUsedBytes());
    metrics.addGauge(
        "memory_budget_bytes",
        "The limit for that size",
        Labels.EMPTY,
        node.memoryBudget().getLimitBytes());
    StorageStatistics storage = node.storageStatistics().get();
    Labels none = Labels.EMPTY;
    metrics.addCounter(
        "log_syncs", "Writes of the log, each with one fsync", none, storage.batchCount());
    metrics.addCounter(
        "log_sync_seconds",
        "Time spent in those writes",
        none,
        storage.writeTimeNs() / NANOSECONDS_PER_SECOND);
    metrics.addCounter("log_written_bytes", "Bytes of those writes", none, storage.writtenBytes());
    metrics.addGauge("log_bytes", "The log that a restart would replay", none, storage.logBytes());
    metrics.addGauge(
        "snapshot_bytes", "The latest snapshots of all groups", none, storage.snapshotBytes());
    metrics.addGauge(
        "disk_free_bytes",
        "Free space for the data directory",
        none,
        node.config().dataDirectory().toFile().getUsableSpace());
    node.credentials()
        .get()
        .map(TlsCredentials::getExpiry)
        .ifPresent(
            expiry ->
                metrics.addGauge(
                    "certificate_expiry_timestamp_seconds",
                    "When the node's certificate or one of its issuers expires",
                    none,
                    expiry.getEpochSecond()));
  }

  /** Registered at the first scrape, because loading the JVM's management beans delays a start. */
  private synchronized PrometheusRegistry getProcessMetrics() {
    if (processMetrics == null) {
      processMetrics = new PrometheusRegistry();
      ProcessMetrics.builder().register(processMetrics);
      JvmMemoryMetrics.builder().register(processMetrics);
      JvmGarbageCollectorMetrics.builder().register(processMetrics);
    }
    return processMetrics;
  }
}
