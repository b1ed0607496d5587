package dev.quorate.jdbc.internal.transaction;

import dev.quorate.jdbc.internal.catalog.Tuple;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The latest images of one contended row, by the parameters of the predicate that has matched it. A
 * postponed debit predicts its result from one, so that it needs no connection. Thread-safe.
 */
final class RowPreviews {
  /** After this time, one debit reads the row again while the others still use the image. */
  private static final long REFRESH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A row with room for 1,000 debits outlasts this at 4,000 per second. */
  private static final long MAX_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final int MAX_PREVIEW_COUNT = 64;

  private record Preview(Tuple image, long timeNanos, boolean isRefreshing) {}

  private final Map<List<@Nullable Object>, Preview> previews = new HashMap<>();

  /** Returns null if the caller must read the row, and then call {@link #putImage}. */
  synchronized @Nullable Tuple findImage(List<@Nullable Object> predicateValues, long nowNanos) {
    Preview preview = previews.get(predicateValues);
    if (preview == null || nowNanos - preview.timeNanos > MAX_AGE_NANOS) {
      return null;
    } else if (nowNanos - preview.timeNanos > REFRESH_INTERVAL_NANOS && !preview.isRefreshing) {
      previews.put(predicateValues, new Preview(preview.image, preview.timeNanos, true));
      return null;
    }
    return preview.image;
  }

  /** {@code image} is null if the predicate has matched no row. */
  synchronized void putImage(
      List<@Nullable Object> predicateValues, @Nullable Tuple image, long nowNanos) {
    if (image == null || previews.size() == MAX_PREVIEW_COUNT) {
      previews.clear();
    }
    if (image != null) {
      previews.put(predicateValues, new Preview(image, nowNanos, false));
    }
  }

  /** Follows a wrong prediction. */
  synchronized void discardImages() {
    previews.clear();
  }
}
