package dev.quorate.raft.simulation;

import dev.quorate.raft.Replica;
import dev.quorate.raft.ReplicaHost;
import dev.quorate.raft.ReplicaOptions;
import dev.quorate.raft.ReplicaStatus;
import dev.quorate.raft.Role;
import dev.quorate.raft.message.Message;
import dev.quorate.raft.storage.GroupStorage;
import dev.quorate.raft.storage.LogChannel;
import dev.quorate.raft.storage.node.NodeStorage;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** One run of a node: its event loop, log writer and background threads, until it is killed. */
final class SimulatedProcess implements ReplicaHost {
  private static final int TICK_INTERVAL_MS = 10;

  private final SimulatedCluster cluster;
  private final SimulatedNode node;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final ReplicaOptions options;
  private final NodeStorage storage;
  private final LogChannel channel;
  private final long clockOriginMs;
  private final Queue<Runnable> mailbox = new ArrayDeque<>();
  private final Queue<Runnable> unreportedCallbacks = new ArrayDeque<>();
  private final Queue<Runnable> suspendedActions = new ArrayDeque<>();

  private Replica replica;
  private HashStateMachine stateMachine;
  private boolean isDeleting;
  private boolean isTurnScheduled;
  private boolean isWriteScheduled;
  private boolean isBatchUnreported;
  private boolean isPaused;
  private boolean isKilled;

  SimulatedProcess(SimulatedCluster cluster, SimulatedNode node, ReplicaOptions options) {
    this.cluster = cluster;
    this.node = node;
    this.options = options;
    scheduler = cluster.getScheduler();
    random = cluster.getRandom();
    clockOriginMs = random.nextLong(-1_000_000, 1_000_000);
    storage = node.openStorage(task -> schedule(node.drawBackgroundDelayMs(), task));
    channel = storage.createChannel(this::submitStorageCallback);
  }

  void startLoop() {
    if (storage.getGroupIds().contains(options.groupId())
        || options.foundingMembership().findMember(options.nodeId()).isPresent()) {
      openReplica();
    }
    schedule(random.nextInt(TICK_INTERVAL_MS), this::runTimer);
  }

  /** Runs {@code action} on the group's storage without a replica, and makes its writes durable. */
  void runOffline(Consumer<GroupStorage> action) {
    action.accept(channel.openGroup(options.groupId()));
    channel.flush();
    while (storage.hasPendingWrites()) {
      storage.runWriterStep();
    }
  }

  /** Returns null while the node does not host the group. */
  Replica getReplica() {
    return replica;
  }

  HashStateMachine getStateMachine() {
    return stateMachine;
  }

  boolean isPaused() {
    return isPaused;
  }

  void pauseThreads() {
    isPaused = true;
  }

  void resumeThreads() {
    isPaused = false;
    while (!isKilled && !suspendedActions.isEmpty()) {
      suspendedActions.remove().run();
    }
  }

  void killThreads() {
    isKilled = true;
  }

  /** Runs {@code task} in the next turn of the event loop. */
  void submit(Runnable task) {
    mailbox.add(task);
    scheduleTurn();
  }

  void receiveMessage(Message message) {
    submit(
        () -> {
          if (replica == null && !isDeleting && message.isInvitation()) {
            openReplica();
          }
          if (replica != null) {
            replica.step(message);
          }
        });
  }

  @Override
  public long getMonotonicTimeMs() {
    return clockOriginMs + scheduler.getNowMs();
  }

  @Override
  public void send(Message message) {
    cluster.sendMessage(message);
  }

  @Override
  public void handleStatusChange(ReplicaStatus status) {
    if (status.role() == Role.OBSOLETE) {
      isDeleting = true;
      node.recordStateLoss();
      replica.delete(() -> isDeleting = false);
      replica = null;
    }
  }

  private void openReplica() {
    stateMachine = cluster.createStateMachine(options.nodeId());
    replica = Replica.open(options, channel, stateMachine, this, random);
  }

  private void runTimer() {
    scheduleTurn();
    schedule(TICK_INTERVAL_MS, this::runTimer);
  }

  private void scheduleTurn() {
    if (!isTurnScheduled) {
      isTurnScheduled = true;
      schedule(0, this::runTurn);
    }
  }

  private void runTurn() {
    isTurnScheduled = false;
    // Ticking first is the worst case: after a pause, the timeouts run before the waiting input.
    if (replica != null) {
      replica.tick();
    }
    for (int taskCount = mailbox.size(); taskCount > 0; taskCount--) {
      mailbox.remove().run();
    }
    if (replica != null) {
      replica.applyCommittedEntries();
      if (replica.flush()) {
        scheduleTurn();
      }
    }
    channel.flush();
    scheduleWrite();
    if (replica != null) {
      node.checkStatus(replica.getStatus());
    }
  }

  private void scheduleWrite() {
    if (!isWriteScheduled && storage.hasPendingWrites()) {
      isWriteScheduled = true;
      // The batch becomes durable at a random moment of its fsync, and is reported at the end.
      int fsyncDelayMs = node.drawFsyncDelayMs();
      schedule(random.nextInt(fsyncDelayMs + 1), this::writeBatch);
      schedule(fsyncDelayMs, this::finishWrite);
    }
  }

  private void writeBatch() {
    isBatchUnreported = true;
    storage.runWriterStep();
  }

  private void finishWrite() {
    isWriteScheduled = false;
    isBatchUnreported = false;
    while (!unreportedCallbacks.isEmpty()) {
      submit(unreportedCallbacks.remove());
    }
    scheduleWrite();
  }

  private void submitStorageCallback(Runnable callback) {
    if (isBatchUnreported) {
      unreportedCallbacks.add(callback);
    } else {
      submit(callback);
    }
  }

  private void schedule(long delayMs, Runnable action) {
    scheduler.schedule(
        delayMs,
        () -> {
          if (isPaused && !isKilled) {
            suspendedActions.add(action);
          } else if (!isKilled) {
            action.run();
          }
        });
  }
}
