package dev.quorate.raft.simulation;

import dev.quorate.raft.ForcedRecovery;
import dev.quorate.raft.Member;
import dev.quorate.raft.Replica;
import dev.quorate.raft.ReplicaOptions;
import dev.quorate.raft.ReplicaStatus;
import dev.quorate.raft.Role;
import dev.quorate.raft.message.Message;
import dev.quorate.raft.storage.NodeIdentity;
import dev.quorate.raft.storage.RecoveredState;
import dev.quorate.raft.storage.StorageException;
import dev.quorate.raft.storage.StorageSettings;
import dev.quorate.raft.storage.disk.Disk;
import dev.quorate.raft.storage.disk.FileIdentity;
import dev.quorate.raft.storage.node.NodeStorage;
import dev.quorate.raft.storage.simulation.SimulatedDisk;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A machine: a disk, at most one process, and the faults that can happen to them. */
final class SimulatedNode {
  private static final Path DIRECTORY = Path.of("/data");
  private static final long WALL_CLOCK_ORIGIN_MS = 1_800_000_000_000L;
  private static final String CLUSTER_ID = "simulation";

  private final SimulatedCluster cluster;
  private final ReplicaOptions options;
  private final RandomGenerator random;
  private final SimulatedDisk disk;
  private final Disk visibleDisk;
  private SimulatedProcess process;
  private SimulatedDisk.Backup backup;
  private int minBackgroundDelayMs = 1;
  private int minFsyncDelayMs;
  private int maxFsyncDelayMs = 1;

  /** The incarnation with which the disk has been a voter; 0 if it has not. */
  private long voterIncarnation;

  SimulatedNode(SimulatedCluster cluster, ReplicaOptions options, boolean hidesRestores) {
    this.cluster = cluster;
    this.options = options;
    random = cluster.getRandom();
    disk = new SimulatedDisk(random);
    visibleDisk = hidesRestores ? hideFileIdentities(disk) : disk;
    formatDisk(true);
  }

  int getId() {
    return options.nodeId();
  }

  boolean isRunning() {
    return process != null;
  }

  boolean isLeading() {
    return getReplica() != null && !process.isPaused() && getStateMachine().isLeading();
  }

  /** Returns null if the node is down or does not host the group. */
  Replica getReplica() {
    return process == null ? null : process.getReplica();
  }

  boolean hasRole(Role role) {
    return getReplica() != null && getStatus().role() == role;
  }

  ReplicaStatus getStatus() {
    return getReplica().getStatus();
  }

  HashStateMachine getStateMachine() {
    return process.getStateMachine();
  }

  /** Returns whether the disk still has the state of {@code voter}. */
  boolean holdsVote(Member voter) {
    return voter.voterIncarnation() == voterIncarnation;
  }

  void start() {
    process = new SimulatedProcess(cluster, this, options);
    process.startLoop();
  }

  void kill() {
    process.killThreads();
    process = null;
    disk.killProcess();
  }

  void losePower() {
    kill();
    disk.losePower();
  }

  void pauseFor(long durationMs) {
    SimulatedProcess target = process;
    if (target != null && !target.isPaused()) {
      target.pauseThreads();
      cluster.getScheduler().schedule(durationMs, target::resumeThreads);
    }
  }

  /** Runs {@code action} in the node's next turn, if it hosts the group then. */
  void submit(Consumer<Replica> action) {
    SimulatedProcess target = process;
    if (target != null) {
      target.submit(
          () -> {
            if (target.getReplica() != null) {
              action.accept(target.getReplica());
            }
          });
    }
  }

  void receiveMessage(Message message) {
    if (process != null) {
      process.receiveMessage(message);
    }
  }

  void setFsyncDelayMs(int minDelayMs, int maxDelayMs) {
    minFsyncDelayMs = minDelayMs;
    maxFsyncDelayMs = maxDelayMs;
  }

  int drawFsyncDelayMs() {
    return random.nextInt(minFsyncDelayMs, maxFsyncDelayMs + 1);
  }

  void setMinBackgroundDelayMs(int delayMs) {
    minBackgroundDelayMs = delayMs;
  }

  int drawBackgroundDelayMs() {
    return minBackgroundDelayMs + random.nextInt(2 + drawFsyncDelayMs() / 8);
  }

