package dev.quorate.raft.storage.directory;

import dev.quorate.raft.storage.disk.DiskFile;
import dev.quorate.raft.storage.disk.FileIdentity;
import java.io.IOException;

/**
 * An empty file whose identity every batch header records, to detect a restored copy.
 *
 * <p>The node never modifies a marker, so a changed identity means that another program wrote it.
 * Each start and each {@link MarkerRenewal} creates a marker with a new name, so a restore that
 * skips unchanged files must still recreate it, and a log that is restored alone names a marker
 * that no longer exists.
 */
public record Marker(long number, FileIdentity identity) {
  /** Creates a durable marker that is newer than {@code previousNumber} and all existing ones. */
  public static Marker createMarker(NumberedFiles files, long previousNumber) throws IOException {
    long number = Math.max(previousNumber, files.findLastNumber()) + 1;
    try (DiskFile file = files.createFile(number)) {
      file.forceWithMetadata();
    }
    files.forceDirectory();
    return new Marker(number, files.disk().getFileIdentity(files.getPath(number)));
  }

  public boolean isUnchanged(NumberedFiles files) throws IOException {
    return files.listNumbers().contains(number)
        && files.disk().getFileIdentity(files.getPath(number)).equals(identity);
  }

  /** Deletes all other markers. A batch that records this one must be durable. */
  public void deleteOlderMarkers(NumberedFiles files) throws IOException {
    for (long olderNumber : files.listNumbers().headSet(number)) {
      files.deleteFile(olderNumber);
    }
  }
}
