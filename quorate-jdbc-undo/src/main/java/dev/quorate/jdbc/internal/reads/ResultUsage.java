package dev.quorate.jdbc.internal.reads;

import java.lang.reflect.Method;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * How the application has recently used the results of one query, and their connections. It
 * predicts whether a copy can replace the next result. Thread-safe.
 */
public final class ResultUsage {
  /** A call of {@code method} with a column's index or label, and optionally a {@code type}. */
  public record Getter(Method method, Object column, @Nullable Class<?> type) {}

  /** This many consecutive executions must have needed nothing that a copy lacks. */
  private static final int MIN_SUPPORTED_COUNT = 16;

  private static final int MAX_GETTER_COUNT = 256;

  private final AtomicInteger supportedCount = new AtomicInteger();
  private volatile Map<Getter, Integer> indexesByGetter = Map.of();

  /** Returns the getters that the application has called, numbered from 0. */
  public Map<Getter, Integer> getIndexesByGetter() {
    return indexesByGetter;
  }

  public boolean permitsCopy() {
    return supportedCount.get() >= MIN_SUPPORTED_COUNT && !indexesByGetter.isEmpty();
  }

  public void recordGetter(Getter getter) {
    if (!indexesByGetter.containsKey(getter)) {
      addGetter(getter);
    }
  }

  /** Follows a call that needs the driver's result or the physical connection. */
  public void recordUnsupportedUse() {
    supportedCount.set(0);
  }

  /** Follows the close of a logical connection whose last use was the query. */
  public void recordClose() {
    if (supportedCount.get() < MIN_SUPPORTED_COUNT) {
      supportedCount.incrementAndGet();
    }
  }

  private synchronized void addGetter(Getter getter) {
    recordUnsupportedUse();
    if (indexesByGetter.size() < MAX_GETTER_COUNT) {
      Map<Getter, Integer> extended = new HashMap<>(indexesByGetter);
      extended.putIfAbsent(getter, extended.size());
      indexesByGetter = Map.copyOf(extended);
    }
  }
}
