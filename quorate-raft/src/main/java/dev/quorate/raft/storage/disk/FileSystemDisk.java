package dev.quorate.raft.storage.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The real file system of a POSIX operating system. */
public final class FileSystemDisk implements Disk {
  /**
   * Closing any descriptor of a file releases the process's POSIX lock on it, so a second attempt
   * from this process must be refused before it opens the file.
   */
  private static final Set<Path> LOCKED_FILES = ConcurrentHashMap.newKeySet();

  private static final Path SYSTEM_WITNESS_DIRECTORY = Path.of("/var/cache/quorate");

  private final @Nullable Path witnessDirectory;

  /** Creates a disk that writes nothing outside the data directory. */
  public FileSystemDisk() {
    witnessDirectory = null;
  }

  public FileSystemDisk(Path witnessDirectory) {
    this.witnessDirectory = witnessDirectory;
  }

  /**
   * Creates the disk of a node that is a process of its own. Its witness directory depends only on
   * the user, because a forced recovery must use the same one as the service.
   */
  public static FileSystemDisk createWithWitness() {
    Path home = Path.of(System.getProperty("user.home"));
    return new FileSystemDisk(
        Files.isWritable(SYSTEM_WITNESS_DIRECTORY) || !home.isAbsolute()
            ? SYSTEM_WITNESS_DIRECTORY
            : home.resolve(".local/state/quorate"));
  }

  @Override
  public Optional<Path> findWitnessDirectory() {
    return Optional.ofNullable(witnessDirectory);
  }

  @Override
  public void createDirectories(Path directory) throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectories(parent);
      Files.createDirectories(directory);
      forceDirectory(parent);
    }
  }

  @Override
  public List<String> listFiles(Path directory) throws IOException {
    if (Files.notExists(directory)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.list(directory)) {
      return paths
          .filter(Files::isRegularFile)
          .map(path -> path.getFileName().toString())
          .sorted()
          .toList();
    }
  }

  @Override
  public DiskFile createFile(Path file) throws IOException {
    return new ChannelFile(FileChannel.open(file, CREATE_NEW, READ, WRITE));
  }

  @Override
  public DiskFile openFile(Path file) throws IOException {
    return new ChannelFile(FileChannel.open(file, READ, WRITE));
  }

  /** Direct I/O saves a third of the processor time of a small write and its fsync. */
  @Override
  public DiskFile openFileForBlockWrites(Path file, int blockBytes) throws IOException {
    try {
      if (blockBytes % Files.getFileStore(file).getBlockSize() == 0) {
        return new ChannelFile(FileChannel.open(file, WRITE, findDirectOption()));
      }
    } catch (IOException | UnsupportedOperationException | ReflectiveOperationException _) {
      // The file system has no direct I/O. Any other failure recurs below.
    }
    return openFile(file);
  }

  @Override
  public void renameFile(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void deleteFile(Path file) throws IOException {
    Files.deleteIfExists(file);
  }

  @Override
  public void forceDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, READ)) {
      channel.force(true);
    }
  }

  @Override
  public FileIdentity getFileIdentity(Path file) throws IOException {
    long inode = (Long) Files.getAttribute(file, "unix:ino");
    // Where the JDK has no birth time it reports the modification time, for the directory too.
    boolean useBirthTime =
        isUnmodified(file) && !isUnmodified(file.toAbsolutePath().resolveSibling(""));
    FileTime changeTime =
        (FileTime) Files.getAttribute(file, useBirthTime ? "creationTime" : "unix:ctime");
    return new FileIdentity(inode, changeTime.to(TimeUnit.NANOSECONDS));
  }

  /** A reference to this constant would cause a compiler warning that cannot be suppressed. */
  private static OpenOption findDirectOption() throws ReflectiveOperationException {
    return (OpenOption)
        Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
  }

  private static boolean isUnmodified(Path path) throws IOException {
    BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
    return attributes.creationTime().equals(attributes.lastModifiedTime());
  }

  @Override
  public Optional<Closeable> tryLockFile(Path file) throws IOException {
    Path realPath =
        file.toAbsolutePath().resolveSibling(".").toRealPath().resolve(file.getFileName());
    if (!LOCKED_FILES.add(realPath)) {
      return Optional.empty();
    }
    FileChannel channel;
    try {
      channel = FileChannel.open(realPath, CREATE, WRITE);
    } catch (IOException exception) {
      LOCKED_FILES.remove(realPath);
      throw exception;
    }
    Closeable lock = () -> releaseLock(channel, realPath);
    boolean locked = false;
    try {
      locked = channel.tryLock() != null;
      return locked ? Optional.of(lock) : Optional.empty();
    } finally {
      if (!locked) {
        lock.close();
      }
    }
  }

  private static void releaseLock(FileChannel channel, Path realPath) throws IOException {
    if (channel.isOpen()) {
      try {
        channel.close();
      } finally {
        LOCKED_FILES.remove(realPath);
      }
    }
  }

  private record ChannelFile(FileChannel channel) implements DiskFile {
    @Override
    public long getSize() throws IOException {
      return channel.size();
    }

    @Override
    public void read(ByteBuffer target, long offset) throws IOException {
      long position = offset;
      while (target.hasRemaining()) {
        int byteCount = channel.read(target, position);
        if (byteCount < 0) {
          throw new EOFException("file ends at offset " + position);
        }
        position += byteCount;
      }
    }

    @Override
    public void write(ByteBuffer source, long offset) throws IOException {
      long position = offset;
      while (source.hasRemaining()) {
        position += channel.write(source, position);
      }
    }

    @Override
    public void force() throws IOException {
      channel.force(false);
    }

    @Override
    public void forceWithMetadata() throws IOException {
      channel.force(true);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}
