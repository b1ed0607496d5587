package dev.quorate.jdbc.internal.transaction;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.quorate.client.internal.participant.FutureWaits;
import dev.quorate.jdbc.internal.core.CatalogReader;
import dev.quorate.jdbc.internal.undo.UndoScanner;
import dev.quorate.jdbc.internal.undo.UndoScanner.Scan;
import java.sql.SQLException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lets concurrent queries share the scans of {@code quorate_undo}, and limits their rate. The first
 * caller runs a scan, for all callers that arrive before it starts. Thread-safe.
 */
final class SharedUndoScans {
  /** The sustained interval between scans grows with their cost, up to the maximum. */
  private static final long INTERVAL_NANOS_PER_ROW = 64_000;

  private static final long MAX_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  /** Unused intervals accumulate up to this, so that one request's queries do not wait. */
  private static final long BURST_NANOS = SECONDS.toNanos(5);

  private final UndoScanner scanner;
  private final CatalogReader reader;

  /** The scan that has not started yet. It is empty after a failure. */
  private @Nullable CompletableFuture<Optional<Scan>> nextScan;

  private CompletableFuture<Optional<Scan>> lastScan =
      CompletableFuture.completedFuture(Optional.empty());

  /** Used only by the thread that runs a scan. */
  private long nextStartNanos = System.nanoTime() - BURST_NANOS;

  /** {@code reader} has a connection of its own, in autocommit mode. */
  SharedUndoScans(UndoScanner scanner, CatalogReader reader) {
    this.scanner = scanner;
    this.reader = reader;
  }

  /** Returns a scan that started after this call did, or empty if another thread's has failed. */
  Optional<Scan> awaitScan() throws SQLException, InterruptedException {
    CompletableFuture<Optional<Scan>> scan;
    CompletableFuture<Optional<Scan>> previousScan = null;
    synchronized (this) {
      if (nextScan == null) {
        nextScan = new CompletableFuture<>();
        previousScan = lastScan;
        lastScan = nextScan;
      }
      scan = nextScan;
    }
    if (previousScan != null) {
      try {
        FutureWaits.joinResult(previousScan);
        scan.complete(Optional.of(runScan()));
      } finally {
        scan.complete(Optional.empty());
      }
    }
    return FutureWaits.joinResult(scan);
  }

  private Scan runScan() throws SQLException, InterruptedException {
    try {
      NANOSECONDS.sleep(nextStartNanos - System.nanoTime());
    } finally {
      synchronized (this) {
        nextScan = null;
      }
    }
    Scan scan = reader.readCatalog(scanner::scanRecords);
    long nowNanos = System.nanoTime();
    nextStartNanos =
        nowNanos
            + Math.max(nextStartNanos - nowNanos, -BURST_NANOS)
            + Math.min(MAX_INTERVAL_NANOS, scan.rowCount() * INTERVAL_NANOS_PER_ROW);
    return scan;
  }
}
