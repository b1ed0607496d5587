package dev.quorate.raft.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.raft.storage.directory.DataDirectory;
import dev.quorate.raft.storage.directory.MarkerWitness;
import dev.quorate.raft.storage.directory.NumberedFiles;
import dev.quorate.raft.storage.disk.Disk;
import dev.quorate.raft.storage.disk.FileIdentity;
import dev.quorate.raft.storage.disk.FileSystemDisk;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restore that preserves every file identity, as that of a volume snapshot does. */
class MarkerWitnessTest {
  @TempDir Path root;
  private Path data;
  private Path witnessDirectory;
  private Disk disk;
  private long lockInode = 1;

  @BeforeEach
  void formatDirectory() throws IOException {
    data = root.resolve("data");
    witnessDirectory = root.resolve("witness");
    Disk system = new FileSystemDisk(witnessDirectory);
    disk =
        (Disk)
            Proxy.newProxyInstance(
                Disk.class.getClassLoader(),
                new Class<?>[] {Disk.class},
                (_, method, arguments) ->
                    method.getReturnType() == FileIdentity.class
                        ? new FileIdentity(
                            ((Path) arguments[0]).endsWith("lock") ? lockInode : 1, 1)
                        : method.invoke(system, arguments));
    TestNode.formatDirectory(disk, data);
  }

  @Test
  void restartsAreNoRestore() throws IOException {
    for (int count = 0; count < 3; count++) {
      assertThat(restartNode()).isEmpty();
    }
  }

  @Test
  void snapshotOfARunningNodeIsDetected() throws IOException {
    NumberedFiles markers = new DataDirectory(disk, data).getMarkerFiles();
    try (TestNode node = openNode()) {
      GroupStorage group = node.channel.openGroup(0);
      node.runUntilIdle();
      saveSnapshot("snapshot");
      long snapshotNumber = markers.findLastNumber();
      // A sealed segment renews the marker.
      for (int index = 1; markers.findLastNumber() == snapshotNumber; index++) {
        group.appendEntry(TestNode.createEntry(index, 1, 1_000));
        node.runUntilIdle();
      }
    }
    restoreSnapshot("snapshot");

    assertThat(restartNode()).contains(RecoveryReason.RESTORED_COPY);
  }

  @Test
  void newerSnapshotIsDetectedAfterTheRestoreOfAnOlderOne() throws IOException {
    saveSnapshot("older");
    for (int count = 0; count < 5; count++) {
      assertThat(restartNode()).isEmpty();
    }
    saveSnapshot("newer");
    assertThat(restartNode()).isEmpty();
    restoreSnapshot("older");
    assertThat(restartNode()).contains(RecoveryReason.RESTORED_COPY);

    restoreSnapshot("newer");

    assertThat(restartNode()).contains(RecoveryReason.RESTORED_COPY);
  }

  @Test
  void originalVolumeIsIntactAfterAStartOnItsSnapshot() throws IOException {
    saveSnapshot("snapshot");
    assertThat(restartNode()).isEmpty();
    saveSnapshot("original");
    restoreSnapshot("snapshot");
    assertThat(restartNode()).contains(RecoveryReason.RESTORED_COPY);

    restoreSnapshot("original");

    assertThat(restartNode()).isEmpty();
  }

  @Test
  void snapshotOfARestoredVolumeIsDetected() throws IOException {
    saveSnapshot("first");
    assertThat(restartNode()).isEmpty();
    restoreSnapshot("first");
    restartNode();
    NumberedFiles markers = new DataDirectory(disk, data).getMarkerFiles();
    saveSnapshot("second");
    restartNode();
    long replacedNumber = markers.findLastNumber();

    restoreSnapshot("second");
    restartNode();

    // Its groups are still recovering, so only the new range of markers shows the detection.
    assertThat(markers.findLastNumber()).isGreaterThan(replacedNumber + 1_000_000);
  }

  @Test
  void copyThatRanAtTheSamePathIsNoEvidence() throws IOException {
    saveSnapshot("original");
    lockInode = 2;
    assertThat(restartNode()).isEmpty();
    lockInode = 1;
    restoreSnapshot("original");

    assertThat(restartNode()).isEmpty();
  }

  @Test
  void unusableWitnessDirectoryIsNoFailure() throws IOException {
    Files.createFile(witnessDirectory);

    assertThat(restartNode()).isEmpty();
  }

  @Test
  void witnessDirectoryOnTheDataVolumeIsReported() throws IOException {
    restartNode();

    assertThat(new MarkerWitness(new DataDirectory(disk, data), 1).reportSharedVolume()).isTrue();
    assertThat(
            new MarkerWitness(new DataDirectory(new FileSystemDisk(), data), 1)
                .reportSharedVolume())
        .isFalse();
  }

  private TestNode openNode() throws StorageException {
    return new TestNode(disk, data, StorageSettings.SMALL);
  }

  private Optional<RecoveryReason> restartNode() throws IOException {
    try (TestNode node = openNode()) {
      return node.channel.openGroup(0).takeRecoveredState().recoveryReason();
    }
  }

  private void saveSnapshot(String name) throws IOException {
    try (Stream<Path> files = Files.walk(data)) {
      for (Path file : files.toList()) {
        Files.copy(file, root.resolve(name).resolve(data.relativize(file)));
      }
    }
  }

  private void restoreSnapshot(String name) throws IOException {
    Files.move(data, root.resolve("before-" + name));
    Files.move(root.resolve(name), data);
  }
}
