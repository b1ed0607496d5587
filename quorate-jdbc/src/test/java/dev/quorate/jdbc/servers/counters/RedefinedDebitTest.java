package dev.quorate.jdbc.servers.counters;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A read depends on a debit whose writer had other indexes. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class RedefinedDebitTest extends UndecidedWriteTest {
  private static final String DEBIT = "UPDATE stock SET quantity = quantity - 3 WHERE id = 1";

  @Override
  public DataSourceOptions.Builder createOptions() {
    return super.createOptions().addReservableColumn("stock", "quantity", 0);
  }

  @BeforeEach
  void createTables() throws SQLException {
    createStock();
  }

  @ParameterizedTest
  @CsvSource({
    "depot, SELECT quantity FROM stock WHERE depot = 1",
    "quantity, SELECT COUNT(*) FROM stock WHERE quantity = 10"
  })
  void readByNewIndexDependsOnEarlierDebit(String column, String query) throws Exception {
    GlobalTransaction writer = beginWriter(DEBIT);
    createIndex(column);
    assertCopyFails(query, writer);
  }

  @Test
  void guardOfNewlyIndexedColumnWaitsForEarlierAddition() throws Exception {
    GlobalTransaction writer =
        beginWriter("UPDATE stock SET quantity = quantity - 3, depot = depot + 5 WHERE id = 1");
    createIndex("depot");
    var debit =
        startWaiter(
            Scope.GLOBAL,
            connection ->
                assertThat(executeUpdate(connection, DEBIT + " AND depot >= 5")).isZero());
    writer.rollback();
    debit.join();
  }

  private void createIndex(String column) {
    String sql = "CREATE INDEX stock_index ON stock (" + column + ")";
    startReader(Scope.LOCAL, connection -> executeSql(connection, sql)).join();
  }

  private void assertCopyFails(String query, GlobalTransaction writer) throws SQLException {
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      connection.setAutoCommit(false);
      String value = queryString(connection, query);
      wrapped.rollBack(writer);
      assertSerializationFailure(
          () -> {
            executeSql(connection, "INSERT INTO stock VALUES (4, 0, " + value + ")");
            connection.commit();
          });
    }
  }
}
