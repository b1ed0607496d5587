package dev.quorate.jdbc.internal.dialect.mysql;

import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.ServerProduct;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** Provides the MariaDB dialect. */
public final class MariadbDialectProvider extends MysqlFamilyProvider {
  private static final String SEQUENCE_NAME = "quorate_undo_sequence";
  private static final int MISSING_TABLE_ERROR = 1146;
  private static final int TABLE_ACCESS_ERROR = 1142;

  public MariadbDialectProvider() {
    super(ServerProduct.MARIADB);
  }

  /** A missing sequence starts after the restored records, before an instance can use it. */
  @Override
  public List<String> getSchemaStatements() {
    return List.of(
        """
        CREATE TABLE IF NOT EXISTS quorate_undo (
          transaction_id BIGINT NOT NULL,
          branch_id BIGINT NOT NULL,
          sequence_number BIGINT NOT NULL,
          payload LONGBLOB,
          PRIMARY KEY (transaction_id, branch_id)
        ) ENGINE = InnoDB\
        """,
        RESOURCE_TABLE_SQL,
        """
        SELECT CONCAT('CREATE SEQUENCE IF NOT EXISTS quorate_undo_sequence START WITH ',
          COALESCE(MAX(sequence_number), 0) + 1, ' CACHE 100000 ENGINE = InnoDB')
        INTO @quorate_sequence_sql FROM quorate_undo WHERE sequence_number > 0\
        """,
        "EXECUTE IMMEDIATE @quorate_sequence_sql");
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
}
