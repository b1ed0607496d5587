package dev.quorate.raft.storage;

import static dev.quorate.raft.storage.CrashRecoveryTest.crashDuringStartup;
import static dev.quorate.raft.storage.CrashRecoveryTest.createFormattedDisk;
import static dev.quorate.raft.storage.TestNode.DIRECTORY;
import static dev.quorate.raft.storage.TestNode.createDescriptor;
import static dev.quorate.raft.storage.TestNode.createEntry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.raft.storage.directory.DataDirectory;
import dev.quorate.raft.storage.directory.NumberedFiles;
import dev.quorate.raft.storage.disk.DiskFile;
import dev.quorate.raft.storage.log.BatchHeader;
import dev.quorate.raft.storage.log.SegmentWriter;
import dev.quorate.raft.storage.simulation.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

/** Whatever happens to the files, a group either has all its state or is recovering. */
class DamageDetectionTest {
  enum Damage {
    FLIP_BIT,
    ZERO_BLOCK,
    RANDOM_BYTES,
    DELETE_FILE
  }

  @Property(tries = 600, seed = "1", shrinking = ShrinkingMode.OFF)
  void damagedFileIsHarmlessOrReported(@ForAll long seed, @ForAll Damage damage)
      throws IOException {
    RandomGenerator random = new SplittableRandom(seed);
    SimulatedDisk disk = createFormattedDisk(random);
    RandomWorkload workload = new RandomWorkload(disk, random);
    workload.runTurns(random.nextInt(250));
    workload.closeCleanly();

    damageRandomFile(disk, damage, random);

    assertIntactOrRecovering(disk, workload, random);
  }

  @Property(tries = 300, seed = "1", shrinking = ShrinkingMode.OFF)
  void restoredBackupIsHarmlessOrReported(@ForAll long seed, @ForAll boolean inPlace)
      throws IOException {
    RandomGenerator random = new SplittableRandom(seed);
    SimulatedDisk disk = createFormattedDisk(random);
    RandomWorkload workload = new RandomWorkload(disk, random);
    workload.runTurns(random.nextInt(150));
    SimulatedDisk.Backup backup = disk.createBackup();
    workload.runTurns(random.nextInt(150));
    workload.closeCleanly();

    if (inPlace) {
      disk.restoreInPlace(backup);
    } else {
      disk.restoreByReplacing(backup);
    }

    assertIntactOrRecovering(disk, workload, random);
  }

  @Test
  void damagedBatchKeepsEarlierEntriesAndSetsSegmentAside() throws IOException {
    SimulatedDisk disk = createFormattedDisk(new SplittableRandom(1));
    TestNode node = new TestNode(disk);
    GroupStorage group = node.channel.openGroup(0);
    for (int index = 1; index <= 3; index++) {
      group.appendEntry(createEntry(index, 1, 100));
      node.channel.flush();
      node.storage.runWriterStep();
    }
    disk.killProcess();
    Path segment = getSegmentFiles(disk).getPath(1);

    // Format and startup wrote one block each, so block 3 holds entry 2.
    disk.flipBit(segment, (3L * BatchHeader.BLOCK_BYTES + BatchHeader.HEADER_BYTES + 50) * 8);

    TestNode restarted = new TestNode(disk);
    RecoveredState state = restarted.channel.openGroup(0).takeRecoveredState();
    assertThat(state.recoveryReason()).contains(RecoveryReason.DAMAGED_LOG);
    assertThat(state.entries()).containsExactly(createEntry(1, 1, 100));
    assertThat(restarted.channel.openGroup(9).takeRecoveredState().recoveryReason())
        .contains(RecoveryReason.DAMAGED_LOG);
    assertThat(disk.getFileSizes()).containsKey(Path.of(segment + ".damaged"));
  }

  @Test
  void entriesBeforeDamageDoNotFollowLaterSnapshot() throws IOException {
    SimulatedDisk disk = createFormattedDisk(new SplittableRandom(1));
    try (TestNode node = new TestNode(disk)) {
      GroupStorage group = node.channel.openGroup(0);
      for (LogEntry entry :
          List.of(createEntry(1, 1, 10), createEntry(2, 1, 10), createEntry(1, 2, 10))) {
        group.appendEntry(entry);
        node.channel.flush();
        node.storage.runWriterStep();
      }
      node.saveSnapshot(group, createDescriptor(1, 2), new byte[1], List.of());
    }

    // Block 4 holds the append that discarded entry 2.
    disk.flipBit(getSegmentFiles(disk).getPath(1), 4L * BatchHeader.BLOCK_BYTES * 8);

    RecoveredState state = new TestNode(disk).channel.openGroup(0).takeRecoveredState();
    assertThat(state.snapshot()).isEqualTo(createDescriptor(1, 2));
    assertThat(state.entries()).isEmpty();
  }

  /** The repair copies the large entry of group 0 in one batch, and marks group 1 in the next. */
  @Test
  void crashDuringRepairDoesNotHideMissingLastSegment() throws IOException {
    boolean repaired = false;
    for (int operationCount = 0; !repaired; operationCount++) {
      SimulatedDisk disk = createFormattedDisk(new SplittableRandom(1));
      try (TestNode node = new TestNode(disk)) {
        node.channel.openGroup(0).appendEntry(createEntry(1, 1, SegmentWriter.TARGET_BATCH_BYTES));
        GroupStorage group = node.channel.openGroup(1);
        node.runUntilIdle();
        group.appendEntry(createEntry(1, 1, 10));
        node.runUntilIdle();
      }
      for (long number : getSegmentFiles(disk).listNumbers().tailSet(2L)) {
        getSegmentFiles(disk).deleteFile(number);
      }

      disk.failAfterOperations(operationCount);
      repaired = catchThrowable(() -> new TestNode(disk)) == null;
      disk.killProcess();

      assertThat(new TestNode(disk).channel.openGroup(1).takeRecoveredState().recoveryReason())
          .contains(RecoveryReason.DAMAGED_LOG);
    }
  }

