package dev.quorate.jdbc.internal.proxy;

import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.sql.MigrationEffects;
import dev.quorate.jdbc.internal.sql.MigrationEffects.Kind;
import dev.quorate.jdbc.internal.sql.QueryStructure;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * The DDL with which a migration's transaction on PostgreSQL or SQLite has begun. Its locks can
 * block the transactions and undos that a later statement waits for. The client has received no
 * data from it, so it can be rolled back and run again after that wait.
 */
final class MigrationDdlLog {
  private static final String SAVEPOINT = "SAVEPOINT quorate_migration_start";
  private static final List<String> VERBS = List.of("CREATE", "ALTER", "DROP", "COMMENT");

  private final Connection connection;
  private final Dialect dialect;
  private final List<String> statements = new ArrayList<>();
  private String writeCount = "";

  /** Sets the savepoint that precedes the DDL. */
  MigrationDdlLog(Connection connection, Dialect dialect) throws SQLException {
    this.connection = connection;
    this.dialect = dialect;
    Queries.executeSql(connection, SAVEPOINT);
  }

  /**
   * Returns whether {@code texts}, which consist of {@code statements} and have {@code effects},
   * return no data or count.
   */
  static boolean isReplayable(
      Collection<String> texts, List<String> statements, MigrationEffects effects, Dialect dialect)
      throws SQLException {
    if (effects.kind() != Kind.NONE && effects.kind() != Kind.DEFINITION) {
      return false;
    }
    // The JDBC method decides whether SQLite runs the later statements of a text.
    if (dialect.getSingleWriter().isPresent()
        && texts.stream().anyMatch(text -> text.strip().matches("(?s).*;.+"))) {
      return false;
    }
    for (String sql : statements) {
      if (!VERBS.contains(MigrationEffects.findVerb(sql, dialect.getSyntax()))
          || QueryStructure.createsTableFromQuery(sql, dialect.getSyntax())) {
        return false;
      }
    }
    return true;
  }

  List<String> getStatements() {
    return statements;
  }

  /** Follows the execution of {@code executedStatements}. */
  void addStatements(List<String> executedStatements) throws SQLException {
    statements.addAll(executedStatements);
    writeCount = readWriteCount();
  }

  /** Returns false after a write through an object of the driver, which a rollback would lose. */
  boolean isComplete() throws SQLException {
    return writeCount.equals(readWriteCount());
  }

  void rollBackStatements() throws SQLException {
    Queries.executeSql(connection, "ROLLBACK TO " + SAVEPOINT);
  }

  /** The count includes the catalogs. Without track_counts, no two results are equal. */
  private String readWriteCount() throws SQLException {
    return Queries.queryString(
        connection,
        dialect.getSingleWriter().isPresent()
            ? "SELECT total_changes() + schema_version FROM pragma_schema_version"
            : """
            SELECT CASE WHEN current_setting('track_counts')::boolean
              THEN sum(n_tup_ins + n_tup_upd + n_tup_del)::text ELSE clock_timestamp()::text END
            FROM pg_catalog.pg_stat_xact_all_tables
            """);
  }
}
