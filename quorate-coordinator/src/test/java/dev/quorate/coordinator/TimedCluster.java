package dev.quorate.coordinator;

import dev.quorate.coordinator.admission.LoopAdmission;
import dev.quorate.coordinator.diagnosis.DiagnosticLog;
import dev.quorate.coordinator.replica.GroupCoordinator;
import dev.quorate.protocol.Batching;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.ReplyBatch;
import dev.quorate.protocol.wire.RequestBatch;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/** Groups on virtual time, whose consensus rounds and messages take time but no CPU. */
final class TimedCluster {
  static final int GROUP_COUNT = 6;
  private static final double HOP_MS = 0.1;
  private static final double TICK_MS = 10;

  private record Event(double timeMs, long sequence, Runnable task) {}

  final SplittableRandom random;

  private final double roundMs;
  private final List<Group> groups;
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingDouble(Event::timeMs).thenComparingLong(Event::sequence));
  private double nowMs;
  private long lastSequence;

  TimedCluster(double roundMs, long seed) {
    this.roundMs = roundMs;
    random = new SplittableRandom(seed);
    groups = IntStream.range(0, GROUP_COUNT).mapToObj(Group::new).toList();
  }

  double getTimeMs() {
    return nowMs;
  }

  void schedule(double delayMs, Runnable task) {
    events.add(new Event(nowMs + delayMs, ++lastSequence, task));
  }

  void runUntil(double endMs) {
    while (events.element().timeMs() <= endMs) {
      Event event = events.remove();
      nowMs = event.timeMs();
      event.task().run();
    }
  }

  Connection connect(int groupId) {
    return new Connection(groups.get(groupId));
  }

  final class Connection implements ClientConnection {
    private final Group group;
    private final Map<Long, Consumer<Reply>> callbacks = new HashMap<>();
    private long lastRequestId;

    private Connection(Group group) {
      this.group = group;
    }

    @Override
    public void disconnect() {
      throw new AssertionError("No resource moves in this cluster");
    }

    /** Sends the batch that {@code request} creates for a new request id. */
    void call(LongFunction<RequestBatch.Builder> request, Consumer<Reply> onReply) {
      callbacks.put(++lastRequestId, onReply);
      RequestBatch batch =
          new TestSignatures(GROUP_COUNT, groupId -> groups.get(groupId).coordinator)
              .signRequests(request.apply(lastRequestId));
      group.runTurn(HOP_MS, () -> group.coordinator.handleRequests(this, batch, 0));
    }

    @Override
    public void send(ReplyBatch replies) {
      schedule(
          HOP_MS,
          () -> {
            for (long requestId : replies.getSucceededRequestIdsList()) {
              callbacks.remove(requestId).accept(Reply.getDefaultInstance());
            }
            for (Reply reply : replies.getRepliesList()) {
              callbacks.remove(reply.getRequestId()).accept(reply);
            }
          });
    }

    @Override
    public boolean isAuthorized(ResourceName resource) {
      return true;
    }

    @Override
    public String getName() {
      return "test";
    }
  }

  private final class Group implements GroupRuntime {
    private final GroupCoordinator coordinator;
    private long lastIndex = 1;
    private double lastRoundEndMs;

    Group(int groupId) {
      coordinator =
          new GroupCoordinator(groupId, GROUP_COUNT, CoordinatorSettings.DEFAULTS, this, random);
      coordinator.apply(lastIndex, 1, 0, new byte[0]);
      coordinator.startLeading(1);
      tick();
    }

    @Override
    public long getWallTimeMs() {
      return getTimeMs();
    }

    @Override
    public long getTimeMs() {
      return (long) nowMs;
    }

    @Override
    public int getClusterFormatVersion() {
      return FormatVersions.LATEST;
    }

    @Override
    public LoopAdmission getLoopAdmission() {
      return new LoopAdmission(this::getTimeMs, /* loopCount= */ 1);
    }

    @Override
    public MemoryBudget getMemoryBudget() {
      return new MemoryBudget(1, 1 << 30, 1 << 24);
    }

    @Override
    public DiagnosticLog getDiagnosticLog() {
      return new DiagnosticLog(0, InstantSource.system());
    }

    @Override
    public int getBatchLevel() {
      return Batching.FULL_LEVEL;
    }

    @Override
    public int getRoundTripUs() {
      return 0;
    }

    @Override
    public long append(byte[] payload) {
      long index = ++lastIndex;
      long timeMs = getTimeMs();
      lastRoundEndMs =
          Math.max(lastRoundEndMs + 1e-6, nowMs + roundMs * random.nextDouble(0.6, 1.2));
      runTurn(lastRoundEndMs - nowMs, () -> coordinator.apply(index, 1, timeMs, payload));
      return index;
    }

    /** A barrier needs no fsync, which is about half of a round. */
    @Override
    public void runLinearizableRead(Runnable action) {
      runTurn(roundMs / 2, action);
    }

    @Override
    public void sendToGroup(int groupId, byte[] message) {
      schedule(
          HOP_MS,
          () -> {
            GroupCoordinator target = groups.get(groupId).coordinator;
            target.handleGroupMessage(message);
            target.flush();
          });
    }

    private void tick() {
      runTurn(TICK_MS, this::tick);
    }

    private void runTurn(double delayMs, Runnable input) {
      schedule(
          delayMs,
          () -> {
            input.run();
            coordinator.flush();
          });
    }
  }
}
