package dev.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.client.ClientConfig;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.coordinator.GroupInspector;
import dev.quorate.coordinator.GroupInspector.ParticipationState;
import dev.quorate.coordinator.GroupInspector.ParticipationView;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.QuorateDataSource;
import dev.quorate.jdbc.QuorateSchema;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.undo.Change;
import dev.quorate.jdbc.internal.undo.Change.CounterChange;
import dev.quorate.jdbc.internal.undo.UndoEncoding;
import dev.quorate.jdbc.internal.undo.UndoRecord;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.server.EmbeddedCluster;
import dev.quorate.server.admin.TransactionReport;
import dev.quorate.testdatabases.DatabaseProduct;
import dev.quorate.testdatabases.DatabaseServer;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Repairs a database, named by a MySQL URL, whose undo records the cluster has forgotten. */
class UndoRecordCommandsTest {
  @TempDir Path directory;
  private Path clientFile;
  private String url;
  private QuorateClient client;
  private QuorateDataSource wrapper;
  private Connection database;

  @Test
  void orphanedRecordsAreShownAppliedAndDiscarded() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1, 1);
        DatabaseServer server = DatabaseServer.start(DatabaseProduct.MARIADB);
        HikariDataSource pool = new HikariDataSource()) {
      clientFile =
          Files.writeString(
              directory.resolve("seeds.toml"),
              "seeds = [\"" + cluster.getSeeds().getFirst() + "\"]");
      pool.setJdbcUrl(server.createDatabase("shop"));
      url = pool.getJdbcUrl().replace("jdbc:mariadb:", "jdbc:mysql:");
      database = pool.getConnection();
      Queries.executeSql(database, "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT)");
      Queries.executeSql(database, "INSERT INTO stock VALUES (1, 10)");
      client = QuorateClient.connect(ClientConfig.load(clientFile));
      wrapper =
          QuorateDataSource.wrap(
              client,
              "stock",
              pool,
              DataSourceOptions.builder().addReservableColumn("stock", "quantity", 0).build());
      try {
        checkCommittedRecords();
        checkRolledBackRecords();
        checkParkedRecord();
        checkParkedRowConflict();
      } finally {
        wrapper.close();
        client.close();
      }
    }
  }

  @Test
  @DisabledIfSystemProperty(named = "quorate.test.mysql", matches = "false")
  void mysqlUrlUsesTlsIfTheServerHasIt() throws Exception {
    try (DatabaseServer server = DatabaseServer.start(DatabaseProduct.MYSQL)) {
      String baseUrl = server.createDatabase("shop").replaceFirst("^jdbc:\\w+", "jdbc:mysql");
      for (String option : List.of("", "&sslMode=PREFERRED", "&sslMode=DISABLED")) {
        try (Connection connection = new DatabaseAccount().openConnection(baseUrl + option)) {
          String cipher =
              Queries.queryRows(
                      connection, "SHOW STATUS LIKE 'Ssl_cipher'", row -> row.getString(2))
                  .getFirst();
          assertThat(cipher.isEmpty()).isEqualTo(option.contains("DISABLED"));
        }
      }
    }
  }

  @Test
  void lockedRecordIsAnOrphanIfItsHomeGroupLostTheTransaction() {
    var open = new ParticipationView("stock", 1, ParticipationState.OPEN, 1, null, null);
    var report =
        new TransactionReport(1, GroupInspector.Outcome.NOT_ISSUED, null, List.of(open), null);

    assertThat(UndoRecordCommands.expectsOrder(report, new ResourceName("stock"))).isFalse();
  }

  private void checkCommittedRecords() throws Exception {

    String id = createDeferredCreditOrphan();
    assertThat(runRecover(0, "undo-records", "stock", url)).contains(id, "COMMITTED");
    assertThat(runRecover(0, "show", "stock", url, id))
        .contains("Deferred addition of 5 to quantity");
    assertThat(runRecover(1, "resolve", "stock", url, id, "rollback")).contains("is COMMITTED");
    assertThat(runRecover(1, "resolve", "wallet", url, id, "commit"))
        .contains("belongs to resource stock");
    runRecover(0, "resolve", "stock", url, id, "commit");
    runRecover(1, "resolve", "stock", url, id, "commit");
    runRecover(0, "resolve", "stock", url, createDeferredCreditOrphan(), "discard");
    assertThat(readQuantity()).isEqualTo("15");
  }

  private void checkRolledBackRecords() throws Exception {
    String id = createOrphan("UPDATE stock SET quantity = 1", GlobalTransaction::rollback);
    Queries.executeSql(database, "UPDATE stock SET quantity = 77");
    assertThat(runRecover(1, "resolve", "stock", url, id, "restore"))
        .contains("Nothing was restored");
    assertThat(runRecover(1, "resolve", "stock", url, id, "rollback"))
        .contains("1 row of shop.stock");
    assertThat(runRecover(0, "show", "stock", url, id)).contains("current: {id=1, quantity=77}");
    runRecover(0, "resolve", "stock", url, id, "restore");
    assertThat(readQuantity()).isEqualTo("15");
    assertThat(QuorateSchema.listUndoRecords(database)).isEmpty();
  }

  /**
   * A record of release 0.2 is parked if it names only a namesake of a table in the home schema.
   */
  private void checkParkedRecord() throws Exception {
    Queries.executeSql(database, "CREATE DATABASE tenant");
    Queries.executeSql(database, "CREATE TABLE tenant.stock (id INT PRIMARY KEY, quantity INT)");
    Queries.executeSql(database, "INSERT INTO tenant.stock VALUES (1, 10)");
    String id;
    try (GlobalTransaction transaction = client.begin(Duration.ofMinutes(1));
        Connection connection = wrapper.getConnection();
        PreparedStatement update =
            database.prepareStatement("UPDATE quorate_undo SET payload = ?")) {
      id = TransactionIds.format(transaction.getId());
      Queries.executeSql(connection, "UPDATE tenant.stock SET quantity = 3 WHERE id = 1");
      byte[] payload =
          Queries.queryRows(database, "SELECT payload FROM quorate_undo", row -> row.getBytes(1))
              .getFirst();
      update.setBytes(1, UndoEncoding.encodeRecord(UndoEncoding.decodeRecord(payload)));
      update.executeUpdate();
      transaction.rollback();
    }
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> runTransactions("conflicts").contains("recover resolve"));

    assertThat(runRecover(1, "resolve", "stock", url, id, "commit")).contains("is ROLLED_BACK");
    runRecover(0, "resolve", "stock", url, id, "rollback");
    runRecover(1, "resolve", "stock", url, id, "rollback");
    runTransactions("resolve", id, "stock", "keep");

    await().atMost(Duration.ofMinutes(1)).until(() -> !runTransactions("conflicts").contains(id));
    assertThat(Queries.queryString(database, "SELECT quantity FROM tenant.stock")).isEqualTo("10");
    assertThat(readQuantity()).isEqualTo("15");
  }

  /** A repair would replace the digest on which the order's own {@code restore} depends. */
  private void checkParkedRowConflict() throws Exception {
    String id;
    try (GlobalTransaction transaction = client.begin(Duration.ofMinutes(1));
        Connection connection = wrapper.getConnection()) {
      id = TransactionIds.format(transaction.getId());
      Queries.executeSql(connection, "UPDATE stock SET quantity = 1");
      Queries.executeSql(database, "UPDATE stock SET quantity = 77");
      transaction.rollback();
    }
    await().atMost(Duration.ofMinutes(1)).until(() -> runTransactions("conflicts").contains(id));

    assertThat(runRecover(1, "resolve", "stock", url, id, "rollback")).contains("no orphaned");
    runTransactions("resolve", id, "stock", "restore");

    await().atMost(Duration.ofMinutes(1)).until(() -> readQuantity().equals("15"));
  }

  /** Puts the record and the row back after phase two, and returns the transaction's id. */
  private String createOrphan(String sql, Consumer<GlobalTransaction> decision) throws Exception {
    try (GlobalTransaction transaction = client.begin(Duration.ofMinutes(1));
        Connection connection = wrapper.getConnection()) {
      Queries.executeSql(connection, sql);
      String id = TransactionIds.format(transaction.getId());
      assertThat(runRecover(1, "resolve", "stock", url, id, "discard")).contains("no orphaned");
      String quantity = readQuantity();
      Queries.executeSql(
          database, "CREATE OR REPLACE TABLE saved_undo AS SELECT * FROM quorate_undo");
      decision.accept(transaction);
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> QuorateSchema.listUndoRecords(database).isEmpty());
      Queries.executeSql(database, "INSERT INTO quorate_undo SELECT * FROM saved_undo");
      Queries.executeSql(database, "UPDATE stock SET quantity = " + quantity);
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> runRecover(0, "undo-records", "stock", url).contains(id));
      return id;
    }
  }

  /** Stores the record that release 0.2 wrote for a committed credit of 5. */
  private String createDeferredCreditOrphan() throws Exception {
    String id =
        createOrphan(
            "UPDATE stock SET quantity = quantity - 5 WHERE id = 1", GlobalTransaction::commit);
    byte[] payload =
        Queries.queryRows(database, "SELECT payload FROM quorate_undo", row -> row.getBytes(1))
            .get(0);
    CounterChange debit =
        UndoEncoding.decodeRecord(payload).listChanges(CounterChange.class).get(0);
    Change credit = new CounterChange(debit.layout(), debit.key(), BigDecimal.valueOf(5), true);
    try (PreparedStatement update =
        database.prepareStatement("UPDATE quorate_undo SET payload = ?")) {
      update.setBytes(1, UndoEncoding.encodeRecord(new UndoRecord(List.of(List.of(credit)))));
      update.executeUpdate();
    }
    Queries.executeSql(database, "UPDATE stock SET quantity = quantity + 5");
    return id;
  }

  private String readQuantity() throws SQLException {
    return Queries.queryString(database, "SELECT quantity FROM stock");
  }

  private String runRecover(int expectedExitCode, String... arguments) {
    return runCommand(expectedExitCode, "recover", arguments);
  }

  private String runTransactions(String... arguments) {
    return runCommand(0, "transactions", arguments);
  }

  private String runCommand(int expectedExitCode, String name, String... arguments) {
    List<Object> command = new ArrayList<>(List.of(name));
    command.addAll(List.of(arguments));
    command.addAll(List.of("--config", clientFile));
    return InProcessCommands.runCommand(expectedExitCode, command.toArray());
  }
}
