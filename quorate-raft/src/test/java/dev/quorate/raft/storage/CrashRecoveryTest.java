package dev.quorate.raft.storage;

import static dev.quorate.raft.storage.TestNode.DIRECTORY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.raft.storage.StorageException.Kind;
import dev.quorate.raft.storage.directory.DataDirectory;
import dev.quorate.raft.storage.node.NodeStorage;
import dev.quorate.raft.storage.simulation.SimulatedDisk;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A crash loses nothing acknowledged, and is never reported as damage or as a restored copy. */
class CrashRecoveryTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void crashAtEveryDiskOperationKeepsAcknowledgedState(boolean powerLoss) throws StorageException {
    for (int operationCount = 0; ; operationCount++) {
      SimulatedDisk disk = createFormattedDisk(new SplittableRandom(operationCount));
      RandomWorkload workload = new RandomWorkload(disk, new SplittableRandom(7));
      disk.failAfterOperations(operationCount);
      workload.runTurns(300);
      crashNode(disk, powerLoss);

      RandomWorkload restarted = new RandomWorkload(disk, new SplittableRandom(8));
      restarted.assertContinues(workload);
      restarted.assertSnapshotsLoad();
      if (workload.node.failures.isEmpty()) {
        assertThat(new DataDirectory(disk, DIRECTORY).getSegmentFiles())
            .as("the workload recycled segments")
            .satisfies(files -> assertThat(files.listNumbers().first()).isGreaterThan(3));
        return;
      }
    }
  }

  @Property(tries = 300, seed = "1", shrinking = ShrinkingMode.OFF)
  void repeatedFaultsKeepAcknowledgedState(@ForAll long seed) throws StorageException {
    RandomGenerator random = new SplittableRandom(seed);
    SimulatedDisk disk = createFormattedDisk(random);
    RandomWorkload workload = new RandomWorkload(disk, random);
    for (int restart = 0; restart < 8; restart++) {
      workload.runTurns(random.nextInt(120));
      injectFault(disk, random);
      workload.runTurns(30);
      crashNode(disk, random.nextBoolean());
      while (random.nextBoolean()) {
        crashDuringStartup(disk, random);
      }
      RandomWorkload restarted = new RandomWorkload(disk, random);
      restarted.assertContinues(workload);
      restarted.assertSnapshotsLoad();
      workload = restarted;
    }
  }

  @Test
  void crashAtEveryStepOfFormatLeavesUnformattedOrCompleteDirectory() throws StorageException {
    for (int seed = 0; seed < 400; seed++) {
      RandomGenerator random = new SplittableRandom(seed);
      SimulatedDisk disk = new SimulatedDisk(random);
      while (!NodeStorage.isFormatted(disk, DIRECTORY)) {
        disk.failAfterOperations(random.nextInt(24));
        try {
          NodeStorage.format(disk, DIRECTORY, TestNode.FOUNDER, random);
        } catch (StorageException exception) {
          assertThat(exception).hasMessageContaining("simulated crash");
        }
        crashNode(disk, random.nextBoolean());
      }
      assertThat(new TestNode(disk).channel.openGroup(0).takeRecoveredState().recoveryReason())
          .isEmpty();
    }
  }

  @Test
  void failedFsyncStopsStorageAndAcknowledgesNothing() throws StorageException {
    SimulatedDisk disk = createFormattedDisk(new SplittableRandom(1));
    TestNode node = new TestNode(disk);
    GroupStorage group = node.channel.openGroup(0);
    node.runUntilIdle();

    disk.failNextForce();
    for (int index = 1; index <= 2; index++) {
      group.appendEntry(TestNode.createEntry(index, 1, 10));
      group.runWhenDurable(
          () -> {
            throw new AssertionError("a write was acknowledged after a failed fsync");
          });
      node.runUntilIdle();
    }

    assertThat(node.failures)
        .singleElement()
        .satisfies(failure -> assertThat(failure.getKind()).isEqualTo(Kind.IO_ERROR))
        .satisfies(
            failure -> assertThat(failure).hasMessageContainingAll("/data", "write the log"));
  }

  @Test
  void fullDiskStopsStorageWithClearErrorAndLosesNothing() throws StorageException {
    for (int capacityKib = 60; capacityKib < 300; capacityKib += 7) {
      RandomGenerator random = new SplittableRandom(capacityKib);
      SimulatedDisk disk = createFormattedDisk(random);
      disk.setCapacityBytes(capacityKib << 10);
      RandomWorkload workload = new RandomWorkload(disk, random);
      workload.runTurns(1000);
      assertThat(workload.node.failures)
          .singleElement()
          .satisfies(failure -> assertThat(failure.getKind()).isEqualTo(Kind.DISK_FULL))
          .satisfies(
              failure -> assertThat(failure).hasMessageContaining("/data is on a full disk"));

      workload.node.close();
      disk.setCapacityBytes(Long.MAX_VALUE);
      new RandomWorkload(disk, random).assertContinues(workload);
    }
  }

  static SimulatedDisk createFormattedDisk(RandomGenerator random) throws StorageException {
    SimulatedDisk disk = new SimulatedDisk(random);
    TestNode.formatDirectory(disk, DIRECTORY);
    return disk;
  }

  static void crashDuringStartup(SimulatedDisk disk, RandomGenerator random) {
    disk.failAfterOperations(random.nextInt(20));
    try {
      new TestNode(disk).storage.abort();
    } catch (StorageException exception) {
      assertThat(exception).hasMessageContaining("simulated crash");
    }
    crashNode(disk, random.nextBoolean());
  }

  private static void injectFault(SimulatedDisk disk, RandomGenerator random) {
    if (random.nextInt(3) == 0) {
      disk.failNextForce();
    } else {
      disk.failAfterOperations(random.nextInt(20));
    }
  }

  private static void crashNode(SimulatedDisk disk, boolean powerLoss) {
    if (powerLoss) {
      disk.losePower();
    } else {
      disk.killProcess();
    }
  }
}
