package dev.quorate.jdbc.servers.sessions;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.jdbc.QuorateDataSource;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.Interceptors;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.TestCluster;
import java.sql.Connection;
import java.sql.SQLFeatureNotSupportedException;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.sql.DataSource;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A data source that returns a new handle of one physical connection to each borrower. */
final class SharedConnectionTest {
  @ParameterizedTest
  @MethodSource("dev.quorate.jdbc.servers.Engine#listAll")
  void secondBorrowerIsRefusedBeforeItCommitsTheBranch(Engine engine) throws Exception {
    AtomicBoolean isShared = new AtomicBoolean();
    Thread testThread = Thread.currentThread();
    try (ScratchDatabase database = new ScratchDatabase(engine);
        QuorateClient client = TestCluster.connectClient();
        Connection physical = database.createDataSource("").getConnection();
        QuorateDataSource wrapper =
            QuorateDataSource.wrap(
                client,
                database.getName(),
                Interceptors.createProxy(
                    DataSource.class,
                    database.createDataSource(""),
                    (method, arguments, invocation) ->
                        isShared.get() && Thread.currentThread().equals(testThread)
                            ? createHandle(physical)
                            : invocation.call()))) {
      database.execute("CREATE TABLE entry (id INT PRIMARY KEY)");
      isShared.set(true);
      try (GlobalTransaction unused = client.begin(TestCluster.TIMEOUT);
          Connection branch = wrapper.getConnection();
          Connection second = wrapper.getConnection()) {
        branch.setAutoCommit(false);
        executeSql(branch, "INSERT INTO entry VALUES (1)");

        assertThatThrownBy(() -> executeSql(second, "SELECT 1"))
            .isInstanceOf(SQLFeatureNotSupportedException.class)
            .hasMessageContaining("one connection to two borrowers");
      }
      assertThat(database.queryRows("SELECT id FROM entry")).isEmpty();

      try (GlobalTransaction transaction = client.begin(TestCluster.TIMEOUT);
          Connection next = wrapper.getConnection()) {
        executeSql(next, "INSERT INTO entry VALUES (2)");
        transaction.commit();
      }
      assertThat(database.queryRows("SELECT id FROM entry")).containsExactly("2");
    }
  }

  private static Connection createHandle(Connection physical) {
    Connection[] handle = new Connection[1];
    handle[0] =
        Interceptors.createProxy(
            Connection.class,
            physical,
            (method, arguments, invocation) ->
                switch (method.getName()) {
                  case "close" -> null;
                  case "unwrap" -> arguments[0] == Connection.class ? handle[0] : invocation.call();
                  default -> invocation.call();
                });
    return handle[0];
  }
}
