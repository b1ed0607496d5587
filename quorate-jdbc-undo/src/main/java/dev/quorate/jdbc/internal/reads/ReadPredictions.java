package dev.quorate.jdbc.internal.reads;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.sql.SqlCache;
import dev.quorate.jdbc.internal.sql.StatementParser;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The later queries for which REPEATABLE READ transactions had to replace their snapshots, by the
 * first query of those transactions. Safety depends on none of it. See
 * journal/decisions/reads/predicted-reads.md. Thread-safe.
 */
public final class ReadPredictions {
  /** A call site stops using a prediction after this many consecutive misses that follow a hit. */
  private static final int MAX_MISS_COUNT = 16;

  private static final int MAX_PREDICTION_COUNT = 8;
  private static final int MAX_KEY_COUNT = 100;
  private static final int MAX_CALL_SITE_COUNT = 1_024;
  private static final Duration MAX_IDLE_TIME = Duration.ofHours(1);

  /** One later query. An unknown call site uses it until its first miss. */
  public static final class Prediction {
    private final QueryKeys keys;
    private final Map<Integer, Integer> remainingMissCounts = new HashMap<>();
    private volatile ReadPlan plan;
    private volatile long lastHitNanos = System.nanoTime();

    private Prediction(ReadPlan plan, QueryKeys keys) {
      this.plan = plan;
      this.keys = keys;
    }

    public QueryKeys getKeys() {
      return keys;
    }

    public ReadPlan getPlan() {
      return plan;
    }

    public synchronized boolean isEnabled(int callSite) {
      return remainingMissCounts.getOrDefault(callSite, 1) > 0;
    }

    /** Follows a query with these keys, in a transaction that began at {@code callSite}. */
    public synchronized void recordHit(@Nullable Integer callSite, ReadPlan currentPlan) {
      plan = currentPlan;
      lastHitNanos = System.nanoTime();
      if (callSite != null) {
        setRemainingMissCount(callSite, MAX_MISS_COUNT);
      }
    }

    /** Follows a transaction that has used the prediction, and has run no query with these keys. */
    public synchronized void recordMiss(int callSite) {
      setRemainingMissCount(
          callSite, Math.max(0, remainingMissCounts.getOrDefault(callSite, 1) - 1));
    }

    private void setRemainingMissCount(int callSite, int count) {
      if (remainingMissCounts.size() >= MAX_CALL_SITE_COUNT) {
        remainingMissCounts.clear();
      }
      remainingMissCounts.put(callSite, count);
    }

    private boolean isExpired() {
      return System.nanoTime() - lastHitNanos > MAX_IDLE_TIME.toNanos();
    }
  }

  private final SqlSyntax syntax;
  private final SqlCache<List<Prediction>> predictionsByQuery = new SqlCache<>();
  private volatile boolean hasPredictions;

  ReadPredictions(SqlSyntax syntax) {
    this.syntax = syntax;
  }

  /** Returns the predictions for a transaction that begins with {@code firstSql}. */
  public List<Prediction> listPredictions(String firstSql, boolean isGlobal) {
    List<Prediction> predictions =
        hasPredictions ? predictionsByQuery.findValue(formatKey(firstSql, isGlobal)) : null;
    return predictions == null
        ? List.of()
        : predictions.stream().filter(prediction -> !prediction.isExpired()).toList();
  }

  /**
   * Predicts that transactions which begin with {@code firstSql} later read {@code keys}.
   *
   * @param callSite that of the first query, if it was computed
   */
  public synchronized void addPrediction(
      String firstSql,
      boolean isGlobal,
      @Nullable Integer callSite,
      ReadPlan plan,
      QueryKeys keys) {
    if (keys.keys().size() > MAX_KEY_COUNT) {
      return;
    }
    List<Prediction> predictions = new ArrayList<>(listPredictions(firstSql, isGlobal));
    Prediction prediction =
        predictions.stream()
            .filter(known -> known.keys.keys().equals(keys.keys()))
            .findAny()
            .orElseGet(() -> new Prediction(plan, keys));
    prediction.recordHit(callSite, plan);
    if (!predictions.contains(prediction)) {
      if (predictions.size() == MAX_PREDICTION_COUNT) {
        long nowNanos = System.nanoTime();
        predictions.stream()
            .max(Comparator.comparingLong(known -> nowNanos - known.lastHitNanos))
            .ifPresent(predictions::remove);
      }
      predictions.add(prediction);
      predictionsByQuery.putValue(formatKey(firstSql, isGlobal), List.copyOf(predictions));
      hasPredictions = true;
    }
  }

  /** Returns a hash of the calling thread's stack, which tells apart the users of one query. */
  public static int computeCallSite() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames
                    .mapToInt(frame -> frame.getClassName().hashCode() + frame.getByteCodeIndex())
                    .reduce(0, (hash, frameHash) -> 31 * hash + frameHash));
  }

  private String formatKey(String firstSql, boolean isGlobal) {
    return (isGlobal ? "global " : "local ") + StatementParser.removeLiterals(firstSql, syntax);
  }
}
