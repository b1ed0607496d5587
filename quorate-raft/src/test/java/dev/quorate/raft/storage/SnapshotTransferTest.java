package dev.quorate.raft.storage;

import static dev.quorate.raft.storage.CrashRecoveryTest.createFormattedDisk;
import static dev.quorate.raft.storage.TestNode.DIRECTORY;
import static dev.quorate.raft.storage.TestNode.createBytes;
import static dev.quorate.raft.storage.TestNode.createDescriptor;
import static dev.quorate.raft.storage.TestNode.createEntry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.protobuf.ByteString;
import dev.quorate.raft.storage.IncomingSnapshot.Status;
import dev.quorate.raft.storage.directory.DataDirectory;
import dev.quorate.raft.storage.simulation.SimulatedDisk;
import dev.quorate.raft.storage.snapshot.SnapshotCodec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotTransferTest {
  private static final SnapshotDescriptor DESCRIPTOR = createDescriptor(1, 5);
  private static final byte[] CONTENT = createBytes(1, 14_000);

  /** The header of {@link #DESCRIPTOR} has 44 bytes, so this content fills one block exactly. */
  private static final int FULL_BLOCK_BYTES = SnapshotCodec.DATA_BYTES - 44;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, FULL_BLOCK_BYTES - 1, FULL_BLOCK_BYTES, FULL_BLOCK_BYTES + 1, 50_000})
  void installedSnapshotReplacesLogAcrossRestart(int contentBytes) throws StorageException {
    byte[] content = createBytes(2, contentBytes);
    Peer receiver = new Peer();
    receiver.group.appendEntry(createEntry(1, 1, 10));
    receiver.group.appendEntry(createEntry(2, 1, 10));
    IncomingSnapshot incoming = receiver.group.openIncomingSnapshot(DESCRIPTOR);

    assertThat(receiver.writeChunks(incoming, createChunks(content))).isEqualTo(Status.COMPLETE);
    incoming.install();
    receiver.node.runUntilIdle();

    receiver.disk.losePower();
    TestNode restarted = new TestNode(receiver.disk);
    GroupStorage group = restarted.channel.openGroup(0);
    assertThat(group.takeRecoveredState())
        .isEqualTo(new RecoveredState(ByteString.EMPTY, DESCRIPTOR, List.of(), Optional.empty()));
    assertThat(restarted.loadSnapshot(group)).isEqualTo(content);
    assertThat(group.getSnapshotSizeBytes()).isEqualTo(incoming.getNextOffset());
  }

  @Property(tries = 300, seed = "1")
  void modifiedTransferNeverCompletes(
      @ForAll @IntRange(max = 4) int mutation, @ForAll @IntRange(max = 1 << 20) int position)
      throws StorageException {
    List<ByteString> chunks = createChunks(CONTENT);
    int chunkIndex = position % chunks.size();
    byte[] bytes = chunks.get(chunkIndex).toByteArray();
    switch (mutation) {
      case 0 -> {
        bytes[position / 8 % bytes.length] ^= (byte) (1 << (position % 8));
        chunks.set(chunkIndex, ByteString.copyFrom(bytes));
      }
      case 1 -> chunks.set(chunkIndex, ByteString.copyFrom(bytes, 0, position % bytes.length));
      case 2 -> chunks.set(chunkIndex, ByteString.copyFrom(createBytes(position, position % 9000)));
      case 3 -> Collections.swap(chunks, chunkIndex, (chunkIndex + 1) % chunks.size());
      default -> chunks.remove(chunkIndex);
    }
    Peer receiver = new Peer();
    IncomingSnapshot incoming = receiver.group.openIncomingSnapshot(DESCRIPTOR);

    assertThat(receiver.writeChunks(incoming, chunks)).isNotEqualTo(Status.COMPLETE);

    assertThatIllegalStateException().isThrownBy(incoming::install);
    incoming.close();
    receiver.node.runUntilIdle();
    assertThat(receiver.node.failures).isEmpty();
    assertThat(receiver.listSnapshotFiles()).isEmpty();
  }

  @Test
  void chunksOfAnotherSnapshotAreCorrupt() throws StorageException {
    Peer receiver = new Peer();
    IncomingSnapshot incoming = receiver.group.openIncomingSnapshot(createDescriptor(1, 6));

    assertThat(receiver.writeChunks(incoming, createChunks(CONTENT))).isEqualTo(Status.CORRUPT);
  }

  @Test
  void supersededSnapshotStaysReadable() throws StorageException {
    Peer sender = Peer.createSender(CONTENT);
    OutgoingSnapshot outgoing = sender.group.openOutgoingSnapshot();
    sender.group.appendEntry(createEntry(2, 5, 10));

    sender.node.saveSnapshot(sender.group, createDescriptor(2, 5), new byte[1], List.of());

    assertThat(sender.listSnapshotFiles()).hasSize(1);
    assertThat(sender.readChunks(outgoing)).isEqualTo(createChunks(CONTENT));
  }

  @Test
  void senderReplacesDamagedSnapshot() throws StorageException {
    Peer sender = Peer.createSender(CONTENT);
    sender.group.setSnapshotRequestHandler(
        () ->
            sender.group.saveSnapshot(DESCRIPTOR, out -> out.write(CONTENT), List.of(), () -> {}));
    sender.disk.flipBit(new DataDirectory(sender.disk, DIRECTORY).getSnapshotFiles().getPath(1), 9);
    List<Optional<ByteString>> results = new ArrayList<>();

    sender.group.openOutgoingSnapshot().readChunk(0, results::add);
    sender.node.runUntilIdle();

    assertThat(results).containsExactly(Optional.empty());
    assertThat(sender.readChunks(sender.group.openOutgoingSnapshot()))
        .isEqualTo(createChunks(CONTENT));
  }

  @Test
  void failingSnapshotContentStopsStorage() throws StorageException {
    Peer peer = new Peer();
    peer.group.appendEntry(createEntry(1, 5, 10));

    peer.group.saveSnapshot(
        DESCRIPTOR,
        _ -> {
          throw new IllegalStateException("broken state machine");
        },
        List.of(),
        () -> {});
    peer.node.runUntilIdle();

    assertThat(peer.node.failures)
        .singleElement()
        .asString()
        .contains("write a snapshot of group 0", "broken state machine");
  }

  private static List<ByteString> createChunks(byte[] content) throws StorageException {
    Peer sender = Peer.createSender(content);
    return sender.readChunks(sender.group.openOutgoingSnapshot());
  }

  private static final class Peer {
    final SimulatedDisk disk;
    final TestNode node;
    final GroupStorage group;

    Peer() throws StorageException {
      disk = createFormattedDisk(new SplittableRandom(1));
      node = new TestNode(disk);
      group = node.channel.openGroup(0);
    }

    static Peer createSender(byte[] content) throws StorageException {
      Peer sender = new Peer();
      sender.group.appendEntry(createEntry(1, 5, 10));
      sender.node.saveSnapshot(sender.group, DESCRIPTOR, content, List.of());
      return sender;
    }

    List<ByteString> readChunks(OutgoingSnapshot outgoing) {
      List<ByteString> chunks = new ArrayList<>();
      for (long offset = 0; offset < outgoing.getSizeBytes(); offset += chunks.getLast().size()) {
        outgoing.readChunk(offset, chunk -> chunks.add(chunk.orElseThrow()));
        node.runUntilIdle();
      }
      outgoing.close();
      return chunks;
    }

    Status writeChunks(IncomingSnapshot incoming, List<ByteString> chunks) {
      List<Status> statuses = new ArrayList<>();
      chunks.forEach(chunk -> incoming.writeChunk(chunk, statuses::add));
      node.runUntilIdle();
      assertThat(statuses).hasSameSizeAs(chunks);
      return statuses.getLast();
    }

    List<String> listSnapshotFiles() {
      return disk.listFiles(DIRECTORY.resolve("snapshots"));
    }
  }
}
