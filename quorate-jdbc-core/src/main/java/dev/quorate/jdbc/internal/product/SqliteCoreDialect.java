package dev.quorate.jdbc.internal.product;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** SQLite 3.37 or later. */
public class SqliteCoreDialect implements CoreDialect {
  public static final String MAIN_SCHEMA = "main";
  private static final int SYNCHRONOUS_FULL = 2;
  private static final int SQLITE_ERROR = 1;
  private static final int SQLITE_BUSY = 5;
  private static final int SQLITE_LOCKED = 6;
  private static final int SQLITE_IOERR = 10;
  private static final int SQLITE_CANTOPEN = 14;
  private static final int SQLITE_SCHEMA = 17;
  private static final int SQLITE_TOOBIG = 18;
  private static final int SQLITE_CONSTRAINT = 19;
  private static final int SQLITE_MISMATCH = 20;

  protected SqliteCoreDialect(Connection connection) throws SQLException {
    int version =
        100 * connection.getMetaData().getDatabaseMajorVersion()
            + connection.getMetaData().getDatabaseMinorVersion();
    if (version < 337) {
      throw new SQLFeatureNotSupportedException("Quorate needs SQLite 3.37 or later", "0A000");
    }
  }

  @Override
  public boolean hasSingleWriter() {
    return true;
  }

  /** SQLite folds the case of ASCII letters only. */
  public static String foldCase(String text) {
    char[] folded = null;
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character >= 'A' && character <= 'Z') {
        folded = folded == null ? text.toCharArray() : folded;
        folded[index] = Character.toLowerCase(character);
      }
    }
    return folded == null ? text : new String(folded);
  }

  /** Unlike a double-quoted name, one in backticks never falls back to being a string. */
  @Override
  public String quoteIdentifier(String catalogName) {
    return "`" + catalogName.replace("`", "``") + "`";
  }

  @Override
  public Optional<TableName> resolveTable(
      Connection connection, @Nullable Identifier schema, Identifier name) throws SQLException {
    return Queries.queryRows(
            connection,
            "SELECT schema, name FROM pragma_table_list(?) WHERE ? IN ('', lower(schema))"
                + " ORDER BY schema <> 'temp', schema <> 'main'",
            row -> new TableName(row.getString(1), row.getString(2)),
            name.text(),
            schema == null ? "" : foldCase(schema.text()))
        .stream()
        .findFirst();
  }

  @Override
  public String getSharedLockingClause() {
    return "";
  }

  @Override
  public String getHomeSchema() {
    return MAIN_SCHEMA;
  }

  /** The driver is not a compile-time dependency, so extended codes are read from the message. */
  @Override
  public FailureKind classifyFailure(SQLException failure) {
    String message = String.valueOf(failure.getMessage());
    return switch (failure.getErrorCode()) {
      case 0 ->
          message.contains("connection closed")
                  || String.valueOf(failure.getSQLState()).startsWith("08")
              ? FailureKind.CONNECTION
              : FailureKind.STATEMENT;
      case SQLITE_ERROR ->
          message.contains("no such ") || message.contains("has no column")
              ? FailureKind.SCHEMA
              : FailureKind.STATEMENT;
      case SQLITE_SCHEMA -> FailureKind.SCHEMA;
      case SQLITE_BUSY, SQLITE_LOCKED -> FailureKind.LOCK_TIMEOUT;
      case SQLITE_IOERR, SQLITE_CANTOPEN -> FailureKind.CONNECTION;
      case SQLITE_TOOBIG, SQLITE_MISMATCH -> FailureKind.CONSTRAINT;
      case SQLITE_CONSTRAINT -> classifyConstraint(message);
      // A full disk, an interrupt or a lack of memory may roll back the whole transaction.
      default -> FailureKind.TRANSACTION_ROLLBACK;
    };
  }

  @Override
  public Optional<String> findDurabilityRisk(Connection connection) throws SQLException {
    String journalMode = Queries.queryString(connection, "PRAGMA main.journal_mode");
    if (journalMode.equals("off") || journalMode.equals("memory")) {
      return Optional.of("journal_mode is " + journalMode);
    }
    int level = Integer.parseInt(Queries.queryString(connection, "PRAGMA main.synchronous"));
    return level < SYNCHRONOUS_FULL ? Optional.of("synchronous is below FULL") : Optional.empty();
  }

  private static FailureKind classifyConstraint(String message) {
    if (message.startsWith("[SQLITE_CONSTRAINT_TRIGGER]") && !message.contains("(FOREIGN KEY")) {
      // RAISE(FAIL) keeps a part of the statement, and RAISE(ROLLBACK) ends the transaction.
      return FailureKind.TRANSACTION_ROLLBACK;
    }
    return message.startsWith("[SQLITE_CONSTRAINT_PRIMARYKEY]")
            || message.startsWith("[SQLITE_CONSTRAINT_UNIQUE]")
        ? FailureKind.DUPLICATE_KEY
        : FailureKind.CONSTRAINT;
  }
}
