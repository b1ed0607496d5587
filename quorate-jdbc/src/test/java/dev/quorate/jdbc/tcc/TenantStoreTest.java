package dev.quorate.jdbc.tcc;

import static dev.quorate.jdbc.tcc.ExternalSystem.Operation.CANCEL;
import static dev.quorate.jdbc.tcc.ExternalSystem.Operation.CONFIRM;
import static dev.quorate.jdbc.tcc.ExternalSystem.Operation.SHIP;
import static dev.quorate.jdbc.tcc.ExternalSystem.Operation.TRY;
import static dev.quorate.jdbc.tcc.TccInstance.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.tcc.TccOptions;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.jdbc.tcc.ExternalSystem.Operation;
import dev.quorate.jdbc.tcc.ExternalSystem.Order;
import dev.quorate.server.EmbeddedCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The store's pool selects the calling thread's schema on each borrow. */
@ParameterizedClass
@MethodSource("listEngines")
final class TenantStoreTest {
  private static final ThreadLocal<String> TENANT_SCHEMA = new ThreadLocal<>();
  private final ExternalSystem external = new ExternalSystem();

  @Parameter Engine engine;

  static Stream<Engine> listEngines() {
    return Engine.listProducts().filter(engine -> engine != Engine.SQLITE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tryOfTenantFollowsTheOutcome(boolean commits, @TempDir Path directory) throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1, 1);
        ScratchDatabase database = new ScratchDatabase(engine);
        HikariDataSource pool = createPool(database);
        TccInstance instance =
            new TccInstance(
                cluster.getSeeds(),
                JdbcTccStore.open(
                    database.getName(),
                    pool,
                    DataSourceOptions.builder().skipDurabilityCheck().build()),
                external,
                new TccOptions(4, TIMEOUT, Duration.ofMillis(1)));
        GlobalTransaction transaction = instance.client.begin(TIMEOUT)) {
      String schema = database.getName() + "_tenant";
      database.execute("CREATE SCHEMA " + schema);
      TENANT_SCHEMA.set(schema);
      try {
        createTables(pool);
        instance.payAndShip(new Order(transaction.getId(), ""));
        if (commits) {
          transaction.commit();
        } else {
          transaction.rollback();
        }
        List<Operation> expected = commits ? List.of(TRY, CONFIRM, SHIP) : List.of(TRY, CANCEL);
        WrappedDatabase.createWait()
            .untilAsserted(
                () -> assertThat(external.getOperations(transaction.getId())).isEqualTo(expected));
      } finally {
        TENANT_SCHEMA.remove();
        database.execute("DROP SCHEMA " + schema + (engine.isMysqlFamily() ? "" : " CASCADE"));
      }
    }
  }

  /** As a migration does that runs in the schema of each tenant. */
  private void createTables(HikariDataSource pool) throws SQLException {
    try (Connection connection = pool.getConnection()) {
      for (String sql : JdbcTccStore.getSchemaStatements(engine.getDialectName())) {
        Queries.executeSql(connection, sql);
      }
    }
  }

  private HikariDataSource createPool(ScratchDatabase database) {
    HikariDataSource pool =
        new HikariDataSource() {
          @Override
          public Connection getConnection() throws SQLException {
            Connection connection = super.getConnection();
            Queries.executeSql(
                connection,
                (engine.isMysqlFamily() ? "USE " : "SET search_path = ")
                    + Objects.requireNonNullElse(TENANT_SCHEMA.get(), database.getName()));
            return connection;
          }
        };
    pool.setJdbcUrl(database.getUrl());
    pool.setMaximumPoolSize(2);
    return pool;
  }
}
