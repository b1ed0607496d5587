package dev.quorate.jdbc.internal.proxy;

import dev.quorate.jdbc.internal.session.BufferedRows;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Queue;

/**
 * The rows of an open result that the application had not reached at a rollback. As long as the
 * replayed result returns the same ones, their validation holds for it. Otherwise an open result
 * over a busy table would depend on new writers after every wait.
 */
final class UnreadRows {
  private static final int MAX_VALUE_COUNT = 100_000;

  private final BufferedRows description;
  private final Queue<BufferedRows> rows = new ArrayDeque<>();

  UnreadRows(ResultSet source) throws SQLException {
    description = BufferedRows.describeColumns(source, 1);
  }

  /** Adds the current row of {@code source}, and returns false if there is no room for another. */
  boolean addRow(ResultSet source) throws SQLException {
    rows.add(copyRow(source));
    return rows.size() * description.columns().size() < MAX_VALUE_COUNT;
  }

  /** Removes the next row, and returns whether it is the current row of {@code source}. */
  boolean matchRow(ResultSet source) throws SQLException {
    return !rows.isEmpty() && rows.remove().hasSameValues(copyRow(source));
  }

  boolean isEmpty() {
    return rows.isEmpty();
  }

  private BufferedRows copyRow(ResultSet source) throws SQLException {
    BufferedRows row = new BufferedRows(description.columns(), new ArrayList<>(1));
    row.addCurrentRow(source, 1);
    return row;
  }
}
