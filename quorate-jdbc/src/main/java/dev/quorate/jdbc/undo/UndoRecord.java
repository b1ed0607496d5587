package dev.quorate.jdbc.undo;

import dev.quorate.jdbc.catalog.Tuple;
import dev.quorate.jdbc.undo.Change.CounterChange;
import dev.quorate.jdbc.undo.Change.Layout;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The changes of one branch, grouped by statement in execution order. Constraints hold between
 * statements, and not necessarily between the changes of one.
 */
public record UndoRecord(List<List<Change>> statements) {
  /** A reservable column of one row. */
  public record Counter(Layout layout, Tuple key) {}

  public static UndoRecord createEmpty() {
    return new UndoRecord(new ArrayList<>());
  }

  /**
   * Sums the deferred amounts per counter. A credit that its transaction has applied early is
   * followed by its negation, so it sums to zero and is omitted.
   */
  public static Map<Counter, BigDecimal> sumPendingCredits(List<UndoRecord> records) {
    Map<Counter, BigDecimal> credits = new LinkedHashMap<>();
    for (UndoRecord record : records) {
      for (List<Change> statement : record.statements) {
        for (Change change : statement) {
          if (change instanceof CounterChange delta && delta.isDeferred()) {
            credits.merge(
                new Counter(delta.layout(), delta.key()), delta.amount(), BigDecimal::add);
          }
        }
      }
    }
    credits.values().removeIf(amount -> amount.signum() == 0);
    return credits;
  }

  public boolean hasDeferredChanges() {
    for (List<Change> statement : statements) {
      for (Change change : statement) {
        if (change instanceof CounterChange delta && delta.isDeferred()) {
          return true;
        }
      }
    }
    return false;
  }

  /** Discards the statements after the first {@code statementCount}. */
  public void truncateStatements(int statementCount) {
    statements.subList(statementCount, statements.size()).clear();
  }
}
