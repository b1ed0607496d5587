package dev.quorate.jdbc.servers.declarations;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.client.ClientConfig;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.QuorateDataSource;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.undo.Change;
import dev.quorate.jdbc.internal.undo.UndoEncoding;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.server.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Before the switch to format version 4, a branch stores only what release 0.3 can undo. */
final class ModificationTimeSwitchTest {
  private static final String UPDATE = "UPDATE stock SET quantity = 0";

  private final HikariDataSource pool = new HikariDataSource();
  private final DataSourceOptions.Builder options =
      DataSourceOptions.builder().setLockWaitTimeout(TestCluster.TIMEOUT);

  @TempDir Path directory;
  private ScratchDatabase database;
  private EmbeddedCluster cluster;
  private QuorateClient client;
  private QuorateDataSource instance;

  @AfterEach
  void stopCluster() throws Exception {
    instance.close();
    client.abort();
    pool.close();
    cluster.close();
    database.close();
  }

  @Test
  void debitIsAReservationOnlyIfEveryInstanceKnowsItsTime() throws Exception {
    options
        .addReservableColumn("stock", "quantity", 0)
        .addModificationTime("stock", "updated_at")
        .addModificationTime("stock", "sold_at");
    startInstance(Engine.POSTGRESQL);

    assertThat(countReservations("updated_at")).isEqualTo(1);
    assertThat(countReservations("sold_at")).isZero();
    enableFormatVersion();
    assertThat(countReservations("sold_at")).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | UPDATE             | WHEN (OLD.* IS DISTINCT FROM NEW.*) | NEW.updated_at = now();
          true  | UPDATE             | ''                                  | NEW.sold_at = now();
          false | UPDATE             | WHEN (OLD.* IS DISTINCT FROM NEW.*) | NEW.sold_at = now();
          false | UPDATE OF quantity | ''                                  | NEW.sold_at = now();
          false | UPDATE             | ''                                  | NEW.mtime = extract(epoch FROM now());
          false | UPDATE             | ''                                  | IF NEW = OLD THEN RETURN OLD; END IF; NEW.updated_at = now();
          """)
  void triggerThatRelease03RefusesNeedsTheSwitch(
      boolean isAccepted, String event, String condition, String statements) throws Exception {
    startInstance(
        Engine.POSTGRESQL,
        "CREATE FUNCTION set_time() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN %s RETURN NEW; END$$"
            .formatted(statements),
        "CREATE TRIGGER set_time BEFORE %s ON stock FOR EACH ROW %s EXECUTE FUNCTION set_time()"
            .formatted(event, condition));

    assertUpdateIsUndone(isAccepted);
  }

  @ParameterizedTest
  @CsvSource({"true, updated_at", "false, sold_at"})
  void moddatetimeNeedsTheSwitchForOtherNames(boolean isAccepted, String column) throws Exception {
    startInstance(
        Engine.POSTGRESQL,
        "CREATE EXTENSION moddatetime",
        "CREATE TRIGGER set_time BEFORE UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION moddatetime(%s)"
            .formatted(column));

    assertUpdateIsUndone(isAccepted);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void sqliteTriggerNeedsTheSwitchUnlessDeclaredSafe(boolean isDeclaredSafe) throws Exception {
    if (isDeclaredSafe) {
      options.declareTriggersSafe("stock");
    }
    startInstance(
        Engine.SQLITE,
        "CREATE TRIGGER set_time AFTER UPDATE ON stock BEGIN"
            + " UPDATE stock SET updated_at = CURRENT_TIMESTAMP WHERE id = NEW.id; END");

    assertUpdateIsUndone(isDeclaredSafe);
  }

  private void assertUpdateIsUndone(boolean isAcceptedBeforeSwitch) throws Exception {
    if (!isAcceptedBeforeSwitch) {
      assertThatThrownBy(() -> beginWriter(UPDATE)).hasMessageContaining("format-version enable 4");
      enableFormatVersion();
    }
    rollBackWriter(beginWriter(UPDATE));
  }

  private int countReservations(String timeColumn) throws SQLException {
    GlobalTransaction writer =
        beginWriter(
            "UPDATE stock SET quantity = quantity - 1, " + timeColumn + " = now() WHERE id = 1");
    byte[] payload;
    try (Connection connection = pool.getConnection()) {
      payload =
          Queries.queryRows(
                  connection,
                  "SELECT payload FROM quorate_undo WHERE transaction_id = " + writer.getId(),
                  row -> row.getBytes(1))
              .get(0);
    }
    rollBackWriter(writer);
    return UndoEncoding.decodeRecord(payload, UnaryOperator.identity())
        .listChanges(Change.CounterChange.class)
        .size();
  }

  private void startInstance(Engine engine, String... triggerStatements) throws Exception {
    cluster = EmbeddedCluster.startAtFormatVersion(directory, 1, 1, FormatVersions.V3);
    client =
        QuorateClient.connect(
            ClientConfig.builder()
                .setSeeds(cluster.getSeeds())
                .setBeginTimeout(TestCluster.TIMEOUT)
                .setRequestTimeout(TestCluster.TIMEOUT)
                .build());
    database = new ScratchDatabase(engine);
    database.execute(
        "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT NOT NULL, updated_at TIMESTAMP,"
            + " sold_at TIMESTAMP, mtime BIGINT)",
        "INSERT INTO stock (id, quantity) VALUES (1, 10)");
    database.execute(triggerStatements);
    pool.setJdbcUrl(database.getUrl());
    pool.setMinimumIdle(0);
    instance = QuorateDataSource.wrap(client, database.getName(), pool, options.build());
  }

  private void enableFormatVersion() throws IOException {
    cluster.enableFormatVersion(FormatVersions.V4);
    createWait().until(() -> client.getFormatVersion() == FormatVersions.V4);
    assertThat(instance.awaitDeclarations()).isTrue();
  }

  private GlobalTransaction beginWriter(String sql) throws SQLException {
    GlobalTransaction transaction = client.beginAsync(TestCluster.TIMEOUT).join();
    try (TransactionContext.Scope ignored = transaction.getContext().bind();
        Connection connection = instance.getConnection()) {
      executeSql(connection, sql);
    } catch (SQLException failure) {
      transaction.rollback();
      throw failure;
    }
    return transaction;
  }

  private void rollBackWriter(GlobalTransaction writer) {
    writer.rollback();
    createWait()
        .untilAsserted(
            () ->
                assertThat(database.queryRows("SELECT quantity FROM stock")).containsExactly("10"));
  }
}
