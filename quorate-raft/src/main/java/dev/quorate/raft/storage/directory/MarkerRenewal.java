package dev.quorate.raft.storage.directory;

import java.io.IOException;

/**
 * Replaces the marker while the node runs, so that a backup of the running node names a marker that
 * a restore must create again. The file operations run in the background. Only the log writer's
 * thread calls the methods.
 */
public final class MarkerRenewal {
  private final NumberedFiles files;
  private final MarkerWitness witness;
  private final TaskQueue tasks;

  /** The marker that the last durable batch records. */
  private Marker recordedMarker;

  private volatile Marker newestMarker;
  private boolean isInProgress;

  public MarkerRenewal(
      NumberedFiles files, Marker recordedMarker, MarkerWitness witness, TaskQueue tasks) {
    this.witness = witness;
    this.files = files;
    this.tasks = tasks;
    this.recordedMarker = recordedMarker;
    this.newestMarker = recordedMarker;
  }

  /** Starts to create a marker, unless no batch has recorded the previous one yet. */
  public void startRenewal() {
    if (!isInProgress) {
      isInProgress = true;
      tasks.submitTask("create a marker", this::createMarker);
    }
  }

  /** Returns the durable marker that the next batch is to record. */
  public Marker getNewestMarker() {
    return newestMarker;
  }

  /** Reports that a batch that records {@code marker} is durable. */
  public void handleRecorded(Marker marker) {
    if (!marker.equals(recordedMarker)) {
      recordedMarker = marker;
      isInProgress = false;
      tasks.submitTask("delete a marker", () -> marker.deleteOlderMarkers(files));
    }
  }

  private void createMarker() throws IOException {
    newestMarker = Marker.createMarker(files, 0);
    witness.recordMarker(newestMarker);
  }
}
