package dev.quorate.raft.storage.directory;

import static dev.quorate.raft.storage.directory.Checksums.computeChecksum;

import com.google.protobuf.ByteString;
import dev.quorate.raft.storage.NodeIdentity;
import dev.quorate.raft.storage.StorageException;
import dev.quorate.raft.storage.StorageException.Kind;
import dev.quorate.raft.storage.disk.Disk;
import dev.quorate.raft.storage.disk.DiskFile;
import dev.quorate.raft.storage.disk.FileIdentity;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** The layout of a data directory, its lock, and the small files that are replaced as a whole. */
public record DataDirectory(Disk disk, Path root) {
  public static final int FORMAT_VERSION = 1;

  private static final int MAGIC = 0x51444952; // "QDIR"
  private static final int ENVELOPE_BYTES = 3 * Integer.BYTES;
  private static final int MAX_CONTENT_BYTES = 1 << 20;
  private static final String IDENTITY_FILE = "identity";
  private static final String LOCK_FILE = "lock";
  private static final String METADATA_FILE = "metadata";
  private static final String TEMPORARY_SUFFIX = ".tmp";

  /**
   * The content of the identity file.
   *
   * @param logId a random value in every batch header, so that neither another directory's segment
   *     nor an entry's payload can be mistaken for a batch of this log
   */
  public record StoredIdentity(NodeIdentity node, long logId) {}

  public NumberedFiles getSegmentFiles() {
    return new NumberedFiles(disk, root.resolve("log"), ".segment");
  }

  public NumberedFiles getSnapshotFiles() {
    return new NumberedFiles(disk, root.resolve("snapshots"), ".snapshot");
  }

  public NumberedFiles getMarkerFiles() {
    return new NumberedFiles(disk, root, ".marker");
  }

  public boolean isFormatted() throws IOException {
    List<String> names = disk.listFiles(root);
    if (names.contains(IDENTITY_FILE)) {
      return true;
    }
    boolean formatInterrupted = names.contains(IDENTITY_FILE + TEMPORARY_SUFFIX);
    if (!formatInterrupted && !getSegmentFiles().listNumbers().isEmpty()) {
      throw createDamageException(IDENTITY_FILE, "is missing");
    }
    return false;
  }

  public Closeable acquireLock() throws IOException {
    return disk.tryLockFile(root.resolve(LOCK_FILE))
        .orElseThrow(() -> new StorageException(Kind.IN_USE, root, "is in use by a running node"));
  }

  /** Like {@link #acquireLock}, but creates no file. Without the lock file no node is running. */
  public Closeable acquireExistingLock() throws IOException {
    return disk.listFiles(root).contains(LOCK_FILE) ? acquireLock() : () -> {};
  }

  /** Returns the identity of the lock file, which is never written. The file must exist. */
  public FileIdentity readLockIdentity() throws IOException {
    return disk.getFileIdentity(root.resolve(LOCK_FILE));
  }

  /** Starts a format. The directory is unformatted until {@link #commitIdentity}. */
  public void prepareIdentity(StoredIdentity identity) throws IOException {
    ByteString clusterId = ByteString.copyFromUtf8(identity.node().clusterId());
    ByteBuffer content =
        ByteBuffer.allocate(Long.BYTES + Integer.BYTES + 1 + clusterId.size())
            .putLong(identity.logId())
            .putInt(identity.node().nodeId())
            .put((byte) (identity.node().founding() ? 1 : 0))
            .put(clusterId.asReadOnlyByteBuffer());
    writeTemporaryFile(IDENTITY_FILE, content.flip());
    disk.forceDirectory(root);
  }

  public void commitIdentity() throws IOException {
    commitTemporaryFile(IDENTITY_FILE);
  }

  public StoredIdentity readIdentity() throws IOException {
    ByteBuffer content = readFile(IDENTITY_FILE);
    long logId = content.getLong();
    int nodeId = content.getInt();
    boolean founding = content.get() != 0;
    String clusterId = ByteString.copyFrom(content).toStringUtf8();
    return new StoredIdentity(new NodeIdentity(clusterId, nodeId, founding), logId);
  }

  public Optional<ByteString> readMetadata() throws IOException {
    return disk.listFiles(root).contains(METADATA_FILE)
        ? Optional.of(ByteString.copyFrom(readFile(METADATA_FILE)))
        : Optional.empty();
  }

  public void writeMetadata(ByteString metadata) throws IOException {
    writeTemporaryFile(METADATA_FILE, metadata.asReadOnlyByteBuffer());
    commitTemporaryFile(METADATA_FILE);
  }

  private void writeTemporaryFile(String name, ByteBuffer content) throws IOException {
    if (content.remaining() > MAX_CONTENT_BYTES) {
      throw new IllegalArgumentException(
          "%s has %d bytes; the limit is %d"
              .formatted(name, content.remaining(), MAX_CONTENT_BYTES));
    }
    ByteBuffer bytes = ByteBuffer.allocate(ENVELOPE_BYTES + content.remaining());
    bytes.putInt(MAGIC).putInt(FORMAT_VERSION).put(content);
    bytes.putInt(computeChecksum(bytes, 0, bytes.position()));
    Path path = root.resolve(name + TEMPORARY_SUFFIX);
    disk.deleteFile(path);
    try (DiskFile file = disk.createFile(path)) {
      file.write(bytes.flip(), 0);
      file.force();
    }
  }

  private void commitTemporaryFile(String name) throws IOException {
    disk.renameFile(root.resolve(name + TEMPORARY_SUFFIX), root.resolve(name));
    disk.forceDirectory(root);
  }

  private ByteBuffer readFile(String name) throws IOException {
    ByteBuffer bytes;
    try (DiskFile file = disk.openFile(root.resolve(name))) {
      long size = file.getSize();
      if (size < ENVELOPE_BYTES || size > ENVELOPE_BYTES + MAX_CONTENT_BYTES) {
        throw createDamageException(name, "has an invalid size of " + size + " bytes");
      }
      bytes = ByteBuffer.allocate((int) size);
      file.read(bytes, 0);
    }
    int checksumOffset = bytes.flip().limit() - Integer.BYTES;
    if (bytes.getInt() != MAGIC
        || bytes.getInt(checksumOffset) != computeChecksum(bytes, 0, checksumOffset)) {
      throw createDamageException(name, "has a checksum mismatch");
    }
    int version = bytes.getInt();
    if (version != FORMAT_VERSION) {
      throw new StorageException(
          Kind.UNSUPPORTED_VERSION,
          root,
          "has format version %d; this release reads version %d"
              .formatted(version, FORMAT_VERSION));
    }
    return bytes.limit(checksumOffset);
  }

  private StorageException createDamageException(String name, String problem) {
    return new StorageException(
        Kind.DAMAGED,
        root,
        ("is damaged: the %s file %s; move the directory aside, and the node will recover from its"
                + " peers")
            .formatted(name, problem));
  }
}
