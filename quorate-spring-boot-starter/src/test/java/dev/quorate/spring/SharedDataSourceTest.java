package dev.quorate.spring;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.QuorateClient;
import dev.quorate.jdbc.QuorateDataSource;
import java.lang.reflect.Proxy;
import java.sql.SQLFeatureNotSupportedException;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.springframework.jdbc.datasource.DriverManagerDataSource;
import org.springframework.jdbc.datasource.LazyConnectionDataSourceProxy;
import org.springframework.jdbc.datasource.SingleConnectionDataSource;
import org.springframework.jdbc.datasource.TransactionAwareDataSourceProxy;

/** Without the starter's checks, {@code wrap} refuses the data sources that share a connection. */
class SharedDataSourceTest {
  private static final String URL = "jdbc:sqlite::memory:";

  @Test
  void transactionAwareProxyIsRefused() {
    assertRefused(new TransactionAwareDataSourceProxy(new DriverManagerDataSource(URL)));
  }

  @Test
  void singleConnectionDataSourceIsRefused() {
    try (var source = new SingleConnectionDataSource(URL, /* suppressClose= */ true)) {
      assertRefused(source);
    }
  }

  private static void assertRefused(DataSource source) {
    QuorateClient client =
        (QuorateClient)
            Proxy.newProxyInstance(
                QuorateClient.class.getClassLoader(),
                new Class<?>[] {QuorateClient.class},
                (proxy, method, arguments) -> {
                  throw new AssertionError("The refusal must precede " + method.getName());
                });
    for (DataSource pool : new DataSource[] {source, new LazyConnectionDataSourceProxy(source)}) {
      assertThatThrownBy(() -> QuorateDataSource.wrap(client, "shared", pool))
          .isInstanceOf(SQLFeatureNotSupportedException.class)
          .hasMessageContaining(source.getClass().getSimpleName());
    }
  }
}
