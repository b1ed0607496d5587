package dev.quorate.jdbc.phasetwo;

import dev.quorate.jdbc.catalog.ColumnList;
import dev.quorate.jdbc.catalog.Schema;
import dev.quorate.jdbc.catalog.Table;
import dev.quorate.jdbc.catalog.Tuple;
import dev.quorate.jdbc.dialect.Dialect;
import dev.quorate.jdbc.dialect.ForeignKey;
import dev.quorate.jdbc.dialect.TableName;
import dev.quorate.jdbc.dialect.support.Queries;
import dev.quorate.jdbc.phasetwo.RowOperation.Write;
import dev.quorate.jdbc.session.Session;
import dev.quorate.jdbc.session.SqlBuilder;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * Applies operations that each violate a constraint alone, as rows that reference each other do.
 */
final class CycleWriter {
  private final Session session;
  private final Schema schema;
  private final Dialect dialect;

  CycleWriter(Session session, Schema schema) {
    this.session = session;
    this.schema = schema;
    dialect = session.getDialect();
  }

  /**
   * Returns the operations that it applied. If there are none, or if it fails, the caller must roll
   * back.
   */
  List<Write> applyTogether(List<Write> writes) throws SQLException {
    return switch (dialect.getCycleStrategy()) {
      case SINGLE_STATEMENT -> applyInOneStatement(writes);
      case DEFERRED_FOREIGN_KEYS -> applyDeferred(writes);
      // An update waits for the checks, since it may also change a referenced value.
      case UNCHECKED_FOREIGN_KEYS ->
          applyUnchecked(
              writes.stream().filter(write -> !(write instanceof RowOperation.Update)).toList());
    };
  }

  private List<Write> applyInOneStatement(List<Write> writes) throws SQLException {
    SqlBuilder sql = new SqlBuilder("WITH ");
    for (int index = 0; index < writes.size(); index++) {
      sql.appendText((index == 0 ? "" : ", ") + "quorate_write_" + index + " AS (");
      writes.get(index).appendSql(sql, dialect).appendText(")");
    }
    if (sql.getParameterCount() > dialect.getMaxParameterCount()) {
      return List.of();
    }
    return session.executeQuery(sql.appendText(" SELECT 1"), rows -> writes);
  }

  private List<Write> applyDeferred(List<Write> writes) throws SQLException {
    // The end of the transaction resets it. A violation that remains fails the commit.
    Queries.executeSql(session.getConnection(), "PRAGMA defer_foreign_keys = ON");
    applyEach(writes);
    return writes;
  }

  private List<Write> applyUnchecked(List<Write> writes) throws SQLException {
    List<List<Tuple>> previousImages = new ArrayList<>();
    for (Write write : writes) {
      previousImages.add(write.table().lockRows(session, List.of(write.key())));
    }
    Queries.executeSql(session.getConnection(), "SET foreign_key_checks = 0");
    try {
      applyEach(writes);
    } finally {
      Queries.executeSql(session.getConnection(), "SET foreign_key_checks = 1");
    }
    for (int index = 0; index < writes.size(); index++) {
      Table table = writes.get(index).table();
      List<Tuple> images = new ArrayList<>(previousImages.get(index));
      images.addAll(table.lockRows(session, List.of(writes.get(index).key())));
      for (Tuple image : images) {
        if (violatesForeignKey(table, image)) {
          return List.of();
        }
      }
    }
    return writes;
  }

  private void applyEach(List<Write> writes) throws SQLException {
    for (Write write : writes) {
      write.applyOperation(session);
    }
  }

  /** Checks every foreign key value of {@code image}, which was inserted or deleted. */
  private boolean violatesForeignKey(Table table, Tuple image) throws SQLException {
    for (ForeignKey key : table.getMetadata().foreignKeys()) {
      if ((key.childTable().equals(table.getName())
              && hasOrphans(key, table.createColumnList(key.childColumns()), image))
          || (key.parentTable().equals(table.getName())
              && hasOrphans(key, table.createColumnList(key.parentColumns()), image))) {
        return true;
      }
    }
    return false;
  }

  private boolean hasOrphans(ForeignKey key, ColumnList source, Tuple image) throws SQLException {
    Tuple value = source.selectValues(image);
    return !value.containsNull()
        && !containsValue(key.parentTable(), key.parentColumns(), source, value)
        && containsValue(key.childTable(), key.childColumns(), source, value);
  }

  private boolean containsValue(
      TableName name, List<String> columns, ColumnList source, Tuple value) throws SQLException {
    Table table =
        schema
            .findTable(() -> session, name)
            .orElseThrow(() -> new UndoConflictException("Table " + name + " is not visible"));
    return !table
        .readRows(
            session,
            table.createColumnList(columns),
            source,
            List.of(value),
            dialect.getSharedLockingClause())
        .isEmpty();
  }
}
