package dev.quorate.jdbc.tcc;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.client.tcc.BranchRecord;
import dev.quorate.client.tcc.BranchRecord.Progress;
import dev.quorate.client.tcc.CallbackFailure;
import dev.quorate.jdbc.internal.core.CheckpointTable;
import dev.quorate.jdbc.internal.product.CoreDialect;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.product.Queries;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLNonTransientException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The stored format. JSON is stored as UTF-8 bytes, which no character set can alter. */
final class TccTables {
  static final int FORMAT_VERSION = 1;

  /** The columns that change, in the order of {@link #listMutableValues}. */
  static final List<String> MUTABLE_COLUMNS =
      List.of(
          "version",
          "try_state",
          "try_result",
          "is_claimed",
          "lease_expiry_ms",
          "cancel_count",
          "repeat_time_ms");

  /** A store works without it, so that a service of release 0.3 can upgrade without DDL. */
  static final String FAILURE_TABLE_NAME = "quorate_tcc_failure";

  private static final List<String> NAMES =
      List.of(
          "quorate_tcc_resource", "quorate_tcc_branch", CheckpointTable.NAME, FAILURE_TABLE_NAME);

  private TccTables() {}

  /** Runs DDL only for a missing table, so the account needs no DDL right otherwise. */
  static void ensureTables(
      Connection connection, CoreDialect dialect, String dialectName, boolean createsTables)
      throws SQLException {
    for (int index = 0; index < NAMES.size(); index++) {
      Identifier name = new Identifier(NAMES.get(index), true);
      SQLException creationFailure = null;
      try {
        if (createsTables && dialect.resolveTable(connection, null, name).isEmpty()) {
          Queries.executeSql(connection, getSchemaStatements(dialectName).get(index));
        }
      } catch (SQLException failure) {
        // On PostgreSQL, IF NOT EXISTS fails if another instance creates the table at once.
        creationFailure = failure;
      }
      if (!name.text().equals(FAILURE_TABLE_NAME)
          && dialect.resolveTable(connection, null, name).isEmpty()) {
        throw new SQLNonTransientException(
            "Schema %s lacks %s; `quorate schema %s` prints its definition"
                    .formatted(dialect.getHomeSchema(), name.text(), dialectName)
                + (creationFailure == null
                    ? ""
                    : ". Creating it failed: " + creationFailure.getMessage()),
            "42S02");
      }
    }
  }

  /**
   * Returns the qualified SQL name of each existing table, which can be in any schema of the search
   * path.
   */
  static Map<String, String> resolveTables(Connection connection, CoreDialect dialect)
      throws SQLException {
    Map<String, String> tableSqlByName = new HashMap<>();
    for (String name : NAMES) {
      dialect
          .resolveTable(connection, null, new Identifier(name, true))
          .ifPresent(table -> tableSqlByName.put(name, dialect.quoteTable(table)));
    }
    return Map.copyOf(tableSqlByName);
  }

  static List<String> getSchemaStatements(String dialectName) {
    boolean isMysql = dialectName.equals("mysql") || dialectName.equals("mariadb");
    String binaryType = isMysql ? "MEDIUMBLOB" : dialectName.equals("sqlite") ? "BLOB" : "BYTEA";
    String tableOptions = isMysql ? " ENGINE = InnoDB COLLATE = ascii_bin" : "";
    String resourceTable =
        """
        CREATE TABLE IF NOT EXISTS quorate_tcc_resource (
          resource_name VARCHAR(128) NOT NULL PRIMARY KEY,
          cluster_id VARCHAR(128) NOT NULL,
          format_version INTEGER NOT NULL,
          term BIGINT NOT NULL
        )%s\
        """
            .formatted(tableOptions);
    // The unique constraint is the index of due records; MySQL has no CREATE INDEX IF NOT EXISTS.
    String branchTable =
        """
        CREATE TABLE IF NOT EXISTS quorate_tcc_branch (
          resource_name VARCHAR(128) NOT NULL,
          transaction_id BIGINT NOT NULL,
          branch_id BIGINT NOT NULL,
          sequence_number INTEGER NOT NULL,
          action_name VARCHAR(128) NOT NULL,
          request %1$s NOT NULL,
          version BIGINT NOT NULL,
          try_state VARCHAR(16) NOT NULL,
          try_result %1$s,
          is_claimed BOOLEAN NOT NULL,
          lease_expiry_ms BIGINT NOT NULL,
          cancel_count INTEGER NOT NULL,
          repeat_time_ms BIGINT NOT NULL,
          PRIMARY KEY (resource_name, transaction_id, branch_id),
          UNIQUE (resource_name, repeat_time_ms, transaction_id, branch_id)
        )%2$s\
        """
            .formatted(binaryType, tableOptions);
    String failureTable =
        """
        CREATE TABLE IF NOT EXISTS quorate_tcc_failure (
          resource_name VARCHAR(128) NOT NULL,
          transaction_id BIGINT NOT NULL,
          branch_id BIGINT NOT NULL,
          action_name VARCHAR(128) NOT NULL,
          try_state VARCHAR(16) NOT NULL,
          callback VARCHAR(16) NOT NULL,
          state VARCHAR(16) NOT NULL,
          failure_count INTEGER NOT NULL,
          retry_time_ms BIGINT NOT NULL,
          last_failure VARCHAR(500) NOT NULL,
          PRIMARY KEY (resource_name, transaction_id, branch_id)
        )%s\
        """
            .formatted(tableOptions);
    return List.of(
        resourceTable, branchTable, CheckpointTable.getSchemaStatement(dialectName), failureTable);
  }

  static List<@Nullable Object> listMutableValues(BranchRecord record) {
    Progress progress = record.progress();
    return Arrays.<@Nullable Object>asList(
        record.version(),
        record.tryState().name(),
        record.result() == null ? null : record.result().getBytes(UTF_8),
        progress.isClaimed(),
        progress.leaseExpiryMs(),
        progress.cancelCount(),
        progress.repeatTimeMs());
  }

  static BranchRecord readRecord(ResultSet row) throws SQLException {
    byte[] request = row.getBytes("request");
    byte[] result = row.getBytes("try_result");
    return new BranchRecord(
        row.getLong("transaction_id"),
        row.getLong("branch_id"),
        row.getLong("version"),
        row.getInt("sequence_number"),
        row.getString("action_name"),
        request == null ? "" : new String(request, UTF_8),
        BranchRecord.TryState.valueOf(row.getString("try_state")),
        result == null ? null : new String(result, UTF_8),
        new Progress(
            row.getBoolean("is_claimed"),
            row.getLong("lease_expiry_ms"),
            row.getInt("cancel_count"),
            row.getLong("repeat_time_ms")));
  }

  static CallbackFailure readFailure(ResultSet row) throws SQLException {
    return new CallbackFailure(
        BranchRecord.TryState.valueOf(row.getString("try_state")),
        CallbackFailure.Callback.valueOf(row.getString("callback")),
        CallbackFailure.State.valueOf(row.getString("state")),
        row.getInt("failure_count"),
        row.getLong("retry_time_ms"),
        row.getString("last_failure"));
  }
}
