package dev.quorate.raft.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.raft.storage.simulation.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** One process lifetime: several groups, with the loop, writer and background tasks interleaved. */
final class RandomWorkload {
  private static final int GROUP_COUNT = 3;

  final TestNode node;
  final List<GroupModel> groups = new ArrayList<>();
  private final RandomGenerator random;

  RandomWorkload(SimulatedDisk disk, RandomGenerator random) throws StorageException {
    this.node = new TestNode(disk);
    this.random = random;
    for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
      groups.add(new GroupModel(groupId, node.channel.openGroup(groupId), random));
    }
  }

  /** Runs {@code turnCount} turns, or fewer if storage fails. */
  void runTurns(int turnCount) {
    for (int turn = 0; turn < turnCount && node.failures.isEmpty(); turn++) {
      for (int count = random.nextInt(4); count > 0; count--) {
        // Higher group ids are rarely chosen, so that an almost idle group pins old segments.
        groups.get(random.nextInt(1 + random.nextInt(GROUP_COUNT))).runRandomOperation();
      }
      if (random.nextInt(4) > 0) {
        TestNode.runTasks(node.loopTasks);
      }
      groups.forEach(GroupModel::recordState);
      node.channel.flush();
      if (random.nextInt(3) > 0 && node.storage.hasPendingWrites()) {
        node.storage.runWriterStep();
      }
      if (random.nextBoolean() && !node.backgroundTasks.isEmpty()) {
        node.backgroundTasks.remove().run();
      }
    }
  }

  /** Finishes all work and closes the storage, so that each group has one permitted state. */
  void closeCleanly() throws StorageException {
    node.runUntilIdle();
    groups.forEach(GroupModel::recordState);
    node.runUntilIdle();
    assertThat(node.failures).isEmpty();
    node.close();
  }

  /** Checks that this process started with nothing lost that {@code previous} acknowledged. */
  void assertContinues(RandomWorkload previous) {
    for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
      assertThat(groups.get(groupId).getInitialState())
          .as("group %d", groupId)
          .isIn(previous.groups.get(groupId).getPermittedStates());
    }
  }

  /** Checks the content of every snapshot. No operation may be in progress. */
  void assertSnapshotsLoad() {
    for (GroupModel group : groups) {
      SnapshotDescriptor snapshot = group.getStorage().getSnapshot();
      if (snapshot.index() > 0) {
        assertThat(node.loadSnapshot(group.getStorage()))
            .isEqualTo(GroupModel.createSnapshotContent(snapshot));
      }
    }
  }
}
