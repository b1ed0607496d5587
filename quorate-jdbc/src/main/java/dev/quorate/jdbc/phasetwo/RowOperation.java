package dev.quorate.jdbc.phasetwo;

import dev.quorate.jdbc.catalog.Table;
import dev.quorate.jdbc.catalog.Tuple;
import dev.quorate.jdbc.dialect.ValueCodec;
import dev.quorate.jdbc.session.Session;
import dev.quorate.jdbc.session.SqlBuilder;
import dev.quorate.jdbc.undo.Counters;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** One write of phase two. Values are keyed by column index. */
sealed interface RowOperation {
  Table table();

  Tuple key();

  void applyOperation(Session session) throws SQLException;

  record Insert(Table table, Tuple key, Map<Integer, @Nullable Object> values)
      implements RowOperation {
    @Override
    public void applyOperation(Session session) throws SQLException {
      SqlBuilder sql = new SqlBuilder("INSERT INTO " + table.getSqlName());
      StringJoiner columns = new StringJoiner(", ", " (", ")");
      StringJoiner placeholders = new StringJoiner(", ", " VALUES (", ")");
      values.forEach(
          (columnIndex, value) -> {
            ValueCodec codec = table.getColumn(columnIndex).codec();
            columns.add(table.getImageFormat().getColumnSql(columnIndex));
            placeholders.add(codec.getPlaceholder());
            sql.addImageValue(codec, value);
          });
      session.executeUpdate(
          sql.appendText(
              columns + session.getDialect().getIdentityOverrideClause() + placeholders));
    }
  }

  record Update(Table table, Tuple key, Map<Integer, @Nullable Object> values)
      implements RowOperation {
    @Override
    public void applyOperation(Session session) throws SQLException {
      SqlBuilder sql = new SqlBuilder("UPDATE " + table.getSqlName() + " SET ");
      StringJoiner assignments = new StringJoiner(", ");
      values.forEach(
          (columnIndex, value) -> {
            if (!table.getKey().contains(columnIndex)) {
              ValueCodec codec = table.getColumn(columnIndex).codec();
              assignments.add(
                  table.getImageFormat().getColumnSql(columnIndex)
                      + " = "
                      + codec.getPlaceholder());
              sql.addImageValue(codec, value);
            }
          });
      if (sql.getParameterCount() > 0) {
        sql.appendText(assignments + " WHERE " + table.getKeyPredicate());
        session.executeUpdate(table.getKey().bindValues(sql, key));
      }
    }
  }

  record Delete(Table table, Tuple key) implements RowOperation {
    @Override
    public void applyOperation(Session session) throws SQLException {
      SqlBuilder sql =
          new SqlBuilder("DELETE FROM " + table.getSqlName() + " WHERE " + table.getKeyPredicate());
      session.executeUpdate(table.getKey().bindValues(sql, key));
    }
  }

  record Addition(Table table, Tuple key, int columnIndex, BigDecimal amount)
      implements RowOperation {
    @Override
    public void applyOperation(Session session) throws SQLException {
      if (!Counters.addAmount(session, table, columnIndex, key, amount)) {
        throw new UndoConflictException(
            String.format(
                "Row %s of %s does not exist, so %s cannot be added to %s",
                key, table, amount, table.getColumn(columnIndex).name()));
      }
    }
  }
}
