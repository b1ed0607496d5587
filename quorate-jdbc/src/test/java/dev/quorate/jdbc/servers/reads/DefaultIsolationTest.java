package dev.quorate.jdbc.servers.reads;

import static dev.quorate.jdbc.internal.product.Queries.queryString;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ServiceInstance;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.EnumSource;

/** A connection's isolation level differs from the one that its driver reported at startup. */
@EnumSource(value = Engine.class, names = "MYSQL")
final class DefaultIsolationTest extends UndecidedWriteTest {
  @Test
  void laterQueryReturnsNoUndecidedWrite() throws SQLException {
    createStock();
    try (ServiceInstance instance =
            new ServiceInstance(
                database,
                pool -> {
                  pool.setJdbcUrl(pool.getJdbcUrl() + "&useLocalSessionState=true");
                  pool.setConnectionInitSql("SET SESSION transaction_isolation = 'READ-COMMITTED'");
                },
                DataSourceOptions.builder().setLockWaitTimeout(Duration.ofMillis(500)).build());
        Connection reader = instance.getDataSource().getConnection()) {
      reader.setAutoCommit(false);
      queryString(reader, "SELECT quantity FROM stock WHERE id = 1");
      GlobalTransaction writer = beginWriter("UPDATE stock SET quantity = 99 WHERE id = 2");

      assertSerializationFailure(
          () -> queryString(reader, "SELECT quantity FROM stock WHERE id = 2"));
      wrapped.rollBack(writer);
    }
  }
}
