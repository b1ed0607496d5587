package dev.quorate.raft.storage;

/** A snapshot and the durable file that holds it. */
record StoredSnapshot(SnapshotDescriptor descriptor, long fileNumber, long sizeBytes) {
  static final StoredSnapshot NONE = new StoredSnapshot(SnapshotDescriptor.NONE, 0, 0);

  boolean hasFile() {
    return fileNumber != 0;
  }
}
