package dev.quorate.raft.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * A file system with POSIX durability rules: file content is durable after {@link DiskFile#force},
 * and a created, renamed or deleted name is durable after {@link #forceDirectory} on its parent. An
 * open file stays readable after its name is deleted. Implementations are thread-safe.
 */
public interface Disk {
  /** Creates {@code directory} and its missing parents, durably. */
  void createDirectories(Path directory) throws IOException;

  /** Returns the sorted names of the files in {@code directory}; none if it does not exist. */
  List<String> listFiles(Path directory) throws IOException;

  /** Creates an empty file. Fails if {@code file} exists. */
  DiskFile createFile(Path file) throws IOException;

  /** Opens an existing file for reading and writing. */
  DiskFile openFile(Path file) throws IOException;

  /**
   * Opens an existing file only for writes whose offset and length are multiples of {@code
   * blockBytes}. They may bypass the page cache, and still need {@link DiskFile#force}.
   */
  default DiskFile openFileForBlockWrites(Path file, int blockBytes) throws IOException {
    return openFile(file);
  }

  /** Renames {@code source} atomically, replacing {@code target} if it exists. */
  void renameFile(Path source, Path target) throws IOException;

  /** Deletes {@code file} if it exists. */
  void deleteFile(Path file) throws IOException;

  /** Makes the names in {@code directory} durable. */
  void forceDirectory(Path directory) throws IOException;

  /** Returns the attributes of {@code file} that a copy cannot preserve. */
  FileIdentity getFileIdentity(Path file) throws IOException;

  /** Returns a directory of the real file system that a restore of this disk does not change. */
  default Optional<Path> findWitnessDirectory() {
    return Optional.empty();
  }

  /**
   * Creates {@code file} if necessary and locks it exclusively, until the result is closed or the
   * process ends. Returns empty if this or another process holds the lock.
   */
  Optional<Closeable> tryLockFile(Path file) throws IOException;
}
