package dev.quorate.coordinator.warmup;

import dev.quorate.coordinator.CoordinatorSettings;
import dev.quorate.coordinator.Counter;
import dev.quorate.coordinator.GroupRuntime;
import dev.quorate.coordinator.MemoryBudget;
import dev.quorate.coordinator.admission.LoopAdmission;
import dev.quorate.coordinator.diagnosis.DiagnosticLog;
import dev.quorate.coordinator.replica.GroupCoordinator;
import dev.quorate.protocol.Batching;
import dev.quorate.protocol.FormatVersions;
import java.io.IOException;
import java.io.OutputStream;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * Groups in memory and on virtual time, each with a leader and a follower. They share no state with
 * the node, and use no thread, socket or file.
 */
final class VirtualCluster {
  static final int GROUP_COUNT = 3;
  static final long HOP_US = 200;

  private static final long TERM = 1;
  private static final long ROUND_US = 1_500;
  private static final long TICK_US = 10_000;
  private static final int DIAGNOSED_TRANSACTION_COUNT = 64;

  private record Event(long timeUs, long sequence, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeUs == other.timeUs
          ? Long.compare(sequence, other.sequence)
          : Long.compare(timeUs, other.timeUs);
    }
  }

  final SplittableRandom random = new SplittableRandom(1);

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final List<Group> groups = new ArrayList<>();
  private final MemoryBudget budget = new MemoryBudget(1, 1 << 30, 1 << 18);
  private final DiagnosticLog diagnostics =
      new DiagnosticLog(DIAGNOSED_TRANSACTION_COUNT, InstantSource.system());
  private final LoopAdmission admission;
  private long nowUs;
  private long lastSequence;

  VirtualCluster() {
    admission = new LoopAdmission(() -> nowUs / 1_000, /* loopCount= */ 1);
    for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
      groups.add(new Group(groupId));
    }
    groups.forEach(Group::tick);
  }

  void scheduleTask(long delayUs, Runnable task) {
    events.add(new Event(nowUs + delayUs, ++lastSequence, task));
  }

  void advanceTime(long durationUs) {
    long endUs = nowUs + durationUs;
    while (events.element().timeUs() <= endUs) {
      Event event = events.remove();
      nowUs = event.timeUs();
      event.task().run();
    }
    nowUs = endUs;
  }

  /**
   * Passes the leader of {@code groupId} to {@code input} after one hop, and then ends its turn.
   */
  void sendToLeader(int groupId, Consumer<GroupCoordinator> input) {
    groups.get(groupId).scheduleTurn(HOP_US, input);
  }

  void captureSnapshots() throws IOException {
    for (Group group : groups) {
      group.leader.captureSnapshot().writeTo(OutputStream.nullOutputStream());
    }
  }

  long sumCounts(Counter counter) {
    return groups.stream().mapToLong(group -> group.leader.getCount(counter)).sum();
  }

  private final class Group implements GroupRuntime {
    private final GroupCoordinator leader;
    private final GroupCoordinator follower;
    private long lastIndex = 1;
    private boolean isFlushScheduled;

    Group(int groupId) {
      leader = createReplica(groupId);
      follower = createReplica(groupId);
      leader.startLeading(TERM);
    }

    @Override
    public long getTimeMs() {
      return nowUs / 1_000;
    }

    @Override
    public long getWallTimeMs() {
      return getTimeMs();
    }

    @Override
    public long append(byte[] payload) {
      long index = ++lastIndex;
      long timeMs = getTimeMs();
      scheduleTurn(
          ROUND_US,
          _ -> {
            leader.apply(index, TERM, timeMs, payload);
            follower.apply(index, TERM, timeMs, payload);
          });
      return index;
    }

    @Override
    public void runLinearizableRead(Runnable action) {
      scheduleTurn(ROUND_US, _ -> action.run());
    }

    @Override
    public void sendToGroup(int groupId, byte[] message) {
      sendToLeader(groupId, target -> target.handleGroupMessage(message));
    }

    @Override
    public boolean canSendAtCommit(int groupId) {
      return groupId != 0;
    }

    @Override
    public void sendToGroupAtCommit(int groupId, long index, byte[] message) {
      scheduleTask(ROUND_US - HOP_US, () -> sendToGroup(groupId, message));
    }

    @Override
    public int getClusterFormatVersion() {
      return FormatVersions.LATEST;
    }

    @Override
    public MemoryBudget getMemoryBudget() {
      return budget;
    }

    @Override
    public LoopAdmission getLoopAdmission() {
      return admission;
    }

    @Override
    public DiagnosticLog getDiagnosticLog() {
      return diagnostics;
    }

    /** Alternates, so that replies are both held and sent at once. */
    @Override
    public int getBatchLevel() {
      return getTimeMs() / 100 % 2 == 0 ? 0 : Batching.FULL_LEVEL;
    }

    @Override
    public int getRoundTripUs() {
      return (int) HOP_US;
    }

    private GroupCoordinator createReplica(int groupId) {
      var replica =
          new GroupCoordinator(groupId, GROUP_COUNT, CoordinatorSettings.DEFAULTS, this, random);
      replica.apply(lastIndex, TERM, 0, new byte[0]);
      return replica;
    }

    private void tick() {
      scheduleTurn(0, GroupCoordinator::chargeMemoryBudget);
      scheduleTask(TICK_US, this::tick);
    }

    private void scheduleTurn(long delayUs, Consumer<GroupCoordinator> input) {
      scheduleTask(
          delayUs,
          () -> {
            input.accept(leader);
            if (!isFlushScheduled) {
              isFlushScheduled = true;
              scheduleTask(HOP_US, this::flushLeader);
            }
          });
    }

    private void flushLeader() {
      isFlushScheduled = false;
      leader.flush();
    }
  }
}
