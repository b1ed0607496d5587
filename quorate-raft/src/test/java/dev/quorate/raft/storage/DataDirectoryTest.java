package dev.quorate.raft.storage;

import static dev.quorate.raft.storage.TestNode.FOUNDER;
import static dev.quorate.raft.storage.TestNode.createEntry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.quorate.raft.storage.StorageException.Kind;
import dev.quorate.raft.storage.directory.Checksums;
import dev.quorate.raft.storage.directory.DataDirectory;
import dev.quorate.raft.storage.directory.NumberedFiles;
import dev.quorate.raft.storage.disk.Disk;
import dev.quorate.raft.storage.disk.FileSystemDisk;
import dev.quorate.raft.storage.log.BatchHeader;
import dev.quorate.raft.storage.node.NodeStorage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Ownership, locking and restore detection on the real file system. */
class DataDirectoryTest {
  private final Disk disk = new FileSystemDisk();
  @TempDir private Path temporaryDirectory;
  private Path directory;

  @BeforeEach
  void formatDirectory() throws StorageException {
    directory = temporaryDirectory.resolve("nested/data");
    TestNode.formatDirectory(disk, directory);
  }

  @Test
  void unformattedDirectoryIsRefusedAndNotCreated() throws StorageException {
    directory = temporaryDirectory.resolve("missing");

    assertThat(NodeStorage.isFormatted(disk, directory)).isFalse();
    assertFails(this::openNode, Kind.UNFORMATTED, "is not formatted");
    assertThat(directory).doesNotExist();
  }

  @Test
  void secondFormatIsRefused() {
    assertFails(this::formatDirectory, Kind.ALREADY_FORMATTED, "is already formatted");
  }

  @Test
  void directoryInUseIsRefusedUntilClosed() throws StorageException {
    try (TestNode _ = openNode()) {
      assertFails(this::openNode, Kind.IN_USE, "is in use by a running node");
      assertThat(NodeStorage.readIdentity(disk, directory)).isEqualTo(FOUNDER);
    }
    assertThat(readRecoveryReason()).isEmpty();
  }

  @Test
  void directoryOfAnotherOwnerIsRefused() throws StorageException {
    formatAs(new NodeIdentity("cluster-b", 1, true));
    assertFails(this::openNode, Kind.OTHER_CLUSTER, "cluster cluster-b, not to cluster cluster-a");

    formatAs(new NodeIdentity("cluster-a", 2, true));
    assertFails(this::openNode, Kind.OTHER_NODE, "belongs to node 2, not to node 1");
  }

  @Test
  void everyModifiedByteOfIdentityIsRefused() throws IOException {
    Path file = directory.resolve("identity");
    byte[] original = Files.readAllBytes(file);
    for (int offset = 0; offset < original.length; offset++) {
      byte[] modified = original.clone();
      modified[offset] ^= 1;
      Files.write(file, modified);
      assertFails(this::openNode, Kind.DAMAGED, "the identity file has a checksum mismatch");
    }
  }

  @Test
  void logWithoutIdentityIsNotFormattedOver() throws IOException {
    Files.delete(directory.resolve("identity"));

    assertFails(this::formatDirectory, Kind.DAMAGED, "the identity file is missing");
  }

