package dev.quorate.jdbc.servers.prepared;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.ScratchDatabase;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A branch reads a row after another has committed it locally, as under a lock of the application.
 * It must not replace a value that it could not see.
 */
class LostUpdateTest extends PreparedEngineTest {
  private static final String QUERY = "SELECT quantity FROM stock WHERE id = 1";
  private static final String UPDATE = "UPDATE stock SET quantity = 5 WHERE id = 1";

  @Test
  void updateOfStaleValueIsRefused() throws Exception {
    List<List<String>> cases =
        List.of(
            List.of(QUERY, UPDATE),
            List.of("SELECT * FROM stock ORDER BY id", UPDATE),
            List.of(QUERY, "INSERT INTO stock VALUES (3, 0)", UPDATE),
            List.of(
                "/* load */ select s1_0.quantity, o.quantity from stock s1_0 left join stock o on o.id = 2 where s1_0.id=1",
                "update stock set quantity=5 where id=1"));
    for (List<String> statements : cases) {
      assertThat(runBesideDebit(statements))
          .as("%s", statements)
          .isInstanceOfSatisfying(
              SQLException.class, failure -> assertThat(failure.getSQLState()).isEqualTo("40001"));
    }
    assertThat(readQuantities()).containsExactly("6", "20");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void updateOfStaleValueWithOtherConditionIsRefused() throws Exception {
    assertThat(runBesideDebit(List.of(QUERY, "UPDATE stock SET quantity = 5 WHERE id IN (1)")))
        .isInstanceOf(SQLException.class);
  }

  @Test
  void updateThatLosesNothingCommits() throws Exception {
    List<List<String>> cases =
        List.of(
            List.of(QUERY, DEBIT_SQL),
            List.of(QUERY, QUERY + " FOR UPDATE", UPDATE),
            List.of(QUERY, "UPDATE stock SET quantity = 5 WHERE id = 2"),
            List.of(QUERY, "UPDATE stock SET quantity = 5 WHERE id = 1 AND quantity = 99"),
            List.of("SELECT id FROM stock WHERE id = 1", UPDATE),
            List.of("SELECT quantity + 1 AS quantity FROM stock WHERE id = 1", UPDATE),
            List.of(
                "SELECT quantity FROM stock WHERE id = 2",
                OTHER_DEBIT_SQL,
                "UPDATE stock SET quantity = 7 WHERE id = 2"));
    for (List<String> statements : cases) {
      assertThat(runBesideDebit(statements)).as("%s", statements).isNull();
    }
  }

  @Test
  void batchWithParametersIsChecked() throws Exception {
    try (GlobalTransaction transaction = instance.beginTransaction()) {
      instance.runBound(
          transaction.getContext(),
          connection -> {
            readRows(connection, "SELECT id, quantity FROM stock");
            database.execute(OTHER_DEBIT_SQL);
            try (PreparedStatement update =
                connection.prepareStatement("UPDATE stock SET quantity = ? WHERE id = ?")) {
              for (long id = 1; id <= 2; id++) {
                update.setInt(1, 5);
                update.setLong(2, id);
                update.addBatch();
              }
              assertThat(catchThrowable(update::executeBatch))
                  .hasMessageContaining("would overwrite a row of stock");
            }
          });
    }
    assertThat(readQuantities()).containsExactly("10", "19");
  }

  /** Runs the first statement while another branch's debit is invisible. Returns any failure. */
  private Throwable runBesideDebit(List<String> statements) throws Exception {
    GlobalTransaction first = instance.beginTransaction();
    instance.execute(first.getContext(), DEBIT_SQL);
    try (GlobalTransaction second = instance.beginTransaction()) {
      instance.runBound(second.getContext(), connection -> readRows(connection, statements.get(0)));
      first.commit();
      return catchThrowable(
          () -> {
            instance.execute(
                second.getContext(), statements.stream().skip(1).toArray(String[]::new));
            second.commit();
          });
    }
  }

  private static void readRows(Connection connection, String sql) throws SQLException {
    Queries.queryRows(connection, sql, ScratchDatabase::formatRow);
  }
}
