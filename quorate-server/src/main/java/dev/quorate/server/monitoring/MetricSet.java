package dev.quorate.server.monitoring;

import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Groups the values of one scrape by metric. Names get the prefix {@code quorate_}. */
final class MetricSet {
  private static final String PREFIX = "quorate_";

  private final Map<String, GaugeSnapshot.Builder> gauges = new HashMap<>();
  private final Map<String, CounterSnapshot.Builder> counters = new HashMap<>();

  void addGauge(String name, String help, Labels labels, Number value) {
    gauges
        .computeIfAbsent(name, _ -> GaugeSnapshot.builder().name(PREFIX + name).help(help))
        .dataPoint(
            GaugeDataPointSnapshot.builder().labels(labels).value(value.doubleValue()).build());
  }

  /** The exposed name also gets the suffix {@code _total}. */
  void addCounter(String name, String help, Labels labels, Number value) {
    counters
        .computeIfAbsent(name, _ -> CounterSnapshot.builder().name(PREFIX + name).help(help))
        .dataPoint(
            CounterDataPointSnapshot.builder().labels(labels).value(value.doubleValue()).build());
  }

  List<MetricSnapshot> listSnapshots() {
    List<MetricSnapshot> snapshots = new ArrayList<>();
    gauges.values().forEach(gauge -> snapshots.add(gauge.build()));
    counters.values().forEach(counter -> snapshots.add(counter.build()));
    return snapshots;
  }
}
