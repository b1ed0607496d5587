package dev.quorate.raft.storage.directory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.quorate.raft.storage.disk.FileIdentity;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file outside the data directory's volume with the number of its newest durable {@link Marker}.
 * It reveals a block-level restore, which leaves no evidence inside the volume.
 *
 * <p>A missing, outdated or malformed file is no evidence, so it needs no fsync, and an I/O error
 * does not stop the node. See journal/decisions/consensus/lost-state-detection.md.
 */
public final class MarkerWitness {
  private static final Logger LOGGER = LoggerFactory.getLogger(MarkerWitness.class);
  private static final int NUMBER_OFFSET = 3 * Long.BYTES;
  private static final int FILE_BYTES = NUMBER_OFFSET + Long.BYTES;

  /**
   * A restored volume continues in a new range of marker numbers, which has its own file. So the
   * volume that it replaced is still intact if it is mounted again.
   */
  private static final long RANGE_LENGTH = 10_000_000_000L;

  private final DataDirectory directory;
  private final long logId;
  private final @Nullable Path witnessDirectory;
  private boolean hasReportedFailure;

  /** {@code directory} must be locked. */
  public MarkerWitness(DataDirectory directory, long logId) {
    this.directory = directory;
    this.logId = logId;
    witnessDirectory = directory.disk().findWitnessDirectory().orElse(null);
  }

  /**
   * Deletes the directory's markers if it has had a newer one, so that the log's recovery treats it
   * as a restored copy.
   */
  public void deleteOutdatedMarkers() throws IOException {
    NumberedFiles markers = directory.getMarkerFiles();
    long lastNumber = markers.findLastNumber();
    long witnessedNumber = readMarkerNumber(lastNumber);
    if (lastNumber < witnessedNumber) {
      LOGGER.warn(
          "{} ends at marker {}, but {} records marker {}, so its volume was restored",
          directory.root(),
          lastNumber,
          findFile(lastNumber),
          witnessedNumber);
      for (long number : markers.listNumbers()) {
        markers.deleteFile(number);
      }
      markers.forceDirectory();
      long rangeStart = lastNumber - lastNumber % RANGE_LENGTH;
      while (readMarkerNumber(rangeStart) != 0) {
        rangeStart += RANGE_LENGTH;
      }
      var _ = Marker.createMarker(markers, rangeStart);
    }
  }

  /** Records {@code marker}, which must be durable. Calls must not overlap. */
  public void recordMarker(Marker marker) {
    Path file = findFile(marker.number());
    if (file == null) {
      return;
    }
    try {
      Files.createDirectories(file.resolveSibling(""));
      Files.write(file, encodeContent(marker.number()), CREATE, WRITE);
    } catch (IOException exception) {
      reportFailure(exception);
    }
  }

  /** Logs a warning and returns true if a snapshot of the data volume includes the witness file. */
  public boolean reportSharedVolume() {
    try {
      if (witnessDirectory != null
          && Files.isDirectory(witnessDirectory)
          && Files.getAttribute(witnessDirectory, "unix:dev")
              .equals(Files.getAttribute(directory.root(), "unix:dev"))) {
        LOGGER.warn(
            "{} is on the volume of {}, so the node cannot detect a restore of that volume from a"
                + " snapshot. Mount another volume at one of them, or empty the data directory"
                + " after such a restore",
            witnessDirectory,
            directory.root());
        return true;
      }
    } catch (IOException exception) {
      reportFailure(exception);
    }
    return false;
  }

  private @Nullable Path findFile(long markerNumber) {
    byte[] rootName = directory.root().toAbsolutePath().normalize().toString().getBytes(UTF_8);
    return witnessDirectory == null
        ? null
        : witnessDirectory.resolve(
            UUID.nameUUIDFromBytes(rootName) + "-" + markerNumber / RANGE_LENGTH + ".witness");
  }

  /** Returns the newest number in the range of {@code markerNumber}, or 0 if none is recorded. */
  private long readMarkerNumber(long markerNumber) {
    Path file = findFile(markerNumber);
    try {
      if (file != null && Files.exists(file) && Files.size(file) == FILE_BYTES) {
        byte[] content = Files.readAllBytes(file);
        long number = ByteBuffer.wrap(content).getLong(NUMBER_OFFSET);
        return Arrays.equals(content, encodeContent(number)) ? number : 0;
      }
    } catch (IOException exception) {
      reportFailure(exception);
    }
    return 0;
  }

  /** The lock file distinguishes the directory from a copy that has run at the same path. */
  private byte[] encodeContent(long markerNumber) throws IOException {
    FileIdentity lockIdentity = directory.readLockIdentity();
    return ByteBuffer.allocate(FILE_BYTES)
        .putLong(logId)
        .putLong(lockIdentity.inode())
        .putLong(lockIdentity.changeTimeNs())
        .putLong(markerNumber)
        .array();
  }

  private void reportFailure(IOException exception) {
    if (!hasReportedFailure) {
      hasReportedFailure = true;
      LOGGER.warn(
          "{} is unusable, so the node cannot detect a restore of its volume by itself: {}",
          witnessDirectory,
          exception.toString());
    }
  }
}
