package dev.quorate.jdbc.tcc;

import static org.assertj.core.api.Assertions.assertThat;

import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import org.junit.jupiter.api.Test;

/** The store's tables need not be in the first schema of PostgreSQL's search path. */
final class StoreSearchPathTest {
  @Test
  void storeUsesTheTablesOfALaterSchema() throws Exception {
    try (ScratchDatabase first = new ScratchDatabase(Engine.POSTGRESQL);
        ScratchDatabase later = new ScratchDatabase(Engine.POSTGRESQL);
        HikariDataSource pool = new HikariDataSource()) {
      later.execute(JdbcTccStore.getSchemaStatements("postgresql").toArray(String[]::new));
      pool.setJdbcUrl(first.getUrl().replace(",public", "," + later.getName()));

      JdbcTccStore.open("payments", pool).registerCluster("cluster");

      assertThat(later.queryRows("SELECT resource_name FROM quorate_tcc_resource"))
          .containsExactly("payments");
    }
  }
}
