package dev.quorate.testkit.report;

import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.AtomicHistogram;

/** The figures of each second of a load, warm-up and faults included. */
public final class Timeline {
  private static final long MAX_LATENCY_US = 600_000_000;
  private static final long MAX_BUCKET_COUNT = 2_000;

  /** A value at a time in seconds since the start of the load. */
  record Point(double timeS, double value) {}

  /** One line of a plot. */
  record Series(String name, List<Point> points) {}

  private static final class Bucket {
    final LongAdder arrivalCount = new LongAdder();
    final LongAdder commitCount = new LongAdder();
    final AtomicHistogram unrelatedLatencies = new AtomicHistogram(MAX_LATENCY_US, 2);
    final AtomicHistogram hotLatencies = new AtomicHistogram(MAX_LATENCY_US, 2);
  }

  private final RunLog log;
  private final long bucketWidthS;
  private final List<Bucket> buckets;

  Timeline(RunLog log) {
    this.log = log;
    long durationMs = log.workload().getDurationMs();
    bucketWidthS = Math.ceilDiv(durationMs, 1_000 * MAX_BUCKET_COUNT);
    buckets = Stream.generate(Bucket::new).limit(durationMs / 1_000 / bucketWidthS).toList();
  }

  /** Thread-safe. */
  void recordTransaction(Observation observation) {
    int arrivalIndex = toBucketIndex(observation.transaction().arrivalTimeUs());
    if (arrivalIndex < buckets.size()) {
      buckets.get(arrivalIndex).arrivalCount.increment();
    }
    if (observation.isCommitted()
        && toBucketIndex(observation.transaction().replyTimeUs()) < buckets.size()) {
      Bucket bucket = buckets.get(toBucketIndex(observation.transaction().replyTimeUs()));
      bucket.commitCount.increment();
      (observation.transaction().isHot() ? bucket.hotLatencies : bucket.unrelatedLatencies)
          .recordValue(Math.clamp(observation.getLatencyUs(), 0, MAX_LATENCY_US));
    }
  }

  /** Formats the arrivals and the commits per second as CSV. */
  public String formatThroughputCsv() {
    StringBuilder text = new StringBuilder("start_s,offered_per_s,commits_per_s\n");
    for (int index = 0; index < buckets.size(); index++) {
      Bucket bucket = buckets.get(index);
      text.append(index * bucketWidthS)
          .append(',')
          .append(bucket.arrivalCount.sum() / bucketWidthS)
          .append(',')
          .append(bucket.commitCount.sum() / bucketWidthS)
          .append('\n');
    }
    return text.toString();
  }

  RunLog getLog() {
    return log;
  }

  List<Series> listThroughputSeries() {
    return List.of(
        createSeries("offered", bucket -> bucket.arrivalCount.doubleValue() / bucketWidthS),
        createSeries("committed", bucket -> bucket.commitCount.doubleValue() / bucketWidthS));
  }

  List<Series> listLatencySeries() {
    return Stream.of(
            createSeries("unrelated", bucket -> computeP99Ms(bucket.unrelatedLatencies)),
            createSeries("hot", bucket -> computeP99Ms(bucket.hotLatencies)))
        .filter(series -> !series.points().isEmpty())
        .toList();
  }

  List<Series> listBacklogSeries() {
    return List.of(
        createSampledSeries("pending branches", Sample::backlogCount),
        createSampledSeries("open transactions", Sample::openCount));
  }

  List<Series> listMemorySeries() {
    return log.samples().getLast().coordinators().stream()
        .map(Sample.Coordinator::nodeId)
        .map(
            nodeId ->
                createSampledSeries(
                    "node " + nodeId,
                    sample ->
                        sample.coordinators().stream()
                                .filter(node -> node.nodeId() == nodeId)
                                .mapToLong(Sample.Coordinator::rssBytes)
                                .sum()
                            / ResourceAnalysis.BYTES_PER_GIB))
        .toList();
  }

  private Series createSeries(String name, ToDoubleFunction<Bucket> figure) {
    return new Series(
        name,
        IntStream.range(0, buckets.size())
            .mapToObj(
                index ->
                    new Point(
                        (index + 0.5) * bucketWidthS, figure.applyAsDouble(buckets.get(index))))
            .filter(point -> !Double.isNaN(point.value()))
            .toList());
  }

  private Series createSampledSeries(String name, ToDoubleFunction<Sample> figure) {
    return new Series(
        name,
        log.samples().stream()
            .filter(
                sample ->
                    sample.timeUs() >= log.startUs()
                        && sample.timeUs() <= log.getMeasuredInterval().endUs())
            .map(
                sample ->
                    new Point(
                        (sample.timeUs() - log.startUs()) / 1e6, figure.applyAsDouble(sample)))
            .toList());
  }

  private int toBucketIndex(long timeUs) {
    return (int) ((timeUs - log.startUs()) / 1_000_000 / bucketWidthS);
  }

  private static double computeP99Ms(AtomicHistogram latencies) {
    return latencies.getTotalCount() == 0 ? Double.NaN : latencies.getValueAtPercentile(99) / 1e3;
  }
}
