package dev.quorate.jdbc.servers.counters;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.LockRequest;
import dev.quorate.client.Mark;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ServiceInstance;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import dev.quorate.protocol.LockKey;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Only the minimum guard of a debit may use a value that an undecided debit has changed. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class UndoneDebitTest extends UndecidedWriteTest {
  private static final String DEBIT = "UPDATE stock SET quantity = quantity - 6 WHERE id = 1";
  private static final String SALE =
      "UPDATE stock SET quantity = quantity - 3, depot = depot + 5 WHERE id = 1";

  @Override
  public DataSourceOptions.Builder createOptions() {
    return super.createOptions()
        .addReservableColumn("stock", "quantity", 0)
        .addReservableColumn("wallet", "cents", 0)
        .addVersionColumn("wallet", "version");
  }

  @BeforeEach
  void createTables() throws SQLException {
    createStock();
    database.execute(
        "CREATE TABLE wallet (id INT PRIMARY KEY, cents INT, version INT)",
        "INSERT INTO wallet VALUES (1, 100, 0)");
  }

  @Test
  void unrelatedWriteKeepsTheEarlierReadOfUndoneDebit() throws Exception {
    GlobalTransaction writer = beginWriter(DEBIT);
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      assertThat(queryString(connection, "SELECT quantity FROM stock WHERE id = 1")).isEqualTo("4");
      wrapped.rollBack(writer);
      executeSql(connection, "UPDATE wallet SET version = 5 WHERE id = 1");
      assertSerializationFailure(
          () -> executeSql(connection, "UPDATE stock SET quantity = 4 WHERE id = 2"));
    }
  }

  @Test
  void guardThatADebitMakesTrueWaitsForIt() throws Exception {
    database.execute(
        "ALTER TABLE stock ADD sold INT GENERATED ALWAYS AS (10 - quantity) "
            + chooseSql("VIRTUAL", "STORED", "STORED"));
    for (String guard :
        List.of("sold >= 5", "(quantity > 5) = false", "(quantity > (5) AND id = 1) = false")) {
      String sql = DEBIT.replace("6", "1") + " AND " + guard;
      runAfterUndo(
          DEBIT,
          Scope.GLOBAL,
          connection -> assertThat(executeUpdate(connection, sql)).as(sql).isZero());
    }
  }

  @Test
  void guardThatIsARightOperandOrArgumentIgnoresUndoneDebit() throws Exception {
    for (String guard :
        List.of(
            "false = (id = 1 AND quantity > 5)",
            engine == Engine.SQLITE
                ? "IIF(id = 1 AND quantity > 5, 0, 1)"
                : "false IN (id = 1 AND (quantity > 5))")) {
      String sql = DEBIT.replace("6", "1") + " AND " + guard;
      runAfterUndo(
          DEBIT,
          Scope.GLOBAL,
          connection -> assertThat(executeUpdate(connection, sql)).as(sql).isZero());
    }
  }

  @Test
  void debitWithCommentOrStringBesideItsGuardTakesAReservation() throws Exception {
    for (String predicate :
        List.of(
            "(quantity >= 1) /* guard */ AND id = 1",
            "(quantity >= 1) -- guard\n AND id = 1",
            "id = 1 AND 'a(' <> 'b' AND (id IN (1) AND (quantity >= 1))")) {
      String sql = "UPDATE stock SET quantity = quantity - 1 WHERE " + predicate;
      wrapped.assertDoesNotWait(sql, sql);
    }
  }

  @Test
  void guardDoesNotWaitForAdditionToAnotherRow() throws Exception {
    wrapped.assertDoesNotWait(SALE, SALE.replace("id = 1", "id = 2 AND depot < 50"));
  }

  @Test
  void versionOfUndoneDebitMatchesNoDebit() throws Exception {
    String debit = "UPDATE wallet SET cents = cents - 40, version = version + 1 WHERE id = 1";
    runAfterUndo(
        debit,
        Scope.GLOBAL,
        connection -> assertThat(executeUpdate(connection, debit + " AND version = 1")).isZero());
  }

  @Test
  void tableAsOperandOfInIsValidated() throws Exception {
    assumeTrue(engine == Engine.SQLITE, "No other database has this syntax");
    database.execute("CREATE TABLE member (id INTEGER PRIMARY KEY)");
    runAfterUndo(
        "INSERT INTO member VALUES (7)",
        Scope.LOCAL,
        connection -> executeSql(connection, "INSERT INTO stock VALUES (4, 7 IN member, 0)"));
    assertThat(readQuantities()).containsExactly("10", "20", "30", "0");
  }

  @Test
  void creditWithMinimumGuardWaitsForRowThatDebitHides() throws Exception {
    for (Scope scope : Scope.values()) {
      runAfterUndo(
          DEBIT,
          scope,
          connection ->
              executeSql(
                  connection, "UPDATE stock SET quantity = quantity + 1 WHERE quantity >= 10"));
    }
    assertThat(readQuantities()).containsExactly("12", "22", "32");
  }

  @Test
  void debitIsNotAcceptedBecauseOfUndoneDebit() throws Exception {
    for (String sql :
        List.of(
            DEBIT + " AND depot >= 5",
            SALE + " AND depot >= 5",
            DEBIT + " AND 10 - quantity >= 3")) {
      runAfterUndo(
          SALE,
          Scope.GLOBAL,
          connection -> assertThat(executeUpdate(connection, sql)).as(sql).isZero());
    }
  }

  @Test
  void debitOfReleaseWithoutAdditionMarksIsAwaited() throws Exception {
    for (String namespace : List.of("debit of ", "incomplete debit of ")) {
      for (String sql :
          List.of(
              DEBIT + " AND depot >= 5",
              "UPDATE wallet SET cents = 0 WHERE 57 = (SELECT sum(quantity) FROM stock)")) {
        String schema = engine == Engine.SQLITE ? "main" : database.getName();
        Mark releasedMark =
            Mark.ofCounter(LockKey.inNamespace(namespace + schema + ".stock").build());
        ServiceInstance instance = wrapped.getInstance();
        instance.setCoordinatorInterceptor(
            (method, arguments, invocation) -> {
              if (arguments != null && arguments[0] instanceof LockRequest request) {
                arguments[0] =
                    new LockRequest(
                        request.writeKeys(),
                        request.reservationKeys(),
                        List.of(releasedMark),
                        request.reads());
              }
              return invocation.call();
            });
        runAfterUndo(
            SALE,
            Scope.GLOBAL,
            connection -> {
              instance.setCoordinatorInterceptor(
                  (method, arguments, invocation) -> invocation.call());
              assertThat(executeUpdate(connection, sql)).as(sql).isZero();
            });
      }
    }
  }

  @Test
  void debitReturnsNoUndoneAmount() throws Exception {
    assumeTrue(engine == Engine.POSTGRESQL, "It returns whole rows, also as generated keys");
    for (Map.Entry<String, String> expected :
        List.of(
            Map.entry("depot", "1"), Map.entry("row_to_json(stock) ->> ('quan' || 'tity')", "8"))) {
      String sql = DEBIT.replace("6", "1") + " RETURNING " + expected.getKey();
      runAfterUndo(
          SALE,
          Scope.GLOBAL,
          connection -> assertThat(queryString(connection, sql)).isEqualTo(expected.getValue()));
    }
    runAfterUndo(
        DEBIT,
        Scope.GLOBAL,
        connection -> {
          try (Statement debit = connection.createStatement()) {
            debit.executeUpdate(DEBIT.replace("6", "1"), Statement.RETURN_GENERATED_KEYS);
            ResultSet row = debit.getGeneratedKeys();
            row.next();
            assertThat(row.getInt("quantity")).isEqualTo(7);
          }
        });
  }

  @Test
  void earlierReadOfUndoneDebitIsNotSavedInTextColumn() throws Exception {
    database.execute("ALTER TABLE stock ADD label VARCHAR(9)");
    GlobalTransaction writer = beginWriter(DEBIT);
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      assertThat(queryString(connection, "SELECT quantity FROM stock WHERE id = 1")).isEqualTo("4");
      wrapped.rollBack(writer);
      assertSerializationFailure(
          () -> executeSql(connection, "UPDATE stock SET label = '4' WHERE id = 1"));
    }
  }

  @Test
  void computedFieldAndDefaultArgumentAreValidated() throws Exception {
    assumeTrue(engine == Engine.POSTGRESQL, "No other database has them");
    database.execute(
        "CREATE TABLE report (id serial PRIMARY KEY, amount INT)",
        "CREATE FUNCTION available(entry stock) RETURNS int STABLE LANGUAGE sql AS 'SELECT entry.quantity'",
        "CREATE FUNCTION get_first() RETURNS int STABLE LANGUAGE sql AS 'SELECT quantity FROM stock WHERE id = 1'",
        "CREATE FUNCTION echo(amount int DEFAULT get_first()) RETURNS int STABLE LANGUAGE sql AS 'SELECT amount -- end'");
    for (String query : List.of("SELECT s.available FROM stock s WHERE id = 1", "SELECT echo()")) {
      runAfterUndo(
          DEBIT,
          Scope.LOCAL,
          connection -> executeSql(connection, "INSERT INTO report (amount) " + query));
    }
    assertThat(database.queryRows("SELECT amount FROM report")).containsExactly("10", "10");
  }
}
