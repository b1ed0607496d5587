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

  private final DataDirectory directory;
  private final long logId;
  private final @Nullable Path file;
  private boolean hasReportedFailure;

  /** {@code directory} must be locked. */
  public MarkerWitness(DataDirectory directory, long logId) {
    this.directory = directory;
    this.logId = logId;
    byte[] rootName = directory.root().toAbsolutePath().normalize().toString().getBytes(UTF_8);
    file =
        directory
            .disk()
            .findWitnessDirectory()
            .map(parent -> parent.resolve(UUID.nameUUIDFromBytes(rootName) + ".witness"))
            .orElse(null);
  }

  /**
   * Deletes the directory's markers if it has had a newer one, so that the log's recovery treats it
   * as a restored copy.
   */
  public void deleteOutdatedMarkers() throws IOException {
    NumberedFiles markers = directory.getMarkerFiles();
    long witnessedNumber = readMarkerNumber();
    long lastNumber = markers.findLastNumber();
    if (lastNumber < witnessedNumber) {
      LOGGER.warn(
          "{} ends at marker {}, but {} records marker {}, so its volume was restored",
          directory.root(),
          lastNumber,
          file,
          witnessedNumber);
      for (long number : markers.listNumbers()) {
        markers.deleteFile(number);
      }
      markers.forceDirectory();
      // The numbers keep rising, so a later restore of a newer snapshot is detected too.
      var _ = Marker.createMarker(markers, witnessedNumber);
    }
  }

  /** Records {@code marker}, which must be durable. Calls must not overlap. */
  public void recordMarker(Marker marker) {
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

  /** Returns 0 if the file does not describe this directory. */
  private long readMarkerNumber() {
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
          file,
          exception.toString());
    }
  }
}
