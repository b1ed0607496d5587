package dev.quorate.jdbc.internal.transaction;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.quorate.jdbc.internal.capture.Capture;
import dev.quorate.jdbc.internal.catalog.KeylessRows;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.collection.CompactSet;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.protocol.LockKey;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The rows that a branch has locked without writing them. See
 * journal/decisions/migrations/lock-records.md.
 */
final class LockedRows {
  /** {@code identity} is the row's key, or its image if {@code table} has no key. */
  private record Row(Table table, Tuple identity, LockKey lockKey) {}

  private final Set<Row> rows = new CompactSet<>();

  /** If {@code table} has a key, only that part of {@code image} must be known. */
  void addRow(Table table, Tuple image) {
    LockKey lockKey = table.getLockKeyFormat().createRowKey(image);
    if (lockKey != null) {
      rows.add(
          new Row(table, table.hasKey() ? table.getKey().selectValues(image) : image, lockKey));
    }
  }

  /**
   * Returns a step that reads the rows whose locks satisfy {@code isHeld}, and whose replay fails
   * if one of them has changed. It runs none of the application's SQL.
   */
  Step createComparison(Predicate<LockKey> isHeld) {
    Map<Table, List<Tuple>> identitiesByTable = new LinkedHashMap<>();
    for (Row row : rows) {
      if (isHeld.test(row.lockKey)) {
        identitiesByTable.computeIfAbsent(row.table, table -> new ArrayList<>()).add(row.identity);
      }
    }
    return new ComparisonStep(identitiesByTable);
  }

  private static final class ComparisonStep implements Step {
    private final Map<Table, List<Tuple>> identitiesByTable;
    private List<Map<Tuple, Long>> expectedCounts = List.of();

    ComparisonStep(Map<Table, List<Tuple>> identitiesByTable) {
      this.identitiesByTable = identitiesByTable;
    }

    @Override
    public Access getAccess() {
      return Access.LOCK;
    }

    @Override
    public void execute(Capture capture) throws SQLException {
      expectedCounts = countImages(capture.getSession());
    }

    @Override
    public boolean replay(Capture capture) throws SQLException {
      return expectedCounts.equals(countImages(capture.getSession()));
    }

    /** Returns the multiset of each table's images. */
    private List<Map<Tuple, Long>> countImages(Session session) throws SQLException {
      List<Map<Tuple, Long>> counts = new ArrayList<>();
      for (Map.Entry<Table, List<Tuple>> entry : identitiesByTable.entrySet()) {
        counts.add(
            readImages(session, entry.getKey(), entry.getValue()).stream()
                .collect(groupingBy(image -> image, counting())));
      }
      return counts;
    }

    /** A read-only transaction can take only shared locks. */
    private static List<Tuple> readImages(Session session, Table table, List<Tuple> identities)
        throws SQLException {
      String lockingClause = session.getDialect().getSharedLockingClause();
      if (table.hasKey()) {
        return table.readRows(session, table.getKey(), table.getKey(), identities, lockingClause);
      }
      SqlBuilder query =
          new SqlBuilder(table.getImageQueryPrefix())
              .appendSql(new KeylessRows(table).composeScope(identities, ""))
              .appendText(lockingClause);
      Set<Tuple> lockedImages = new HashSet<>(identities);
      return session.executeSelect(query, table.getImageFormat()::readImages).stream()
          .filter(lockedImages::contains)
          .toList();
    }
  }
}
