package dev.quorate.raft.storage;

import static dev.quorate.raft.storage.TestNode.DIRECTORY;
import static dev.quorate.raft.storage.TestNode.createDescriptor;
import static dev.quorate.raft.storage.TestNode.createEntry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.protobuf.ByteString;
import dev.quorate.raft.storage.simulation.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class GroupStorageTest {
  private static final StorageSettings SETTINGS =
      new StorageSettings(16 << 10, 64 << 10, 256 << 10, 2 << 20, 1 << 20, 4 << 10);

  private final SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1));
  private TestNode node;

  @BeforeEach
  void openNode() throws StorageException {
    TestNode.formatDirectory(disk, DIRECTORY);
    node = new TestNode(disk, DIRECTORY, SETTINGS);
  }

  @Test
  void oneBatchServesAllChannelsAndCallbacksFollowIt() {
    LogChannel otherChannel = node.storage.createChannel(node.loopTasks::add);
    List<Integer> durableGroupIds = new ArrayList<>();
    for (int groupId = 0; groupId < 4; groupId++) {
      int id = groupId;
      GroupStorage group = (id < 2 ? node.channel : otherChannel).openGroup(id);
      group.appendEntry(createEntry(1, 1, 10));
      group.runWhenDurable(() -> durableGroupIds.add(id));
    }
    node.channel.flush();
    otherChannel.flush();
    assertThat(node.loopTasks).isEmpty();

    node.storage.runWriterStep();

    assertThat(node.storage.getStatistics().batchCount()).isEqualTo(1);
    assertThat(node.loopTasks).hasSize(2);
    TestNode.runTasks(node.loopTasks);
    assertThat(durableGroupIds).containsExactly(0, 1, 2, 3);
  }

  @Test
  void listenerLearnsOnlyTheGroupsThatGetCallbacks() {
    List<String> events = new ArrayList<>();
    node.channel.setCallbackListener(groupId -> events.add("group " + groupId));
    node.channel.openGroup(0).appendEntry(createEntry(1, 1, 10));
    node.channel.openGroup(1).runWhenDurable(() -> events.add("callback"));

    node.runUntilIdle();

    assertThat(events).containsExactly("group 1", "callback");
  }

  @Test
  void entryLargerThanSegmentSurvivesRestart() throws StorageException {
    LogEntry entry = createEntry(1, 1, 5 * SETTINGS.maxSegmentBytes());
    node.channel.openGroup(0).appendEntry(entry);
    node.runUntilIdle();

    assertThat(restartNode().channel.openGroup(0).takeRecoveredState().entries())
        .containsExactly(entry);
  }

  @Test
  void idleGroupIsCopiedForwardAndDiskUseStaysBounded() throws StorageException {
    GroupStorage idleGroup = node.channel.openGroup(1);
    List<LogEntry> uncommittedEntries = List.of(createEntry(1, 1, 50), createEntry(2, 1, 50));
    uncommittedEntries.forEach(idleGroup::appendEntry);
    idleGroup.saveHardState(ByteString.copyFromUtf8("vote"));
    idleGroup.setSnapshotRequestHandler(
        () ->
            idleGroup.saveSnapshot(SnapshotDescriptor.NONE, _ -> {}, uncommittedEntries, () -> {}));

    long snapshotCount = appendWithSnapshots(2000, 300_000);

    // 16 MB of log, and one snapshot of 300 kB per 2.4 MB of it.
    assertThat(snapshotCount).isBetween(5L, 8L);
    assertThat(disk.getUsedBytes()).isLessThan(3_100_000);
    assertThat(restartNode().channel.openGroup(1).takeRecoveredState())
        .isEqualTo(
            new RecoveredState(
                ByteString.copyFromUtf8("vote"),
                SnapshotDescriptor.NONE,
                uncommittedEntries,
                Optional.empty()));
  }

  @Test
  void fullLogOverloadsNodeUntilPinningGroupSavesSnapshot() {
    GroupStorage pinningGroup = node.channel.openGroup(1);
    appendWithSnapshots(600, 10);
    assertThat(node.channel.isOverloaded()).isTrue();

    pinningGroup.setSnapshotRequestHandler(
        () -> pinningGroup.saveSnapshot(SnapshotDescriptor.NONE, _ -> {}, List.of(), () -> {}));
    node.runUntilIdle();

    assertThat(node.channel.isOverloaded()).isFalse();
  }

  @Test
  void fullLogRepeatsAnIgnoredSnapshotRequestWithEveryBatch() {
    GroupStorage pinningGroup = node.channel.openGroup(1);
    List<String> requests = new ArrayList<>();
    pinningGroup.setSnapshotRequestHandler(() -> requests.add("ignored"));
    appendWithSnapshots(600, 10);
    requests.clear();

    for (int count = 0; count < 3; count++) {
      pinningGroup.saveHardState(ByteString.copyFromUtf8("state " + count));
      node.runUntilIdle();
    }

    assertThat(requests).hasSizeGreaterThanOrEqualTo(3);
  }

  @Test
  void uncommittedEntriesBeyondTheLimitAreNeitherAnOverloadNorCopiedEndlessly()
      throws StorageException {
    List<LogEntry> entries = List.of(createEntry(1, 1, 600_000), createEntry(2, 1, 600_000));
    for (int runIndex = 0; runIndex < 2; runIndex++) {
      AtomicLong checkpointCount = new AtomicLong();
      for (int groupId = 0; groupId < 4; groupId++) {
        GroupStorage group = node.channel.openGroup(groupId);
        if (runIndex == 0) {
          entries.forEach(group::appendEntry);
        } else {
          assertThat(group.takeRecoveredState().entries()).isEqualTo(entries);
        }
        group.setSnapshotRequestHandler(
            () -> {
              assertThat(checkpointCount.incrementAndGet()).isLessThanOrEqualTo(8);
              group.saveSnapshot(SnapshotDescriptor.NONE, _ -> {}, entries, () -> {});
            });
      }
      node.runUntilIdle();

      assertThat(node.channel.isOverloaded()).isFalse();
      node = restartNode();
    }
  }

  @Test
  void oversizedSegmentIsSealedAndReleasedWithoutFurtherEntries() {
    GroupStorage group = node.channel.openGroup(0);
    group.setSnapshotRequestHandler(
        () -> group.saveSnapshot(createDescriptor(1, 1), _ -> {}, List.of(), () -> {}));
    group.appendEntry(createEntry(1, 1, 4 << 20));
    node.channel.flush();
    node.storage.runWriterStep(); // The next segment is not prepared yet.
    assertThat(node.channel.isOverloaded()).isTrue();

    node.runUntilIdle();

    assertThat(node.channel.isOverloaded()).isFalse();
  }

  @Test
  void slowFsyncOverloadsNodeUntilWriterCatchesUp() {
    node.channel.openGroup(0).appendEntry(createEntry(1, 1, 1 << 20));
    node.channel.flush();
    assertThat(node.channel.isOverloaded()).isTrue();

    node.runUntilIdle();

    assertThat(node.channel.isOverloaded()).isFalse();
  }

  @Test
  void droppedGroupLosesItsStateAndReturnsAsRecovering() throws StorageException {
    GroupStorage group = node.channel.openGroup(0);
    group.appendEntry(createEntry(1, 1, 10));
    node.saveSnapshot(group, createDescriptor(1, 1), new byte[10], List.of());
    List<String> events = new ArrayList<>();
    group.runWhenDurable(() -> events.add("durable"));

    group.dropGroup(() -> events.add("dropped"));
    node.runUntilIdle();

    assertThat(events).containsExactly("dropped");
    assertThat(disk.listFiles(DIRECTORY.resolve("snapshots"))).isEmpty();
    assertThatIllegalStateException().isThrownBy(() -> group.saveHardState(ByteString.EMPTY));
    TestNode restarted = restartNode();
    assertThat(restarted.storage.getGroupIds()).isEmpty();
    assertThat(restarted.channel.openGroup(0).takeRecoveredState())
        .isEqualTo(
            new RecoveredState(
                ByteString.EMPTY,
                SnapshotDescriptor.NONE,
                List.of(),
                Optional.of(RecoveryReason.DROPPED_GROUP)));
  }

  @Test
  void callsThatWouldLoseEntriesAreRefused() {
    GroupStorage group = node.channel.openGroup(0);
    group.appendEntry(createEntry(1, 1, 10));
    group.appendEntry(createEntry(2, 1, 10));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> group.appendEntry(createEntry(4, 1, 10)))
        .withMessage("entry index of group 0 must be in 1..3, got 4");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> group.saveSnapshot(createDescriptor(1, 1), _ -> {}, List.of(), () -> {}))
        .withMessage("last later entry index of group 0 must be in 2..2, got 1");
    assertThatIllegalStateException()
        .isThrownBy(() -> node.channel.openGroup(0))
        .withMessage("group 0 is already open");
  }

  /** Appends one 8 kB batch per entry to group 0, and returns how many snapshots it saved. */
  private long appendWithSnapshots(int entryCount, int snapshotBytes) {
    GroupStorage group = node.channel.openGroup(0);
    AtomicLong lastIndex = new AtomicLong();
    AtomicLong snapshotCount = new AtomicLong();
    group.setSnapshotRequestHandler(
        () ->
            group.saveSnapshot(
                createDescriptor(lastIndex.get(), 1),
                output -> output.write(new byte[snapshotBytes]),
                List.of(),
                snapshotCount::incrementAndGet));
    while (lastIndex.get() < entryCount) {
      group.appendEntry(createEntry(lastIndex.incrementAndGet(), 1, 8000));
      node.runUntilIdle();
    }
    assertThat(node.failures).isEmpty();
    return snapshotCount.get();
  }

  private TestNode restartNode() throws StorageException {
    disk.losePower();
    return new TestNode(disk, DIRECTORY, SETTINGS);
  }
}
