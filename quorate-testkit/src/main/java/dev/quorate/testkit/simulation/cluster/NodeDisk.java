package dev.quorate.testkit.simulation.cluster;

import dev.quorate.raft.storage.simulation.SimulatedDisk;
import dev.quorate.testkit.simulation.runtime.Scheduler;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** A node's disk with its latency and its faults. It outlives the node's processes. */
public final class NodeDisk {
  private static final int NO_FLIP = -1;

  private final Scheduler scheduler;
  private final SimulatedDisk disk;
  private boolean isFailureExpected;
  private int slowdownCount;
  private long addedLatencyNanos;
  private int batchCountSinceFlip = NO_FLIP;

  NodeDisk(Scheduler scheduler) {
    this.scheduler = scheduler;
    disk = new SimulatedDisk(scheduler.getRandom());
  }

  /** Makes the disk fail after a few more operations. */
  public void failSoon() {
    isFailureExpected = true;
    disk.failAfterOperations(scheduler.getRandom().nextInt(12));
  }

  public void failNextFsync() {
    isFailureExpected = true;
    disk.failNextForce();
  }

  /** Leaves no free space until {@link #freeSpace}. */
  public void exhaustSpace() {
    isFailureExpected = true;
    disk.setCapacityBytes(disk.getUsedBytes());
  }

  public void freeSpace() {
    disk.setCapacityBytes(Long.MAX_VALUE);
  }

  /** Slows every operation down until the result is run. */
  public Runnable slowDown() {
    slowdownCount++;
    return () -> slowdownCount--;
  }

  /** Makes every later operation take {@code latencyNanos} longer. */
  public void addLatency(long latencyNanos) {
    addedLatencyNanos += latencyNanos;
  }

  /** Deletes all files. The node must be stopped. */
  public void deleteAllFiles() {
    disk.deleteAllFiles();
  }

  /** Takes a backup. The result restores it, and needs the node to be stopped. */
  public Runnable prepareRestore() {
    SimulatedDisk.Backup backup = disk.createBackup();
    return scheduler.drawChance(0.5)
        ? () -> disk.restoreByReplacing(backup)
        : () -> disk.restoreInPlace(backup);
  }

  /** Like {@link #prepareRestore}, for a volume snapshot, which the node cannot detect. */
  public Runnable prepareVolumeRestore() {
    SimulatedDisk.Backup backup = disk.createBackup();
    return () -> disk.restoreVolume(backup);
  }

  /** Returns the number of files that belong to archived replicas of {@code groupId}. */
  public long countArchivedFiles(int groupId) {
    return disk.getFileSizes().keySet().stream()
        .filter(file -> file.toString().contains("/superseded/group-" + groupId + "-"))
        .count();
  }

  /** Inverts a random bit of a random file, unless the disk is empty. */
  public void flipBit() {
    List<Map.Entry<Path, Integer>> files =
        disk.getFileSizes().entrySet().stream().filter(file -> file.getValue() > 0).toList();
    if (files.isEmpty()) {
      return;
    }
    Map.Entry<Path, Integer> file = scheduler.drawElement(files);
    disk.flipBit(file.getKey(), scheduler.getRandom().nextLong(Byte.SIZE * (long) file.getValue()));
    isFailureExpected = true;
    batchCountSinceFlip = 0;
  }

  SimulatedDisk getDisk() {
    return disk;
  }

  /** Returns whether an injected fault can explain an I/O error. */
  public boolean isFailureExpected() {
    return isFailureExpected;
  }

  long drawLatencyNanos() {
    return addedLatencyNanos
        + (slowdownCount > 0
            ? scheduler.drawDelayNanos(5, 1_500)
            : scheduler.drawDelayNanos(0.1, 3));
  }

  void countWrittenBatch() {
    if (batchCountSinceFlip != NO_FLIP) {
      batchCountSinceFlip++;
    }
  }

  void handleProcessEnd(boolean isPowerLoss) {
    if (isPowerLoss) {
      disk.losePower();
    } else {
      disk.killProcess();
    }
    // Damage to the last synced batch looks like a torn write, and no system can detect it alone.
    if (batchCountSinceFlip == 0 || batchCountSinceFlip == 1) {
      deleteAllFiles();
    }
    batchCountSinceFlip = NO_FLIP;
  }
}