  @Test
  void laterFormatVersionIsRefused() throws IOException {
    Path file = directory.resolve("identity");
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file)).putInt(4, 2);
    int checksumOffset = bytes.limit() - Integer.BYTES;
    bytes.putInt(checksumOffset, Checksums.computeChecksum(bytes, 0, checksumOffset));
    Files.write(file, bytes.array());

    assertFails(this::openNode, Kind.UNSUPPORTED_VERSION, "has format version 2");
  }

  @Test
  void metadataSurvivesRestart() throws StorageException {
    try (TestNode node = openNode()) {
      assertThat(node.storage.readMetadata()).isEmpty();
      node.storage.writeMetadata(ByteString.copyFromUtf8("first"));
      node.storage.writeMetadata(ByteString.copyFromUtf8("second"));
    }
    try (TestNode node = openNode()) {
      assertThat(node.storage.readMetadata()).contains(ByteString.copyFromUtf8("second"));
    }
  }

  @Test
  void nonFoundingGroupIsRecoveringUntilCleared() throws StorageException {
    formatAs(new NodeIdentity("cluster-a", 1, false));
    assertThat(readRecoveryReason()).contains(RecoveryReason.EMPTY_DIRECTORY);

    try (TestNode node = openNode()) {
      node.channel.openGroup(0).clearRecovering();
      node.runUntilIdle();
      assertThat(node.channel.openGroup(1).takeRecoveredState().recoveryReason()).isPresent();
    }

    assertThat(readRecoveryReason()).isEmpty();
  }

  @Test
  void renamedDirectoryIsNotCopy() throws IOException {
    appendEntry(1);

    directory = Files.move(directory, temporaryDirectory.resolve("renamed"));

    assertThat(readRecoveryReason()).isEmpty();
  }

  @Test
  void copiedDirectoryStaysRecoveringAcrossRestarts() throws IOException {
    appendEntry(1);

    directory = copyFiles(directory, temporaryDirectory.resolve("copy"));

    assertThat(readRecoveryReason()).contains(RecoveryReason.RESTORED_COPY);
    assertThat(readRecoveryReason()).contains(RecoveryReason.RESTORED_COPY);
  }

  @Test
  void backupOfRunningNodeOverwrittenInPlaceIsDetected() throws IOException {
    Path backup;
    try (TestNode node = openNode()) {
      GroupStorage group = node.channel.openGroup(0);
      node.runUntilIdle();
      backup = copyFiles(directory, temporaryDirectory.resolve("backup"));
      group.appendEntry(createEntry(1, 1, 10));
      node.runUntilIdle();
    }
    waitUntilChangeTimeAdvances();

    copyFiles(backup, directory);

    assertThat(readRecoveryReason()).contains(RecoveryReason.RESTORED_COPY);
  }

  /** Kubernetes does this at each mount of a volume with {@code fsGroup}. */
  @Test
  void changedPermissionsAreNotARestore() throws IOException {
    appendEntry(1);
    waitUntilChangeTimeAdvances();
    appendEntry(2);
    waitUntilChangeTimeAdvances();

    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.toList()) {
        Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwxrwx---"));
      }
    }

    assertThat(readRecoveryReason()).isEmpty();
  }

  /** With the times preserved, overwriting a marker in place looks like {@code chmod}. */
  @Test
  void backupOfRunningNodeRestoredWithItsTimesIsDetected() throws Exception {
    NumberedFiles markers = new DataDirectory(disk, directory).getMarkerFiles();
    Path backup = temporaryDirectory.resolve("backup");
    try (TestNode node = openNode()) {
      GroupStorage group = node.channel.openGroup(0);
      node.runUntilIdle();
      copyWithTimes(directory, backup);
      long savedMarkerNumber = markers.findLastNumber();
      for (int index = 1; index <= 100; index++) {
        group.appendEntry(createEntry(index, 1, 10));
        node.runUntilIdle();
      }
      assertThat(markers.listNumbers()).doesNotContain(savedMarkerNumber);
    }
    waitUntilChangeTimeAdvances();

    copyWithTimes(backup, directory);

    assertThat(readRecoveryReason()).isPresent();
  }

  @Test
  void logRestoredAloneIsDetected() throws IOException {
    appendEntry(1);
    Path backup = copyFiles(directory.resolve("log"), temporaryDirectory.resolve("backup"));
    appendEntry(2);

    copyFiles(backup, directory.resolve("log"));

    assertThat(readRecoveryReason()).isPresent();
  }

  /** Like {@code rsync}, which skips the unchanged marker and renames a new file into place. */
  @Test
  void segmentReplacedWithCopyFromSameRunIsDetected() throws IOException {
    Path segment = new DataDirectory(disk, directory).getSegmentFiles().getPath(1);
    Path backup = temporaryDirectory.resolve("backup");
    try (TestNode node = openNode()) {
      Files.copy(segment, backup);
      node.channel.openGroup(0).appendEntry(createEntry(1, 1, 10));
      node.channel.flush();
    }

    disk.renameFile(backup, segment);

    assertThat(readRecoveryReason()).contains(RecoveryReason.RESTORED_COPY);
  }

  @Test
  void segmentTruncatedAtBatchBoundaryIsDetected() throws IOException {
    appendEntry(1);
    Path segment = new DataDirectory(disk, directory).getSegmentFiles().getPath(2);
    appendEntry(2);

    try (FileChannel channel = FileChannel.open(segment, StandardOpenOption.WRITE)) {
      channel.truncate(BatchHeader.BLOCK_BYTES);
    }

    assertThat(readRecoveryReason()).contains(RecoveryReason.DAMAGED_LOG);
  }

  private static void copyWithTimes(Path source, Path target) throws Exception {
    assertThat(new ProcessBuilder("cp", "-a", source + "/.", target.toString()).start().waitFor())
        .isZero();
  }

  /** Copies like {@code cp -r}: existing files keep their inodes. */
  private static Path copyFiles(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        Path copy = target.resolve(source.relativize(path));
        Files.createDirectories(copy.getParent());
        Files.write(copy, Files.readAllBytes(path));
      }
    }
    return target;
  }

  /** File times may be as coarse as a clock tick, or a second on some file systems. */
  private void waitUntilChangeTimeAdvances() throws IOException {
    Path probe = Files.writeString(temporaryDirectory.resolve("probe"), "");
    long startTimeNs = disk.getFileIdentity(probe).changeTimeNs();
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> disk.getFileIdentity(Files.writeString(probe, "x")).changeTimeNs() > startTimeNs);
  }

  private void formatAs(NodeIdentity identity) throws StorageException {
    directory = temporaryDirectory.resolve(identity.clusterId() + identity.nodeId());
    NodeStorage.format(disk, directory, identity, new SplittableRandom(2));
  }

  private TestNode openNode() throws StorageException {
    return new TestNode(disk, directory, StorageSettings.SMALL);
  }

  private void appendEntry(long index) throws StorageException {
    try (TestNode node = openNode()) {
      node.channel.openGroup(0).appendEntry(createEntry(index, 1, 10));
      node.runUntilIdle();
    }
  }

  private Optional<RecoveryReason> readRecoveryReason() throws StorageException {
    try (TestNode node = openNode()) {
      return node.channel.openGroup(0).takeRecoveredState().recoveryReason();
    }
  }

  private void assertFails(ThrowingCallable call, Kind expectedKind, String expectedText) {
    assertThatExceptionOfType(StorageException.class)
        .isThrownBy(call)
        .withMessageContainingAll(directory.toString(), expectedText)
        .extracting(StorageException::getKind)
        .isEqualTo(expectedKind);
  }
}
