package dev.quorate.server.transport;

import dev.quorate.protocol.Batching;
import dev.quorate.protocol.Timeouts;
import dev.quorate.server.config.NodeEndpoint;
import dev.quorate.server.core.DataDirectory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** A node's {@link GroupLoop}s, as many {@link LoopThread}s, and the assignment between them. */
final class LoopThreads {
  private final List<GroupLoop> loops = new ArrayList<>();
  private final List<LoopThread> threads = new ArrayList<>();
  private final ThreadCountPolicy policy;
  private final LoadLevelMeter loadLevel;
  private final long[] sampledBusyNanos;
  private final long[] sampledProcessorNanos;
  private final long[] sampledTurnCounts;
  private long sampleNanos = System.nanoTime();

  LoopThreads(NodeContext context, IntFunction<EventLoop> eventLoopFactory) {
    int loopCount = context.layout().loopCount();
    for (int index = 0; index < loopCount; index++) {
      threads.add(new LoopThread(context, index, eventLoopFactory.apply(index), loops));
      loops.add(new GroupLoop(context, index, threads.getLast(), loops));
    }
    loadLevel = context.loadLevel();
    policy = new ThreadCountPolicy(loopCount);
    sampledBusyNanos = new long[loopCount];
    sampledProcessorNanos = new long[loopCount];
    sampledTurnCounts = new long[loopCount];
  }

  List<GroupLoop> getLoops() {
    return loops;
  }

  List<LoopThread> getThreads() {
    return threads;
  }

  /** Opens each loop on a thread of its own. */
  void start(DataDirectory dataDirectory) {
    for (int index = 0; index < threads.size(); index++) {
      GroupLoop loop = loops.get(index);
      threads.get(index).getEventLoop().execute(() -> loop.openCore(dataDirectory));
      threads.get(index).start(dataDirectory);
    }
  }

  void startFollowingLoad() {
    EventLoop first = threads.getFirst().getEventLoop();
    first.execute(
        () -> {
          first.scheduleRepeatedly(this::adjustToLoad, ThreadCountPolicy.INTERVAL_MS);
          first.scheduleRepeatedly(this::sendKeepAlives, Timeouts.OUTAGE_MS);
        });
  }

  void setThreadCount(int threadCount) {
    for (int index = 0; index < loops.size(); index++) {
      loops
          .get(index)
          .assignThread(
              threads.get(ThreadCountPolicy.computeThreadIndex(index, loops.size(), threadCount)));
    }
  }

  void stop() {
    threads.forEach(thread -> thread.getEventLoop().stop());
  }

  private void adjustToLoad() {
    long intervalNanos = System.nanoTime() - sampleNanos;
    sampleNanos += intervalNanos;
    loadLevel.updateLevel(intervalNanos);
    double[] utilizations = new double[threads.size()];
    double[] turnsPerS = new double[threads.size()];
    for (int index = 0; index < utilizations.length; index++) {
      EventLoop eventLoop = threads.get(index).getEventLoop();
      long turnCount = eventLoop.getTurnCount();
      turnsPerS[index] =
          1e9 * (double) (turnCount - sampledTurnCounts[index]) / (double) intervalNanos;
      sampledTurnCounts[index] = turnCount;
      long busyNanos = eventLoop.getBusyNanos();
      long processorNanos = eventLoop.getProcessorNanos();
      // The busy time includes preemption, and the processor time includes polling.
      long workNanos = busyNanos - sampledBusyNanos[index];
      if (processorNanos >= 0) {
        workNanos = Math.min(workNanos, processorNanos - sampledProcessorNanos[index]);
      }
      utilizations[index] = (double) workNanos / intervalNanos;
      sampledProcessorNanos[index] = processorNanos;
      sampledBusyNanos[index] = busyNanos;
    }
    // A failed peer's groups are about to arrive, and a congested link makes threads look idle.
    if (threads.getFirst().getPeers().isAnyLinkFailing()) {
      policy.useAllThreads();
    }
    boolean areFramesHeld = threads.getFirst().getBatchLevel() >= Batching.FULL_LEVEL / 2;
    setThreadCount(policy.updateThreadCount(utilizations, turnsPerS, areFramesHeld));
  }

  /** The first thread always runs a loop, so it knows the peers that the others will need. */
  private void sendKeepAlives() {
    List<NodeEndpoint> peers = threads.getFirst().getPeers().listHealthyPeers();
    threads.stream().skip(1).forEach(thread -> thread.sendKeepAlives(peers));
  }
}
