package dev.quorate.raft.storage;

import static dev.quorate.raft.storage.TestNode.DIRECTORY;
import static dev.quorate.raft.storage.TestNode.createBytes;
import static dev.quorate.raft.storage.TestNode.createDescriptor;
import static dev.quorate.raft.storage.TestNode.createEntry;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.quorate.raft.storage.disk.DiskFile;
import dev.quorate.raft.storage.simulation.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;

/**
 * Opens data directories that earlier releases wrote. An archive is never regenerated; a new format
 * version adds another. Extraction changes file identities, so every group is a restored copy.
 */
class FormatCompatibilityTest {
  private static final Optional<RecoveryReason> RESTORED =
      Optional.of(RecoveryReason.RESTORED_COPY);

  /** The archive has two segments, every record type, a truncated suffix and a dropped group 2. */
  @Test
  void opensFormatVersion1() throws IOException {
    TestNode node = new TestNode(extractArchive("format-version-1.zip"));

    assertThat(node.storage.getIdentity()).isEqualTo(TestNode.FOUNDER);
    assertThat(node.storage.readMetadata()).contains(ByteString.copyFromUtf8("node metadata"));
    assertThat(node.storage.getGroupIds()).containsExactly(0, 1);
    GroupStorage compacted = node.channel.openGroup(0);
    assertThat(compacted.takeRecoveredState())
        .isEqualTo(
            new RecoveredState(
                ByteString.copyFromUtf8("term 2"),
                createDescriptor(2, 1),
                List.of(createEntry(3, 1, 20), createEntry(4, 2, 5000)),
                RESTORED));
    assertThat(node.loadSnapshot(compacted)).isEqualTo(createBytes(1, 5000));
    GroupStorage reset = node.channel.openGroup(1);
    assertThat(reset.takeRecoveredState())
        .isEqualTo(
            new RecoveredState(
                ByteString.EMPTY, createDescriptor(7, 3), List.of(createEntry(8, 3, 0)), RESTORED));
    assertThat(node.loadSnapshot(reset)).isEqualTo(createBytes(2, 10));
  }

  private static SimulatedDisk extractArchive(String name) throws IOException {
    SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1));
    try (ZipInputStream archive =
        new ZipInputStream(FormatCompatibilityTest.class.getResourceAsStream(name))) {
      for (ZipEntry entry; (entry = archive.getNextEntry()) != null; ) {
        try (DiskFile file = disk.createFile(DIRECTORY.resolve(entry.getName()))) {
          file.write(ByteBuffer.wrap(archive.readAllBytes()), 0);
        }
      }
    }
    return disk;
  }
}