  @Test
  void deletedLogIsReported() throws IOException {
    SimulatedDisk disk = createFormattedDisk(new SplittableRandom(1));

    getSegmentFiles(disk).deleteFile(1);

    assertThat(new TestNode(disk).channel.openGroup(0).takeRecoveredState().recoveryReason())
        .contains(RecoveryReason.DAMAGED_LOG);
  }

  @Test
  void damagedSnapshotAffectsOnlyItsGroupAndKeepsHardState() throws IOException {
    SimulatedDisk disk = createFormattedDisk(new SplittableRandom(1));
    try (TestNode node = new TestNode(disk)) {
      for (int groupId = 0; groupId < 2; groupId++) {
        GroupStorage group = node.channel.openGroup(groupId);
        group.saveHardState(createDescriptor(groupId, 1).metadata());
        group.appendEntry(createEntry(1, 1, 10));
        node.saveSnapshot(group, createDescriptor(1, 1), new byte[10_000], List.of());
      }
    }

    disk.flipBit(new DataDirectory(disk, DIRECTORY).getSnapshotFiles().getPath(1), 70_000);

    TestNode node = new TestNode(disk);
    RecoveredState damaged = node.channel.openGroup(0).takeRecoveredState();
    assertThat(damaged.recoveryReason()).contains(RecoveryReason.DAMAGED_SNAPSHOT);
    assertThat(damaged.snapshot()).isEqualTo(SnapshotDescriptor.NONE);
    assertThat(damaged.hardState()).isEqualTo(createDescriptor(0, 1).metadata());
    RecoveredState intact = node.channel.openGroup(1).takeRecoveredState();
    assertThat(intact.recoveryReason()).isEmpty();
    assertThat(intact.snapshot()).isEqualTo(createDescriptor(1, 1));
  }

  /** Also checks that crashes during the repair and after it do not erase the finding. */
  private static void assertIntactOrRecovering(
      SimulatedDisk disk, RandomWorkload original, RandomGenerator random) throws IOException {
    while (random.nextBoolean()) {
      crashDuringStartup(disk, random);
    }
    RandomWorkload restarted = new RandomWorkload(disk, random);
    for (int groupId = 0; groupId < original.groups.size(); groupId++) {
      List<RecoveredState> history = original.groups.get(groupId).getHistory();
      RecoveredState state = restarted.groups.get(groupId).getInitialState();
      if (!state.equals(history.getLast())) {
        assertThat(state.recoveryReason())
            .hasValueSatisfying(
                reason -> assertThat(reason).isNotEqualTo(RecoveryReason.EXTERNAL_EVIDENCE));
        assertThat(state.entries().isEmpty() || hasLogPrefix(history, state.entries()))
            .as("the salvaged entries %s once formed the log", state.entries())
            .isTrue();
      }
    }
    restarted.assertSnapshotsLoad();
    restarted.runTurns(random.nextInt(60));
    disk.losePower();
    new RandomWorkload(disk, random).assertContinues(restarted);
  }

  private static boolean hasLogPrefix(List<RecoveredState> history, List<LogEntry> entries) {
    return history.stream().anyMatch(state -> state.entries().containsAll(entries));
  }

  private static void damageRandomFile(SimulatedDisk disk, Damage damage, RandomGenerator random)
      throws IOException {
    List<Path> paths =
        disk.getFileSizes().keySet().stream()
            .filter(path -> !path.getParent().equals(DIRECTORY))
            .toList();
    Path path = paths.get(random.nextInt(paths.size()));
    int size = disk.getFileSizes().get(path);
    int blockOffset = random.nextInt(size) / BatchHeader.BLOCK_BYTES * BatchHeader.BLOCK_BYTES;
    int blockBytes = Math.min(BatchHeader.BLOCK_BYTES, size - blockOffset);
    // Most of a block is padding, so the start of a block is preferred.
    int offset = blockOffset + random.nextInt(Math.min(blockBytes, 1 << random.nextInt(6, 13)));
    switch (damage) {
      case FLIP_BIT -> disk.flipBit(path, 8L * offset + random.nextInt(8));
      case ZERO_BLOCK -> overwriteBytes(disk, path, blockOffset, new byte[blockBytes]);
      case RANDOM_BYTES ->
          overwriteBytes(disk, path, offset, TestNode.createBytes(offset, random.nextInt(1, 64)));
      case DELETE_FILE -> {
        disk.deleteFile(path);
        disk.forceDirectory(path.getParent());
      }
    }
  }

  private static void overwriteBytes(SimulatedDisk disk, Path path, int offset, byte[] bytes)
      throws IOException {
    try (DiskFile file = disk.openFile(path)) {
      file.write(ByteBuffer.wrap(bytes), offset);
      file.force();
    }
  }

  private static NumberedFiles getSegmentFiles(SimulatedDisk disk) {
    return new DataDirectory(disk, DIRECTORY).getSegmentFiles();
  }
}
