package dev.quorate.jdbc.internal.dialect.mysql;

import dev.quorate.jdbc.internal.dialect.support.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** Provides the MySQL dialect. */
public final class MysqlDialectProvider extends MysqlFamilyProvider {
  private static final String UNDO_PROCEDURE_NAME = "quorate_insert_undo";
  private static final int MISSING_PROCEDURE_ERROR = 1305;
  private static final int WRONG_ARGUMENT_COUNT_ERROR = 1318;
  private static final int PROCEDURE_ACCESS_ERROR = 1370;

  public MysqlDialectProvider() {
    super(ServerProduct.MYSQL);
  }

  /**
   * MySQL has no sequences, and an auto-increment value replaces the {@code LAST_INSERT_ID()} that
   * the application may read next. The undo procedure restores it within the same round trip, in
   * which it also runs the probes of the written tables. The other procedure merges a probe with
   * the start of the transaction.
   */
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
        """
        CREATE PROCEDURE IF NOT EXISTS quorate_insert_undo(
          new_transaction_id BIGINT, new_branch_id BIGINT, new_payload LONGBLOB,
          probe_mask BIGINT, undo_commit VARCHAR(20))
        MODIFIES SQL DATA SQL SECURITY INVOKER
        BEGIN
          DECLARE previous_id BIGINT UNSIGNED DEFAULT LAST_INSERT_ID();
          %s
          INSERT INTO quorate_undo (transaction_id, branch_id, payload)
            VALUES (new_transaction_id, new_branch_id, new_payload);
          DO LAST_INSERT_ID(previous_id);
          IF undo_commit = 'COMMIT' THEN COMMIT; END IF;
          IF undo_commit = 'ENABLE_AUTOCOMMIT' THEN SET autocommit = 1; END IF;
        END\
        """
            .formatted(MysqlProbes.formatMaskDispatch("probe_mask")),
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

  /**
   * The catalog hides a procedure from an account without {@code EXECUTE}, which only a global
   * write needs. A call without arguments runs nothing, and its error tells the two cases apart.
   */
  @Override
  public List<String> listMissingFunctions(Connection connection, String schema)
      throws SQLException {
    String listSql =
        "SELECT routine_name FROM information_schema.routines"
            + " WHERE routine_schema = ? AND routine_name = ? AND routine_type = 'PROCEDURE'";
    if (Queries.queryStrings(connection, listSql, schema, UNDO_PROCEDURE_NAME).isEmpty()) {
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
}
