package dev.quorate.jdbc;

import dev.quorate.jdbc.internal.core.CheckpointTable;
import dev.quorate.jdbc.internal.dialect.DialectProvider;
import dev.quorate.jdbc.internal.dialect.Dialects;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The tables that Quorate keeps in each database. */
public final class QuorateSchema {
  private QuorateSchema() {}

  /**
   * A row of the undo table.
   *
   * @param isBarrier true if the row only prevents a late local commit of its branch
   */
  public record UndoEntry(long transactionId, long branchId, boolean isBarrier, long sizeBytes) {}

  /**
   * Why global transactions refuse to use something.
   *
   * @param subject a table, a view, a routine followed by {@code ()}, or {@code server}
   */
  public record Problem(String subject, String reason) {}

  /**
   * Lists what global transactions would refuse in the default schema of {@code connection}, and
   * the privileges that its account lacks. It changes nothing.
   */
  public static List<Problem> findProblems(Connection connection, DataSourceOptions options)
      throws SQLException {
    return new DatabaseCheck(connection, options).findProblems();
  }

  /** Returns the names that {@link #getStatements} accepts. */
  public static List<String> getDialectNames() {
    return Dialects.getProviders().stream()
        .map(DialectProvider::getNames)
        .flatMap(List::stream)
        .toList();
  }

  /**
   * Returns the idempotent DDL of a dialect, without statement terminators.
   *
   * @throws IllegalArgumentException if no dialect is named {@code dialectName}
   */
  public static List<String> getStatements(String dialectName) {
    List<String> statements =
        Dialects.getProviders().stream()
            .filter(provider -> provider.getNames().contains(dialectName))
            .findFirst()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "Unknown dialect '"
                            + dialectName
                            + "'; expected one of "
                            + getDialectNames()))
            .getSchemaStatements();
    return Stream.concat(
            statements.stream(), Stream.of(CheckpointTable.getSchemaStatement(dialectName)))
        .toList();
  }

  /** Lists the undo records and barriers in the default schema of {@code connection}. */
  public static List<UndoEntry> listUndoRecords(Connection connection) throws SQLException {
    List<UndoEntry> entries = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT transaction_id, branch_id, length(payload) FROM quorate_undo"
                    + " ORDER BY transaction_id, sequence_number")) {
      while (rows.next()) {
        long sizeBytes = rows.getLong(3);
        entries.add(new UndoEntry(rows.getLong(1), rows.getLong(2), sizeBytes == 0, sizeBytes));
      }
    }
    return entries;
  }

  /**
   * Returns the columns of the default schema whose updates {@link
   * DataSourceOptions.Builder#requireVersionDeclarations} refuses.
   */
  public static List<DataSourceOptions.VersionColumn> listUndeclaredVersions(
      Connection connection, DataSourceOptions options) throws SQLException {
    return new DatabaseCheck(connection, options).listUndeclaredVersions();
  }
}
