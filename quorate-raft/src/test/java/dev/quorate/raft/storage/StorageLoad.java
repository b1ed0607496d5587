package dev.quorate.raft.storage;

import static dev.quorate.raft.storage.TestNode.FOUNDER;

import dev.quorate.raft.storage.disk.FileSystemDisk;
import dev.quorate.raft.storage.node.NodeStorage;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * An open-loop append load on the real disk with real threads, one group per loop. Latency runs
 * from an entry's scheduled time to its durability callback. {@code docs/internals/storage.md}
 * shows how to run it as a benchmark.
 *
 * @param entriesPerSecond the rate of each loop
 * @param snapshotBytes the size of each group's snapshot
 */
record StorageLoad(
    StorageSettings settings,
    int loopCount,
    int entriesPerSecond,
    int payloadBytes,
    int snapshotBytes,
    Duration duration) {

  /** Arguments: directory, loopCount, entriesPerSecond, payloadBytes, snapshotMib, seconds. */
  public static void main(String[] arguments) throws Exception {
    int[] values = Arrays.stream(arguments).skip(1).mapToInt(Integer::parseInt).toArray();
    Duration duration = Duration.ofSeconds(values[4]);
    System.out.println(
        new StorageLoad(
                StorageSettings.DEFAULTS,
                values[0],
                values[1],
                values[2],
                values[3] << 20,
                duration)
            .runLoad(Path.of(arguments[0])));
  }

  /** Runs the load in a new directory, checks the state after a restart, and returns a report. */
  String runLoad(Path directory) throws IOException, InterruptedException, ExecutionException {
    FileSystemDisk disk = new FileSystemDisk();
    TestNode.formatDirectory(disk, directory);
    CompletableFuture<Void> failure = new CompletableFuture<>();
    List<long[]> latenciesByLoop = new ArrayList<>();
    StorageStatistics statistics;
    long startTimeNs = System.nanoTime();
    try (ExecutorService threads = Executors.newCachedThreadPool();
        NodeStorage storage =
            NodeStorage.open(
                disk,
                directory,
                FOUNDER.clusterId(),
                FOUNDER.nodeId(),
                settings,
                threads,
                failure::completeExceptionally)) {
      storage.startWriterThread();
      List<Loop> loops = new ArrayList<>();
      for (int groupId = 0; groupId < loopCount; groupId++) {
        loops.add(new Loop(this, storage, groupId, failure));
      }
      for (Future<long[]> result : threads.invokeAll(loops)) {
        latenciesByLoop.add(result.get());
      }
      statistics = storage.getStatistics();
    }
    double seconds = (System.nanoTime() - startTimeNs) / 1e9;
    return formatReport(latenciesByLoop, statistics, seconds, restartAndVerify(directory));
  }

  private int getEntryCount() {
    return Math.toIntExact(duration.toMillis() * entriesPerSecond / 1000);
  }

  private Duration restartAndVerify(Path directory) throws IOException {
    long startTimeNs = System.nanoTime();
    try (TestNode node = new TestNode(new FileSystemDisk(), directory, settings)) {
      Duration restartTime = Duration.ofNanos(System.nanoTime() - startTimeNs);
      byte[] payload = TestNode.createBytes(1, payloadBytes);
      for (int groupId = 0; groupId < loopCount; groupId++) {
        RecoveredState state = node.channel.openGroup(groupId).takeRecoveredState();
        if (state.recoveryReason().isPresent()
            || state.snapshot().index() + state.entries().size() != getEntryCount()
            || !state.entries().stream()
                .allMatch(entry -> Arrays.equals(entry.payload(), payload))) {
          throw new AssertionError("group " + groupId + " lost state: " + state);
        }
      }
      return restartTime;
    }
  }

  private String formatReport(
      List<long[]> latenciesByLoop,
      StorageStatistics statistics,
      double seconds,
      Duration restart) {
    long[] sortedNs = latenciesByLoop.stream().flatMapToLong(Arrays::stream).sorted().toArray();
    return "%.0f MB/s, %.0f fsyncs/s of %.2f ms; p50 %.2f, p99 %.2f, max %.1f ms; log %d MB, restart %d ms"
        .formatted(
            (double) sortedNs.length * payloadBytes / seconds / 1e6,
            statistics.batchCount() / seconds,
            statistics.writeTimeNs() / 1e6 / statistics.batchCount(),
            sortedNs[sortedNs.length / 2] / 1e6,
            sortedNs[sortedNs.length - 1 - sortedNs.length / 100] / 1e6,
            sortedNs[sortedNs.length - 1] / 1e6,
            statistics.logBytes() / 1_000_000,
            restart.toMillis());
  }

  private static final class Loop implements Callable<long[]> {
    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    private final StorageLoad load;
    private final CompletableFuture<Void> failure;
    private final LogChannel channel;
    private final GroupStorage group;
    private final byte[] payload;
    private final long[] latenciesNs;
    private int appendedCount;
    private int durableCount;

    Loop(StorageLoad load, NodeStorage storage, int groupId, CompletableFuture<Void> failure) {
      this.load = load;
      this.failure = failure;
      this.channel = storage.createChannel(tasks::add);
      this.group = channel.openGroup(groupId);
      this.payload = TestNode.createBytes(1, load.payloadBytes());
      this.latenciesNs = new long[load.getEntryCount()];
    }

    @Override
    public long[] call() throws InterruptedException {
      group.setSnapshotRequestHandler(
          () ->
              group.saveSnapshot(
                  TestNode.createDescriptor(appendedCount, 1),
                  this::writeSnapshot,
                  List.of(),
                  () -> {}));
      long intervalNs = 1_000_000_000L / load.entriesPerSecond();
      long scheduledTimeNs = System.nanoTime();
      while (durableCount < latenciesNs.length) {
        failure.getNow(null);
        while (canAppend() && scheduledTimeNs - System.nanoTime() <= 0) {
          appendEntry(scheduledTimeNs);
          scheduledTimeNs += intervalNs;
          channel.flush();
        }
        long timeoutNs = canAppend() ? scheduledTimeNs - System.nanoTime() : 1_000_000;
        for (Runnable task = tasks.poll(timeoutNs, TimeUnit.NANOSECONDS);
            task != null;
            task = tasks.poll()) {
          task.run();
        }
        channel.flush();
      }
      return latenciesNs;
    }

    private boolean canAppend() {
      return appendedCount < latenciesNs.length && !channel.isOverloaded();
    }

    private void appendEntry(long scheduledTimeNs) {
      group.appendEntry(new LogEntry(++appendedCount, 1, 0, 0, payload));
      group.runWhenDurable(() -> latenciesNs[durableCount++] = System.nanoTime() - scheduledTimeNs);
    }

    private void writeSnapshot(OutputStream output) throws IOException {
      for (int offset = 0; offset < load.snapshotBytes(); offset += payload.length) {
        output.write(payload);
      }
    }
  }
}
