package dev.quorate.jdbc.servers.counters;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.ServiceInstance;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An instance starts with other reservable columns than those of an undecided debit. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class ChangedReservationsTest extends EngineTest {
  private static final String DEBIT_SQL =
      "UPDATE stock SET quantity = quantity - 5, held = held + 5 WHERE id = 1";

  private GlobalTransaction earlier;

  @Override
  public DataSourceOptions.Builder createOptions() {
    return super.createOptions().addReservableColumn("stock", "quantity", 0);
  }

  @BeforeEach
  void createTables() throws SQLException {
    database.execute(
        "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT NOT NULL, held INT NOT NULL)",
        "CREATE TABLE report (amount INT PRIMARY KEY)",
        "INSERT INTO stock VALUES (1, 100, 0), (2, 100, 10)");
    earlier = wrapped.beginTransaction();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " AND held >= 5"})
  void debitOfNewReservableColumnSpendsNoUndecidedAddition(String guard) throws Exception {
    wrapped.execute(earlier, DEBIT_SQL);

    try (ServiceInstance instance = startInstance("quantity", "held")) {
      assertTimesOut(instance, "UPDATE stock SET held = held - 5 WHERE id = 1" + guard);
    }
    assertThat(database.queryRows("SELECT * FROM stock WHERE id = 1")).containsExactly("1,100,0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"quantity FROM stock WHERE id = 1", "sum(quantity) FROM stock"})
  void readOfFormerReservableColumnWaitsForDebit(String query) throws Exception {
    wrapped.execute(earlier, "UPDATE stock SET quantity = quantity - 5 WHERE id = 1");

    try (ServiceInstance instance = startInstance()) {
      assertTimesOut(instance, "INSERT INTO report SELECT " + query);
    }
    assertThat(database.dumpTable("report")).isEmpty();
  }

  @Test
  void debitAfterFirstPageOfRecordsIsFound() throws Exception {
    for (int amount = 1_000; amount < 1_110; amount++) {
      wrapped.execute(earlier, "INSERT INTO report VALUES (" + amount + ")");
    }

    debitOfNewReservableColumnSpendsNoUndecidedAddition("");
  }

  @Test
  void reservationOfOverlappingDeploymentIsAwaited() throws Exception {
    try (ServiceInstance instance = startInstance("quantity", "held")) {
      wrapped.execute(earlier, DEBIT_SQL);

      assertTimesOut(instance, "UPDATE stock SET held = held - 5 WHERE id = 1");
    }
  }

  private void assertTimesOut(ServiceInstance instance, String sql) {
    GlobalTransaction later = wrapped.beginTransaction();
    Throwable result = catchThrowable(() -> executeInTransaction(instance, later, sql));
    later.rollback();
    wrapped.rollBack(earlier);
    assertThat(result)
        .isInstanceOfSatisfying(
            SQLException.class, failure -> assertThat(failure.getSQLState()).isEqualTo("40001"));
  }

  private static void executeInTransaction(
      ServiceInstance instance, GlobalTransaction transaction, String sql) throws SQLException {
    try (TransactionContext.Scope ignored = transaction.getContext().bind();
        Connection connection = instance.getDataSource().getConnection()) {
      executeSql(connection, sql);
    }
  }

  private ServiceInstance startInstance(String... reservableColumns) throws SQLException {
    DataSourceOptions.Builder options =
        DataSourceOptions.builder().setLockWaitTimeout(Duration.ofMillis(300));
    for (String column : reservableColumns) {
      options.addReservableColumn("stock", column, 0);
    }
    return new ServiceInstance(database, pool -> {}, options.build());
  }
}
