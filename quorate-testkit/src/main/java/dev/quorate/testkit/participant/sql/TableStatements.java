package dev.quorate.testkit.participant.sql;

import dev.quorate.testkit.history.BranchResult;
import dev.quorate.testkit.history.BranchWrite;
import dev.quorate.testkit.participant.BranchFailures;
import dev.quorate.testkit.participant.ParticipantSettings;
import dev.quorate.testkit.workload.Statement;
import dev.quorate.testkit.workload.Table;
import it.unimi.dsi.fastutil.longs.LongList;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;

/** The application code of a service for one table: plain JDBC that knows nothing of Quorate. */
public final class TableStatements {
  private static final String CHECK_VIOLATION = "23514";

  private final Table table;
  private final SqlProduct product;
  private final boolean hasBoundGuard;
  private final String insertSql;
  private final String updateSql;
  private final String debitSql;
  private final String creditSql;
  private final String deleteSql;
  private final String selectSql;

  TableStatements(Table table, SqlProduct product, ParticipantSettings settings) {
    this.table = table;
    this.product = product;
    // A reservable column enforces its declared bound by itself.
    hasBoundGuard = table.lowerBound().isPresent() && !settings.reservable();
    String name = product.quoteTable(table);
    insertSql = "INSERT INTO " + name + " (amount, id) VALUES (?, ?)";
    updateSql = "UPDATE " + name + " SET amount = ? WHERE id = ?";
    debitSql =
        "UPDATE "
            + name
            + " SET amount = amount - ? WHERE id = ?"
            + (hasBoundGuard ? " AND amount >= ?" : "");
    creditSql = "UPDATE " + name + " SET amount = amount + ? WHERE id = ?";
    deleteSql = "DELETE FROM " + name + " WHERE id = ?";
    selectSql = "SELECT amount FROM " + name + " WHERE id = ?";
  }

  /** Runs {@code write} as one statement or one batch, whose locks take a single request. */
  public BranchResult executeWrite(Connection connection, BranchWrite write) throws SQLException {
    LongList rows = write.rows();
    int[] updateCounts;
    try (PreparedStatement statement = connection.prepareStatement(getSql(write))) {
      if (rows.size() == 1) {
        bindParameters(statement, write, rows.getLong(0));
        updateCounts = new int[] {statement.executeUpdate()};
      } else {
        for (long row : rows) {
          bindParameters(statement, write, row);
          statement.addBatch();
        }
        updateCounts = statement.executeBatch();
      }
    }
    for (int position = 0; position < rows.size(); position++) {
      if (updateCounts[position] == 0) {
        return isGuarded(write) && hasRow(connection, rows.getLong(position))
            ? BranchResult.REJECTED
            : BranchResult.MISSING_ROW;
      }
    }
    return BranchResult.SUCCEEDED;
  }

  public BranchResult classifyFailure(SQLException failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof SQLException sqlFailure) {
        if (CHECK_VIOLATION.equals(sqlFailure.getSQLState())) {
          return BranchResult.REJECTED;
        }
        if (product.isDuplicateKey(sqlFailure)) {
          return BranchResult.DUPLICATE_ROW;
        }
      }
    }
    return BranchFailures.classifyFailure(failure);
  }

  private String getSql(BranchWrite write) {
    return switch (write.statement()) {
      case INSERT -> insertSql;
      case ABSOLUTE_UPDATE -> updateSql;
      case COUNTER_DELTA -> write.operand() < 0 ? debitSql : creditSql;
      case DELETE -> deleteSql;
    };
  }

  private void bindParameters(PreparedStatement statement, BranchWrite write, long row)
      throws SQLException {
    if (write.statement() == Statement.DELETE) {
      statement.setLong(1, row);
      return;
    }
    statement.setLong(1, write.isDelta() ? Math.abs(write.operand()) : write.operand());
    statement.setLong(2, row);
    if (isGuarded(write)) {
      statement.setLong(3, table.lowerBound().orElseThrow() - write.operand());
    }
  }

  private boolean isGuarded(BranchWrite write) {
    return hasBoundGuard && write.isDelta() && write.operand() < 0;
  }

  private boolean hasRow(Connection connection, long row) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(selectSql)) {
      statement.setLong(1, row);
      try (ResultSet rows = statement.executeQuery()) {
        return rows.next();
      }
    }
  }
}
