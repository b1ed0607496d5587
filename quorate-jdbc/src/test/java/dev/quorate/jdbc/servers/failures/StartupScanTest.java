package dev.quorate.jdbc.servers.failures;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.catalog.Declarations.RecordedCounter;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.Dialects;
import dev.quorate.jdbc.internal.undo.RecordedCounters;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** The scan of the undo records in {@code wrap} bounds the size of each result. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class StartupScanTest extends EngineTest {
  @Override
  public DataSourceOptions.Builder createOptions() {
    return super.createOptions().addReservableColumn("stock", "quantity", 0);
  }

  @Test
  void debitOfRecordOverTheHeapLimitIsFound() throws SQLException {
    createStock();
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, "UPDATE stock SET quantity = quantity - 1 WHERE id = 1");
    Connection connection = database.getConnection();
    Dialect dialect = Dialects.findProvider(connection.getMetaData()).createDialect(connection);

    var counters = RecordedCounters.readCounters(connection, dialect, /* maxRecordBytes= */ 1);
    wrapped.rollBack(transaction);

    assertThat(counters).isNotEmpty();
  }

  @Test
  void largeRecordsAreReadOneAtATime() throws SQLException {
    createStock();
    database.execute(
        "CREATE TABLE document (id INT PRIMARY KEY, body " + chooseSql("TEXT)", "LONGTEXT)"));
    GlobalTransaction transaction = wrapped.beginTransaction();
    String bodySql = engine == Engine.SQLITE ? "hex(zeroblob(550000))" : "repeat('x', 1100000)";
    for (int id = 0; id < 3; id++) {
      database.execute("INSERT INTO document VALUES (" + id + ", " + bodySql + ")");
      wrapped.execute(transaction, "DELETE FROM document WHERE id = " + id);
    }
    wrapped.execute(transaction, "UPDATE stock SET quantity = quantity - 1 WHERE id = 1");
    Connection connection = database.getConnection();
    Dialect dialect = Dialects.findProvider(connection.getMetaData()).createDialect(connection);
    List<String> rowCounts = new ArrayList<>();
    Connection recorder =
        (Connection)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Connection.class},
                (proxy, method, arguments) -> {
                  if (arguments != null
                      && arguments[0] instanceof String sql
                      && sql.contains("payload FROM")) {
                    rowCounts.addAll(
                        database.queryRows("SELECT count(*) FROM (" + sql + ") AS selected"));
                  }
                  return method.invoke(connection, arguments);
                });

    assertThat(RecordedCounters.readCounters(recorder, dialect))
        .extracting(RecordedCounter::column)
        .containsExactly("quantity");

    assertThat(rowCounts).containsExactly("1", "1", "1", "1");
    wrapped.rollBack(transaction);
  }
}
