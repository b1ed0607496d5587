package dev.quorate.raft.storage.snapshot;

import dev.quorate.raft.storage.SnapshotDescriptor;

/** A snapshot and the durable file that holds it. */
public record StoredSnapshot(SnapshotDescriptor descriptor, long fileNumber, long sizeBytes) {
  public static final StoredSnapshot NONE = new StoredSnapshot(SnapshotDescriptor.NONE, 0, 0);

  public boolean hasFile() {
    return fileNumber != 0;
  }
}
