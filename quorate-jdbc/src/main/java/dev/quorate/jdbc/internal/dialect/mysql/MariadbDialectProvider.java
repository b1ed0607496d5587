package dev.quorate.jdbc.internal.dialect.mysql;

import dev.quorate.jdbc.internal.dialect.support.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** Provides the MariaDB dialect. */
public final class MariadbDialectProvider extends MysqlFamilyProvider {
  private static final String SEQUENCE_NAME = "quorate_undo_sequence";
  private static final String SEQUENCE_SQL =
      "CREATE SEQUENCE IF NOT EXISTS quorate_undo_sequence CACHE 100000 ENGINE = InnoDB";
  private static final int MISSING_TABLE_ERROR = 1146;
  private static final int TABLE_ACCESS_ERROR = 1142;

  public MariadbDialectProvider() {
    super(ServerProduct.MARIADB);
  }

  @Override
  public List<String> getSchemaStatements() {
    return List.of(
        SEQUENCE_SQL,
        """
        CREATE TABLE IF NOT EXISTS quorate_undo (
          transaction_id BIGINT NOT NULL,
          branch_id BIGINT NOT NULL,
          sequence_number BIGINT NOT NULL,
          payload LONGBLOB,
          PRIMARY KEY (transaction_id, branch_id)
        ) ENGINE = InnoDB\
        """,
        RESOURCE_TABLE_SQL);
  }

  /** The catalog would also omit a sequence on which the account has no privilege. */
  @Override
  public List<String> listMissingFunctions(Connection connection, String schema)
      throws SQLException {
    try {
      Queries.queryStrings(
          connection, "SELECT 1 FROM " + MysqlDialect.quoteName(schema) + "." + SEQUENCE_NAME);
    } catch (SQLException failure) {
      if (failure.getErrorCode() == MISSING_TABLE_ERROR) {
        return List.of(SEQUENCE_NAME);
      }
      if (failure.getErrorCode() != TABLE_ACCESS_ERROR) {
        throw failure;
      }
    }
    return List.of();
  }

  /** Starts a missing sequence after the restored records, before another instance can use it. */
  @Override
  public void createObjects(Connection connection, String homeSchema, List<String> statements)
      throws SQLException {
    super.createObjects(
        connection,
        homeSchema,
        statements.stream().filter(sql -> !sql.equals(SEQUENCE_SQL)).toList());
    String startSql = "SELECT COALESCE(MAX(sequence_number), 0) + 1 FROM quorate_undo";
    long startValue = Math.max(1, Long.parseLong(Queries.queryString(connection, startSql)));
    Queries.executeSql(
        connection, SEQUENCE_SQL.replace(" CACHE", " START WITH " + startValue + " CACHE"));
  }
}
