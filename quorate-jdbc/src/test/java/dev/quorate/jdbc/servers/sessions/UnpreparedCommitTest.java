package dev.quorate.jdbc.servers.sessions;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.QuorateSchema;
import dev.quorate.jdbc.internal.product.PostgresqlInspector;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** If pgJDBC prepares nothing, {@code quorate_commit_write} inserts the undo record. */
final class UnpreparedCommitTest {
  private static final String UPDATE = "UPDATE item SET amount = amount + 1 WHERE id = 1";
  private static final String VALID_CALL =
      "SELECT quorate_commit_write(1, 2, 'x', 5, 9, 'stock', 'cluster', '{8101, 8102}', %s, 1, false, 'quorate_undo', 'quorate_checkpoint')"
          .formatted(PostgresqlInspector.DESCRIPTION_SQL);

  @ParameterizedTest
  @CsvSource({"prepareThreshold=0, t", "preferQueryMode=simple, t", "prepareThreshold=5, f"})
  void branchAndCoveredBranchAreUndone(String urlOption, String callsFunction) throws Exception {
    ScratchDatabase database = createDatabase();
    database.execute("ALTER TABLE quorate_undo ADD statement_text text DEFAULT current_query()");
    try (WrappedDatabase wrapped = wrapDatabase(database, urlOption)) {
      GlobalTransaction transaction = wrapped.beginTransaction();
      wrapped.execute(transaction, UPDATE);
      wrapped.execute(transaction, UPDATE);

      assertThat(
              database.queryRows(
                  "SELECT strpos(statement_text, 'quorate_commit_write') > 0 FROM quorate_undo"))
          .containsExactly(callsFunction, callsFunction);
      wrapped.rollBack(transaction);
      assertThat(database.queryRows("SELECT amount FROM item")).containsExactly("1");
    }
  }

  @Test
  void branchCommitsWithoutTheFunction() throws Exception {
    ScratchDatabase database = createDatabase();
    try (WrappedDatabase wrapped = wrapDatabase(database, "prepareThreshold=0")) {
      database.execute("DROP FUNCTION quorate_commit_write");

      wrapped.assertUndone("item", UPDATE);
      wrapped.assertUndone("item", UPDATE);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          5, 9 | 8, 9 | quorate_precondition_failed
          5, 9 | 5, 6 | quorate_precondition_failed
          'cluster' | 'other' | quorate_precondition_failed
          8102 | 8103 | quorate_precondition_failed
          8101 | 8103 | quorate_precondition_failed
          on port | at port | quorate_precondition_failed
          'quorate_undo' | 'item' | quorate_precondition_failed
          'quorate_checkpoint' | 'item' | quorate_precondition_failed
          1, false | 3, false | quorate_record_is_missing
          (1, 2, | (1, 1, | duplicate key
          """)
  void functionVerifiesEachPrecondition(String validText, String invalidText, String message)
      throws Exception {
    try (ScratchDatabase database = createDatabase();
        Connection migration = DriverManager.getConnection(database.getUrl())) {
      database.execute(
          "INSERT INTO quorate_checkpoint VALUES ('stock', 'cluster', 7)",
          "INSERT INTO quorate_undo VALUES (1, 1, 1, 'x')");
      executeSql(migration, "SELECT pg_advisory_lock(8103)");

      assertThatThrownBy(() -> database.execute(VALID_CALL.replace(validText, invalidText)))
          .hasMessageContaining(message);

      database.execute(VALID_CALL);
      assertThat(database.queryRows("SELECT branch_id FROM quorate_undo ORDER BY sequence_number"))
          .containsExactly("1", "2");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"prepareThreshold=0", "prepareThreshold=5"})
  void commitNoticesAPublicationThatForbidsTheUndo(String urlOption) throws Exception {
    ScratchDatabase database = createDatabase();
    database.execute("CREATE TABLE note (id int)");
    try (WrappedDatabase wrapped = wrapDatabase(database, urlOption)) {
      wrapped.assertUndone("note", "INSERT INTO note VALUES (1)"); // Caches the definition.
      database.execute("CREATE PUBLICATION " + database.getName() + " FOR TABLE note");
      try {
        assertThatThrownBy(
                () ->
                    wrapped.runInTransaction(
                        wrapped.beginTransaction(),
                        connection -> {
                          connection.setAutoCommit(false);
                          executeSql(connection, UPDATE);
                          executeSql(connection, "INSERT INTO note VALUES (1)");
                          connection.commit();
                        }))
            .hasMessageContaining("REPLICA IDENTITY");

        assertThat(database.dumpTable("note")).isEqualTo(List.of());
        assertThat(database.queryRows("SELECT amount FROM item")).containsExactly("1");
      } finally {
        database.execute("DROP PUBLICATION " + database.getName());
      }
    }
  }

  private static ScratchDatabase createDatabase() throws Exception {
    ScratchDatabase database = new ScratchDatabase(Engine.POSTGRESQL);
    database.execute(QuorateSchema.getStatements("postgresql").toArray(String[]::new));
    database.execute(
        "CREATE TABLE item (id int PRIMARY KEY, amount int)", "INSERT INTO item VALUES (1, 1)");
    return database;
  }

  private static WrappedDatabase wrapDatabase(ScratchDatabase database, String urlOption)
      throws SQLException {
    return new WrappedDatabase(
        database,
        pool -> pool.setJdbcUrl(pool.getJdbcUrl() + "&" + urlOption),
        DataSourceOptions.builder());
  }
}
