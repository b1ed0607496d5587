package dev.quorate.jdbc.servers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Counts a branch's network round trips, commit included, between the driver and the server. */
class RoundTripTest {
  private static final int WARMUP_COUNT = 8;

  static Stream<Arguments> listCases() {
    return Engine.listServers()
        .flatMap(engine -> Stream.of(Arguments.of(engine, true), Arguments.of(engine, false)));
  }

  @ParameterizedTest(name = "{0}, autocommit in the pool: {1}")
  @MethodSource("listCases")
  void singleRowUpdateStaysWithinItsBudget(Engine engine, boolean isPoolAutoCommit)
      throws Exception {
    ScratchDatabase database = new ScratchDatabase(engine);
    database.execute(
        "CREATE TABLE stock (id BIGINT PRIMARY KEY, quantity INT, note VARCHAR(20))",
        "INSERT INTO stock VALUES (1, 1000, 'a')");
    int port = engine.getServer().getPort();
    try (RoundTripCounter counter = new RoundTripCounter(port);
        WrappedDatabase wrapped =
            new WrappedDatabase(
                database,
                pool -> {
                  pool.setJdbcUrl(database.getUrl().replace(":" + port, ":" + counter.getPort()));
                  pool.setAutoCommit(isPoolAutoCommit);
                },
                DataSourceOptions.builder().setPhaseTwoDataSource(database.createDataSource("")))) {
      SqlWrite update =
          new SqlWrite(
              "UPDATE stock SET quantity = quantity - ?, note = 'b' WHERE id = ? AND quantity > 0",
              List.of(List.of(1, 1)),
              false);
      GlobalTransaction transaction = wrapped.beginTransaction();
      List<Integer> counts = new ArrayList<>();
      for (int index = 0; index < WARMUP_COUNT; index++) {
        wrapped.runInTransaction(
            transaction,
            connection -> {
              update.execute(connection);
              if (!isPoolAutoCommit) {
                connection.commit();
              }
            });
        counts.add(counter.takeCount());
      }
      wrapped.rollBack(transaction);

      // Leaving autocommit mode costs a round trip, which only MariaDB's own driver can recover.
      boolean switchesMode = isPoolAutoCommit && engine.isMysqlFamily() && engine != Engine.MARIADB;
      boolean mergesCommit = !isPoolAutoCommit && engine == Engine.MARIADB;
      // The minimum excludes catalog queries and the pool's validation of an idle connection.
      assertThat(Collections.min(counts))
          .as("round trips %s", counts)
          .isEqualTo(4 + (switchesMode ? 1 : 0) - (mergesCommit ? 1 : 0));
    }
  }
}
