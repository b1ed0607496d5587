package dev.quorate.coordinator.resource;

/** The index and the group time of the last log entry, or of the one that is being applied. */
public final class EntryClock {
  private long index;
  private long timeMs;

  public void startEntry(long entryIndex, long entryTimeMs) {
    index = entryIndex;
    timeMs = entryTimeMs;
  }

  public long getIndex() {
    return index;
  }

  public long getTimeMs() {
    return timeMs;
  }
}
