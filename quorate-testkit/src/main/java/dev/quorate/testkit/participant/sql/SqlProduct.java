package dev.quorate.testkit.participant.sql;

import dev.quorate.jdbc.QuorateSchema;
import dev.quorate.testkit.workload.Table;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;

/** The SQL that differs among database products. */
sealed interface SqlProduct permits SqliteProduct, PostgresqlProduct, MariadbProduct {
  static SqlProduct forUrl(String jdbcUrl) {
    if (jdbcUrl.startsWith("jdbc:sqlite:")) {
      return new SqliteProduct();
    }
    if (jdbcUrl.startsWith("jdbc:postgresql:")) {
      return new PostgresqlProduct();
    }
    if (jdbcUrl.startsWith("jdbc:mariadb:")) {
      return new MariadbProduct();
    }
    throw new IllegalArgumentException(
        "jdbcUrl must start with jdbc:sqlite:, jdbc:postgresql: or jdbc:mariadb:");
  }

  /** Returns the name that {@link QuorateSchema#getStatements} knows. */
  String getDialectName();

  default Connection openConnection(String jdbcUrl, DatabaseSync sync, boolean isExclusive)
      throws SQLException {
    return DriverManager.getConnection(jdbcUrl);
  }

  /** Returns the size of the pool that the instances of one database in one process share. */
  default int getPoolSize() {
    return 16;
  }

  /** Returns the mode of the pool. Leaving autocommit mode costs some databases a round trip. */
  default boolean isPoolAutoCommit() {
    return true;
  }

  /** Quotes a workload's table name, which contains no quote characters. */
  default String quoteTable(Table table) {
    return '"' + table.name() + '"';
  }

  default String getKeyColumnType() {
    return "BIGINT PRIMARY KEY";
  }

  /** Returns the type of a primary key that increases with every insert. */
  String getSequenceColumnType();

  /** Returns a FROM item whose column {@code seq} counts from 0 to {@code count - 1}. */
  String formatSeries(long count);

  /** Returns the expressions for a session's transaction id, branch index, term and the time. */
  String getAuditExpressions();

  /** Returns the DDL of a row trigger that runs {@code statement} after {@code event}. */
  default List<String> formatTrigger(
      String name, String event, String quotedTable, String statement) {
    return List.of(
        "CREATE TRIGGER %s AFTER %s ON %s FOR EACH ROW BEGIN %s; END"
            .formatted(name, event, quotedTable, statement));
  }

  /** Sets what {@link #getAuditExpressions} yields on an idle connection. */
  void setAuditContext(Connection connection, AuditContext context) throws SQLException;

  boolean isDuplicateKey(SQLException failure);

  /** Runs {@code sql} on an idle connection and leaves no transaction open. */
  static void executeSessionSql(Connection connection, String sql) throws SQLException {
    try (var statement = connection.createStatement()) {
      statement.execute(sql);
    }
    if (!connection.getAutoCommit()) {
      connection.commit();
    }
  }
}
