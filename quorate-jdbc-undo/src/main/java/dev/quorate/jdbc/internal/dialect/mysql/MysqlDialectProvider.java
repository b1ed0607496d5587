package dev.quorate.jdbc.internal.dialect.mysql;

import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.ServerProduct;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** Provides the MySQL dialect. */
public final class MysqlDialectProvider extends MysqlFamilyProvider {
  private static final String UNDO_PROCEDURE_NAME = MysqlCommitSql.UNDO_PROCEDURE_NAME;
  private static final int MISSING_PROCEDURE_ERROR = 1305;
  private static final int WRONG_ARGUMENT_COUNT_ERROR = 1318;
  private static final int PROCEDURE_ACCESS_ERROR = 1370;

  public MysqlDialectProvider() {
    super(ServerProduct.MYSQL);
  }

  /** The first procedure merges a probe with the start of the transaction. */
  @Override
  public List<String> getSchemaStatements() {
    return List.of(
        """
        CREATE PROCEDURE IF NOT EXISTS quorate_begin_branch(probe_mask BIGINT)
        READS SQL DATA SQL SECURITY INVOKER
        BEGIN
          SET autocommit = 0;
          %s
        END\
        """
            .formatted(MysqlProbes.formatMaskDispatch("probe_mask")),
        MysqlCommitSql.UNDO_PROCEDURE_SQL,
        MysqlCommitSql.COMMIT_PROCEDURE_SQL,
        """
        CREATE TABLE IF NOT EXISTS quorate_undo (
          transaction_id BIGINT NOT NULL,
          branch_id BIGINT NOT NULL,
          sequence_number BIGINT NOT NULL AUTO_INCREMENT,
          payload LONGBLOB,
          PRIMARY KEY (transaction_id, branch_id),
          KEY (sequence_number)
        ) ENGINE = InnoDB\
        """,
        RESOURCE_TABLE_SQL);
  }

  @Override
  public List<String> listOptionalStatements(Connection connection, String schema)
      throws SQLException {
    return isVisible(connection, schema, MysqlCommitSql.COMMIT_PROCEDURE_NAME)
        ? List.of()
        : List.of(MysqlCommitSql.COMMIT_PROCEDURE_SQL);
  }

  /**
   * The catalog hides a procedure from an account without {@code EXECUTE}, which only a global
   * write needs. A call without arguments runs nothing, and its error tells the two cases apart.
   */
  @Override
  public List<String> listMissingFunctions(Connection connection, String schema)
      throws SQLException {
    if (!isVisible(connection, schema, UNDO_PROCEDURE_NAME)) {
      try {
        Queries.executeSql(
            connection,
            "CALL " + MysqlDialect.quoteName(schema) + "." + UNDO_PROCEDURE_NAME + "()");
      } catch (SQLException failure) {
        if (failure.getErrorCode() == MISSING_PROCEDURE_ERROR) {
          return List.of(UNDO_PROCEDURE_NAME);
        }
        if (failure.getErrorCode() != WRONG_ARGUMENT_COUNT_ERROR
            && failure.getErrorCode() != PROCEDURE_ACCESS_ERROR) {
          throw failure;
        }
      }
    }
    return List.of();
  }

  private static boolean isVisible(Connection connection, String schema, String procedureName)
      throws SQLException {
    String sql =
        "SELECT routine_name FROM information_schema.routines"
            + " WHERE routine_schema = ? AND routine_name = ? AND routine_type = 'PROCEDURE'";
    return !Queries.queryStrings(connection, sql, schema, procedureName).isEmpty();
  }
}
