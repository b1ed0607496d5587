package dev.quorate.raft.storage.simulation;

import static java.util.Objects.requireNonNull;

import dev.quorate.raft.storage.disk.Disk;
import dev.quorate.raft.storage.disk.DiskFile;
import dev.quorate.raft.storage.disk.FileIdentity;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * An in-memory disk of one node that guarantees no more than {@link Disk} requires.
 *
 * <p>To simulate a crash, discard the node's queued background tasks or call {@code
 * NodeStorage.abort}, then call {@link #killProcess} or {@link #losePower}. Equal seeds and calls
 * give equal results.
 */
public final class SimulatedDisk implements Disk {
  /** A copy of all files, for {@link #restoreByReplacing} and {@link #restoreInPlace}. */
  public static final class Backup {
    private final SortedMap<Path, byte[]> contents = new TreeMap<>();
    private final Map<Path, FileIdentity> identities = new TreeMap<>();

    private Backup() {}
  }

  /** A change to the names in {@code directory} that is not durable yet. */
  private record NameChange(Path directory, Consumer<Map<Path, SimulatedInode>> action) {}

  private final RandomGenerator random;
  private final SortedMap<Path, SimulatedInode> files = new TreeMap<>();
  private final SortedMap<Path, SimulatedInode> durableFiles = new TreeMap<>();
  private final List<NameChange> pendingChanges = new ArrayList<>();
  private final Set<Path> lockedFiles = new HashSet<>();
  private long capacityBytes = Long.MAX_VALUE;
  private long remainingOperationCount = Long.MAX_VALUE;
  private boolean nextForceFails;
  private long processNumber;

  /** Increases with every change; the source of inode numbers and change times. */
  private long changeCount;

  public SimulatedDisk(RandomGenerator random) {
    this.random = random;
  }

  /** Closes all files and locks. Unsynced writes stay in the page cache. */
  public synchronized void killProcess() {
    processNumber++;
    lockedFiles.clear();
    remainingOperationCount = Long.MAX_VALUE;
  }

  /** Kills the process, and drops or tears unsynced writes and changes to names at random. */
  public synchronized void losePower() {
    killProcess();
    for (NameChange change : pendingChanges) {
      if (random.nextBoolean()) {
        change.action().accept(durableFiles);
      }
    }
    pendingChanges.clear();
    files.clear();
    files.putAll(durableFiles);
    files.values().forEach(inode -> inode.losePower(random));
  }

  /** Lets {@code count} more modifications succeed, and fails the rest until the process ends. */
  public synchronized void failAfterOperations(long count) {
    remainingOperationCount = count;
  }

  /** Makes the next file sync fail. Its data stays readable but never becomes durable. */
  public synchronized void failNextForce() {
    nextForceFails = true;
  }

  /** Makes writes fail with "No space left on device" if they would exceed {@code bytes}. */
  public synchronized void setCapacityBytes(long bytes) {
    capacityBytes = bytes;
  }

  public synchronized long getUsedBytes() {
    return files.values().stream().mapToLong(SimulatedInode::getSize).sum();
  }

  /** Returns the size in bytes of every file. */
  public synchronized SortedMap<Path, Integer> getFileSizes() {
    SortedMap<Path, Integer> sizes = new TreeMap<>();
    files.forEach((path, inode) -> sizes.put(path, inode.getSize()));
    return sizes;
  }

  /** Inverts one bit of {@code file} without changing its identity, as a failing device would. */
  public synchronized void flipBit(Path file, long bitOffset) {
    SimulatedInode inode = files.get(file);
    if (inode == null || bitOffset < 0 || bitOffset / Byte.SIZE >= inode.getSize()) {
      throw new IllegalArgumentException("file " + file + " has no bit at offset " + bitOffset);
    }
    inode.flipBit(bitOffset);
  }

  /** Copies the readable content of all files. */
  public synchronized Backup createBackup() {
    Backup backup = new Backup();
    files.forEach((path, inode) -> backup.contents.put(path, inode.copyContent()));
    files.forEach((path, inode) -> backup.identities.put(path, inode.getIdentity()));
    return backup;
  }

  /** Kills the process and deletes all files. */
  public synchronized void deleteAllFiles() {
    killProcess();
    files.clear();
    persistNames();
  }

  /** Kills the process and replaces all files with new ones, like {@code rm -r} and {@code cp}. */
  public synchronized void restoreByReplacing(Backup backup) {
    deleteAllFiles();
    restoreInPlace(backup);
  }

  /** Kills the process and restores all files with their identities, like a volume snapshot. */
  public synchronized void restoreVolume(Backup backup) {
    deleteAllFiles();
    backup.identities.forEach(
        (path, identity) -> {
          SimulatedInode inode = new SimulatedInode(identity.inode(), identity.changeTimeNs());
          inode.replaceContent(requireNonNull(backup.contents.get(path)));
          files.put(path, inode);
        });
    persistNames();
  }

  /** Kills the process and overwrites files, keeping their inodes and any additional files. */
  public synchronized void restoreInPlace(Backup backup) {
    killProcess();
    backup.contents.forEach(
        (path, content) -> {
          SimulatedInode inode = files.computeIfAbsent(path, _ -> createInode());
          inode.replaceContent(content);
          inode.setChangeTime(++changeCount);
        });
    persistNames();
  }

  @Override
  public void createDirectories(Path directory) {
    // Directories exist implicitly.
  }

  @Override
  public synchronized List<String> listFiles(Path directory) {
    return files.keySet().stream()
        .filter(path -> directory.equals(path.getParent()))
        .map(path -> path.getFileName().toString())
        .toList();
  }

  @Override
  public synchronized DiskFile createFile(Path file) throws IOException {
    countOperation();
    if (files.containsKey(file)) {
      throw new FileAlreadyExistsException(file.toString());
    }
    SimulatedInode inode = createInode();
    changeNames(file, names -> names.put(file, inode));
    return new OpenFile(inode);
  }

  @Override
  public synchronized DiskFile openFile(Path file) throws IOException {
    return new OpenFile(getInode(file));
  }

  @Override
  public synchronized void renameFile(Path source, Path target) throws IOException {
    countOperation();
    SimulatedInode inode = getInode(source);
    inode.setChangeTime(++changeCount);
    changeNames(
        target,
        names -> {
          names.values().remove(inode);
          names.put(target, inode);
        });
  }

  @Override
  public synchronized void deleteFile(Path file) throws IOException {
    countOperation();
    if (files.containsKey(file)) {
      changeNames(file, names -> names.remove(file));
    }
  }

  @Override
  public synchronized void forceDirectory(Path directory) throws IOException {
    countOperation();
    for (NameChange change : pendingChanges) {
      if (change.directory().equals(directory)) {
        change.action().accept(durableFiles);
      }
    }
    pendingChanges.removeIf(change -> change.directory().equals(directory));
  }

  @Override
  public synchronized FileIdentity getFileIdentity(Path file) throws IOException {
    // A lock is simulated without a file.
    return lockedFiles.contains(file) ? new FileIdentity(0, 0) : getInode(file).getIdentity();
  }

  @Override
  public synchronized Optional<Closeable> tryLockFile(Path file) {
    long owner = processNumber;
    return lockedFiles.add(file) ? Optional.of(() -> releaseLock(file, owner)) : Optional.empty();
  }

  private synchronized void releaseLock(Path file, long owner) {
    if (owner == processNumber) {
      lockedFiles.remove(file);
    }
  }

  private SimulatedInode createInode() {
    changeCount++;
    return new SimulatedInode(changeCount, changeCount);
  }

  private SimulatedInode getInode(Path file) throws NoSuchFileException {
    SimulatedInode inode = files.get(file);
    if (inode == null) {
      throw new NoSuchFileException(file.toString());
    }
    return inode;
  }

  private void changeNames(Path file, Consumer<Map<Path, SimulatedInode>> action) {
    Path directory = file.getParent();
    if (directory == null) {
      throw new IllegalArgumentException("file " + file + " has no parent directory");
    }
    action.accept(files);
    pendingChanges.add(new NameChange(directory, action));
  }

  private void persistNames() {
    pendingChanges.clear();
    durableFiles.clear();
    durableFiles.putAll(files);
  }

  private void countOperation() throws IOException {
    if (remainingOperationCount == 0) {
      throw new IOException("simulated crash");
    }
    remainingOperationCount--;
  }

  private final class OpenFile implements DiskFile {
    private final SimulatedInode inode;
    private final long owner = processNumber;
    private boolean closed;

    OpenFile(SimulatedInode inode) {
      this.inode = inode;
    }

    @Override
    public long getSize() throws IOException {
      synchronized (SimulatedDisk.this) {
        checkOpen();
        return inode.getSize();
      }
    }

    @Override
    public void read(ByteBuffer target, long offset) throws IOException {
      synchronized (SimulatedDisk.this) {
        checkOpen();
        inode.read(target, Math.toIntExact(offset));
      }
    }

    @Override
    public void write(ByteBuffer source, long offset) throws IOException {
      synchronized (SimulatedDisk.this) {
        checkOpen();
        countOperation();
        long growthBytes = offset + source.remaining() - inode.getSize();
        if (growthBytes > 0 && growthBytes > capacityBytes - getUsedBytes()) {
          throw new IOException("No space left on device");
        }
        inode.write(source, Math.toIntExact(offset));
        inode.setChangeTime(++changeCount);
      }
    }

    @Override
    public void force() throws IOException {
      synchronized (SimulatedDisk.this) {
        checkOpen();
        countOperation();
        if (nextForceFails) {
          nextForceFails = false;
          inode.failForce();
          throw new IOException("Input/output error");
        }
        inode.force();
      }
    }

    @Override
    public void forceWithMetadata() throws IOException {
      force();
    }

    @Override
    public void close() {
      synchronized (SimulatedDisk.this) {
        closed = true;
      }
    }

    private void checkOpen() throws ClosedChannelException {
      if (closed || owner != processNumber) {
        throw new ClosedChannelException();
      }
    }
  }
}