  boolean hasBackup() {
    return backup != null;
  }

  void saveBackup() {
    backup = disk.createBackup();
  }

  void replaceFilesWithBackup() {
    recordStateLoss();
    disk.restoreByReplacing(backup);
  }

  void overwriteFilesWithBackup() {
    recordStateLoss();
    disk.restoreInPlace(backup);
  }

  /** Deletes all files. A server formats such a directory as one that may replace a lost one. */
  void wipeDisk() {
    recordStateLoss();
    disk.deleteAllFiles();
    formatDisk(false);
  }

  /** Deletes all files and formats them as a founder, as an operator who repeats init would. */
  void reinitializeDisk() {
    recordStateLoss();
    disk.deleteAllFiles();
    formatDisk(true);
  }

  /** Inverts a bit near the start of every file whose name ends with {@code suffix}. */
  void damageFiles(String suffix) {
    recordStateLoss();
    disk.getFileSizes().keySet().stream()
        .filter(file -> file.toString().endsWith(suffix))
        .forEach(file -> disk.flipBit(file, 8 * 40));
  }

  /** Runs the offline recovery on this stopped node. */
  void forceRecovery() {
    forceRecovery(0);
  }

  /** The same with a wall clock that is wrong by {@code clockErrorMs}. */
  void forceRecovery(long clockErrorMs) {
    cluster.runFor(1);
    long wallTimeMs = WALL_CLOCK_ORIGIN_MS + cluster.getScheduler().getNowMs() + clockErrorMs;
    recordStateLoss();
    process = new SimulatedProcess(cluster, this, options);
    process.runOffline(
        storage ->
            ForcedRecovery.makeOnlyVoter(
                storage, getId(), SimulatedCluster.getAddress(getId()), 0, wallTimeMs, random));
    losePower();
  }

  /** Returns the first replica that this node has archived. */
  RecoveredState readArchive() throws StorageException {
    Path path = DIRECTORY.resolve("superseded/group-0-1");
    return NodeStorage.readContent(disk, path, CLUSTER_ID, getId(), StorageSettings.SMALL)
        .statesByGroupId()
        .get(0);
  }

  void recordStateLoss() {
    voterIncarnation = 0;
  }

  void checkStatus(ReplicaStatus status) {
    cluster.getInvariants().checkStatus(getId(), status);
    if (voterIncarnation != 0) {
      cluster.getInvariants().checkIncarnationKept(getId(), voterIncarnation, status);
    } else if (status.membership().isVoter(getId(), status.incarnation())
        && status.leaderNodeId() != 0) {
      voterIncarnation = status.incarnation();
    }
  }

  NodeStorage openStorage(Executor background) {
    try {
      return NodeStorage.open(
          visibleDisk,
          DIRECTORY,
          CLUSTER_ID,
          getId(),
          StorageSettings.SMALL,
          background,
          failure -> {
            throw new AssertionError("storage of node " + getId() + " failed", failure);
          });
    } catch (StorageException exception) {
      throw new AssertionError("storage of node " + getId() + " did not open", exception);
    }
  }

  @Override
  public String toString() {
    if (getReplica() == null) {
      return "%n  node %d: no replica".formatted(getId());
    }
    return "%n  node %d: %s".formatted(getId(), getStatus()).replaceAll(", metadata=<.*?>>?", "");
  }

  private void formatDisk(boolean isFounding) {
    try {
      NodeStorage.format(
          visibleDisk, DIRECTORY, new NodeIdentity(CLUSTER_ID, getId(), isFounding), random);
    } catch (StorageException exception) {
      throw new AssertionError("disk of node " + getId() + " was not formatted", exception);
    }
  }

  private static Disk hideFileIdentities(Disk disk) {
    return (Disk)
        Proxy.newProxyInstance(
            Disk.class.getClassLoader(),
            new Class<?>[] {Disk.class},
            (_, method, arguments) -> {
              try {
                Object result = method.invoke(disk, arguments);
                return result instanceof FileIdentity ? new FileIdentity(1, 1) : result;
              } catch (InvocationTargetException exception) {
                throw exception.getCause();
              }
            });
  }
}
