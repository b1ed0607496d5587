package dev.quorate.jdbc.internal.migration;

import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.undo.UndoTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import javax.sql.DataSource;

/**
 * Makes the database reject new undo records, so that no branch commits. Unlike an advisory lock it
 * is durable: it outlives a lost session, a killed process and a failover, as a migration can.
 */
public record UndoFence(DataSource database, Dialect dialect) {
  /** The server's error for a rejected branch contains this name. */
  static final String NAME = UndoTable.FENCE_NAME;

  /** Phase two queues behind the fence's request for the table lock. */
  private static final int DDL_TIMEOUT_SECONDS = 10;

  /**
   * On a server this fails if a record exists. On SQLite, which has no advisory lock to drain the
   * records first, a transaction that has a record can add more.
   */
  void addFence() throws SQLException {
    if (dialect.getSingleWriter().isPresent()) {
      executeDdl(
          """
          CREATE TRIGGER IF NOT EXISTS %1$s BEFORE INSERT ON %2$s
          WHEN NEW.payload IS NOT NULL AND NOT EXISTS (
            SELECT 1 FROM %2$s WHERE transaction_id = NEW.transaction_id AND payload IS NOT NULL)
          BEGIN SELECT RAISE(ABORT, '%1$s'); END
          """
              .formatted(NAME, UndoTable.NAME));
    } else if (!exists()) {
      executeDdl(formatAlterTable() + " ADD CONSTRAINT " + NAME + " CHECK (payload IS NULL)");
    }
  }

  void removeFence() throws SQLException {
    if (dialect.getSingleWriter().isPresent()) {
      executeDdl("DROP TRIGGER IF EXISTS " + NAME);
    } else if (exists()) {
      executeDdl(formatAlterTable() + " DROP CONSTRAINT " + NAME);
    }
  }

  private String formatAlterTable() {
    return "ALTER TABLE "
        + dialect.quoteTable(new TableName(dialect.getHomeSchema(), UndoTable.NAME));
  }

  boolean exists() throws SQLException {
    try (Connection connection = database.getConnection()) {
      return isFenced(connection, dialect);
    }
  }

  /** Returns whether the database of {@code connection} has the fence. */
  public static boolean isFenced(Connection connection, Dialect dialect) throws SQLException {
    // PostgreSQL's information_schema shows the constraints of fewer tables than the account uses.
    List<String> rows =
        switch (dialect.getConstraintControl()) {
          case SQLITE ->
              Queries.queryStrings(connection, "SELECT 1 FROM sqlite_schema WHERE name = ?", NAME);
          case POSTGRESQL ->
              Queries.queryStrings(
                  connection,
                  """
                  SELECT 1 FROM pg_catalog.pg_constraint JOIN pg_catalog.pg_namespace n ON n.oid = connamespace
                  WHERE nspname = ? AND conname = ?
                  """,
                  dialect.getHomeSchema(),
                  NAME);
          case MYSQL ->
              Queries.queryStrings(
                  connection,
                  """
                  SELECT 1 FROM information_schema.table_constraints
                  WHERE table_schema = ? AND table_name = ? AND constraint_name = ?
                  """,
                  dialect.getHomeSchema(),
                  UndoTable.NAME,
                  NAME);
        };
    return !rows.isEmpty();
  }

  private void executeDdl(String sql) throws SQLException {
    try (Connection connection = database.getConnection();
        Statement statement = connection.createStatement()) {
      statement.setQueryTimeout(DDL_TIMEOUT_SECONDS);
      statement.execute(sql);
    }
  }
}
