package dev.quorate.jdbc.outbox;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.quorate.jdbc.outbox.OutboxTables.Entry;
import java.util.List;

/**
 * The position and the pace of repeated passes over a destination's events. The full scan reads all
 * of them. A recent scan reads a window at the end, so that a new event does not wait for a pass
 * over a backlog. Only the relay's thread uses it.
 */
final class Scan {
  static final long MIN_POLL_INTERVAL_MS = 20;
  static final long MAX_POLL_INTERVAL_MS = 1_000;

  private static final long MIN_RECENT_POLL_INTERVAL_MS = 100;

  /** After a page without a due event, a recent scan pauses for this multiple of its duration. */
  private static final int RECENT_PAUSE_FACTOR = 8;

  /** The count of sequence numbers that a pass covers; 0 for the full scan. */
  private final long windowSize;

  private boolean isInPass;

  /** The last sequence number that the current pass has read. */
  private long cursor;

  private long lastSequenceNumberOfPass;
  private long pageStartNanos;
  private long readEndNanos = System.nanoTime();

  /** The time that the latest pass, and its latest page, have spent without finding a due event. */
  private long wastedPassNanos;

  private long wastedPageNanos;

  /** Those to which the latest page has added events. */
  private List<Deliveries> receivers = List.of();

  Scan(long windowSize) {
    this.windowSize = windowSize;
  }

  boolean isFullScan() {
    return windowSize == 0;
  }

  boolean isInPass() {
    return isInPass;
  }

  long getCursor() {
    return cursor;
  }

  long getWindowSize() {
    return windowSize;
  }

  /** Returns for how long the current page has been read again and again. */
  long getPageAgeNanos() {
    return System.nanoTime() - pageStartNanos;
  }

  /** Without a bound, a pass that follows a fast writer would never return to skipped events. */
  void beginPass(long lastSequenceNumber) {
    isInPass = true;
    lastSequenceNumberOfPass = lastSequenceNumber;
    cursor = isFullScan() ? 0 : Math.max(0, lastSequenceNumber - windowSize);
    wastedPassNanos = 0;
  }

  void endPass() {
    isInPass = false;
    cursor = 0;
  }

  void recordRead(List<Deliveries> receivers, long wastedNanos) {
    this.receivers = receivers;
    wastedPageNanos = wastedNanos;
    wastedPassNanos += wastedNanos;
    readEndNanos = System.nanoTime();
  }

  void advanceCursor(List<Entry> page) {
    pageStartNanos = System.nanoTime();
    cursor =
        page.size() == Relay.PAGE_SIZE
            ? page.get(page.size() - 1).sequenceNumber()
            : Long.MAX_VALUE;
    if (cursor >= lastSequenceNumberOfPass) {
      endPass();
    }
  }

  /** Returns whether the latest page has started events of a kind that keeps failing. */
  boolean isThrottled() {
    return receivers.stream().anyMatch(Deliveries::hasOutage);
  }

  /** Returns whether it is in a pass, and its latest page has started events without an outage. */
  boolean isDraining() {
    return isInPass && !receivers.isEmpty() && !isThrottled();
  }

  /** {@code idleMs} is the time since the last publication or delivery. */
  long computeRemainingDelayMs(long idleMs) {
    long intervalNanos;
    if (isThrottled()) {
      intervalNanos = MILLISECONDS.toNanos(MAX_POLL_INTERVAL_MS);
    } else if (isInPass) {
      intervalNanos = isFullScan() ? 0 : RECENT_PAUSE_FACTOR * wastedPageNanos;
    } else {
      intervalNanos =
          MILLISECONDS.toNanos(isFullScan() ? MIN_POLL_INTERVAL_MS : MIN_RECENT_POLL_INTERVAL_MS)
              + Math.max(MILLISECONDS.toNanos(idleMs / 8), 4 * wastedPassNanos);
    }
    return Math.min(MAX_POLL_INTERVAL_MS, NANOSECONDS.toMillis(intervalNanos))
        - NANOSECONDS.toMillis(System.nanoTime() - readEndNanos);
  }
}
