package dev.quorate.jdbc.servers.undo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** A session that no timeout of the server ends blocks an undo. */
@MethodSource("listEngines")
final class StalledBlockerTest extends EngineTest {
  static Stream<Engine> listEngines() {
    return Engine.listProducts().filter(engine -> engine != Engine.SQLITE);
  }

  @Override
  public DataSourceOptions.Builder createOptions() {
    return super.createOptions().setIdleTransactionTimeout(Duration.ofSeconds(1));
  }

  @Test
  void undoEndsIdleLocalWriterThatBlocksItAndNoOther() throws SQLException {
    createStock();
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, "DELETE FROM stock WHERE id = 1");
    try (Connection blocker = database.createDataSource("").getConnection();
        Connection unrelated = database.createDataSource("").getConnection()) {
      blocker.setAutoCommit(false);
      unrelated.setAutoCommit(false);
      Queries.executeSql(unrelated, "INSERT INTO stock VALUES (9, 0, 0)");
      Queries.executeSql(blocker, "INSERT INTO stock VALUES (1, 0, 0)");

      wrapped.rollBack(transaction);

      unrelated.commit();
      assertThatThrownBy(blocker::commit).isInstanceOf(SQLException.class);
    }
    assertThat(database.queryRows("SELECT quantity FROM stock ORDER BY id"))
        .containsExactly("10", "20", "30", "0");
  }

  /** The blocker stands for another instance's phase two, paused within a pipeline. */
  @Test
  void newTermEndsStalledHolderOfTermRow() throws SQLException {
    createStock();
    wrapped.assertUndone("stock", "DELETE FROM stock WHERE id = 2");
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, "DELETE FROM stock WHERE id = 1");
    database.execute("UPDATE quorate_resource SET term = 0");
    try (Connection blocker = database.createDataSource("").getConnection()) {
      blocker.setAutoCommit(false);
      Queries.executeSql(blocker, "DELETE FROM stock WHERE id = 3");
      Queries.executeSql(
          blocker,
          "SELECT term FROM quorate_resource" + chooseSql(" FOR SHARE", " LOCK IN SHARE MODE"));

      wrapped.rollBack(transaction);

      assertThatThrownBy(blocker::commit).isInstanceOf(SQLException.class);
    }
    assertThat(database.dumpTable("stock")).hasSize(3);
  }
}
