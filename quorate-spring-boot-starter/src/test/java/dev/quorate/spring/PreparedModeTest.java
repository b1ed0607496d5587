package dev.quorate.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.ClientConfig;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import dev.quorate.spring.BankService.Style;
import dev.quorate.testdatabases.DatabaseProduct;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Import;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.transaction.event.TransactionalEventListener;

/** Services whose only setting for prepared branches is {@code quorate.data-source.mode}. */
class PreparedModeTest {
  @EnableAutoConfiguration
  @Import(Transactions.class)
  static class Ledger {
    final List<String> events = new CopyOnWriteArrayList<>();

    @TransactionalEventListener
    void recordEvent(String event) {
      events.add(event);
    }
  }

  static Stream<DatabaseProduct> listProducts() {
    return DatabaseServers.listProducts().filter(product -> product != DatabaseProduct.MARIADB);
  }

  @ParameterizedTest
  @MethodSource("listProducts")
  void concurrentTransfersBetweenBothModesAreExact(DatabaseProduct product) throws Exception {
    try (ConfigurableApplicationContext prepared = startBank(product, "prepared");
        ConfigurableApplicationContext undo = startBank(product, "undo")) {
      List<ConfigurableApplicationContext> banks = List.of(prepared, undo);
      for (Style style : Style.values()) {
        int id = List.of(Style.values()).indexOf(style);
        boolean isVersioned = style.name().startsWith("JPA_VERSION");
        String table = isVersioned ? "versioned_account" : "account";
        for (ConfigurableApplicationContext bank : banks) {
          bank.getBean(JdbcTemplate.class)
              .update(
                  "INSERT INTO "
                      + table
                      + (isVersioned
                          ? " (id, balance, version) VALUES (?, 0, 0)"
                          : " (id, balance) VALUES (?, 0)"),
                  id);
        }
        List<String> urls =
            banks.stream()
                .map(bank -> Applications.getBaseUrl(bank) + "/" + style + "/" + id + "/1")
                .toList();
        List<CompletableFuture<Void>> transfers = new ArrayList<>();
        for (int index = 0; index < 6; index++) {
          boolean shouldFail = index % 3 == 0;
          transfers.add(
              CompletableFuture.runAsync(
                  () -> runTransfer(prepared, urls, shouldFail), task -> new Thread(task).start()));
        }
        transfers.forEach(CompletableFuture::join);

        for (ConfigurableApplicationContext bank : banks) {
          assertThat(
                  bank.getBean(JdbcTemplate.class)
                      .queryForObject(
                          "SELECT balance FROM " + table + " WHERE id = ?", Long.class, id))
              .as(style.name())
              .isEqualTo(4);
        }
      }
      assertThat(
              prepared
                  .getBean(MeterRegistry.class)
                  .get("quorate.prepared.oldest.age")
                  .tag("resource", "prepared-" + product)
                  .timeGauge()
                  .value())
          .isNotNegative();
    }
  }

  @ParameterizedTest
  @MethodSource("listProducts")
  void initiatorsLocalTransactionsShareItsBranch(DatabaseProduct product) throws Exception {
    String url = DatabaseServers.createDatabase(product, "prepared_ledger");
    try (ConfigurableApplicationContext application =
        Applications.startApplication(
            Ledger.class,
            "spring.datasource.url=" + url,
            "quorate.data-source.strict=true",
            "quorate.data-source.mode=prepared",
            "quorate.resource-name=prepared-ledger-" + product)) {
      Transactions transactions = application.getBean(Transactions.class);
      DataSource database = application.getBean(DataSource.class);
      JdbcTemplate jdbc = new JdbcTemplate(database);
      TransactionContext.runLocal(
          () -> jdbc.execute("CREATE TABLE entry (name VARCHAR(20) PRIMARY KEY)"));

      transactions.runAndRollBack(() -> Applications.insertEntry(database, "rolled back"));
      transactions.runGlobal(
          () -> {
            transactions.runLocal(() -> Applications.insertEntry(database, "new"));
            transactions.runLocal(
                () -> jdbc.update("UPDATE entry SET name = 'paid' WHERE name = 'new'"));
          });
      transactions.runGlobalAndLocal(() -> Applications.insertEntry(database, "both"));
      transactions.runGlobal(
          () -> transactions.runIndependent(() -> Applications.insertEntry(database, "inner")));

      transactions.runAndRollBack(() -> application.publishEvent("rolled back"));
      transactions.runGlobalAndLocal(() -> application.publishEvent("committed"));

      Applications.waitUntilAsserted(
          () -> assertThat(application.getBean(Ledger.class).events).containsExactly("committed"));
      assertThat(jdbc.queryForList("SELECT name FROM entry", String.class))
          .containsExactlyInAnyOrder("paid", "both", "inner");
      assertThatThrownBy(() -> Applications.insertEntry(database, "undeclared"))
          .hasStackTraceContaining("without a declared scope");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void migrationDoesNotWaitForBranchOfFormerInstance(boolean hasOwnUrl, @TempDir Path directory)
      throws Exception {
    String name = "prepared_migration_" + hasOwnUrl;
    String url = DatabaseServers.createDatabase(DatabaseProduct.POSTGRESQL, name);
    String[] properties = {
      "spring.datasource.url=" + url,
      "quorate.data-source.mode=prepared",
      "quorate.resource-name=" + name,
      "spring.flyway.enabled=true",
      "spring.flyway.locations=filesystem:" + directory,
      hasOwnUrl ? "spring.flyway.url=" + url : "spring.flyway.url"
    };
    Files.writeString(
        directory.resolve("V1__entry.sql"), "CREATE TABLE entry (name TEXT PRIMARY KEY)");
    try (QuorateClient initiator =
        QuorateClient.connect(
            ClientConfig.builder()
                .setSeeds(List.of(DevelopmentCluster.SEED))
                .setBeginTimeout(Applications.TIMEOUT)
                .setRequestTimeout(Applications.TIMEOUT)
                .build())) {
      GlobalTransaction transaction;
      try (var former = Applications.startApplication(Ledger.class, properties)) {
        transaction = initiator.begin(Applications.TIMEOUT);
        Applications.insertEntry(former.getBean(DataSource.class), "rolled back");
        assertThat(transaction.getContext().createReceipt()).endsWith(name);
      }
      transaction.rollback();
    }
    Files.writeString(
        directory.resolve("V2__note.sql"),
        "SET lock_timeout = '60s'; ALTER TABLE entry ADD note TEXT");

    try (var application = Applications.startApplication(Ledger.class, properties)) {
      assertThat(application.getBean(JdbcTemplate.class).queryForList("SELECT note FROM entry"))
          .isEmpty();
    }
  }

  private static void runTransfer(
      ConfigurableApplicationContext bank, List<String> urls, boolean shouldFail) {
    try {
      bank.getBean(BankService.class).transferAmount(urls, shouldFail, () -> {});
    } catch (Transactions.IntendedFailure expected) {
      assertThat(shouldFail).isTrue();
    }
  }

  private static ConfigurableApplicationContext startBank(DatabaseProduct product, String mode)
      throws Exception {
    return Applications.startApplication(
        BankService.class,
        "spring.autoconfigure.exclude=",
        "spring.main.web-application-type=servlet",
        "spring.datasource.url=" + DatabaseServers.createDatabase(product, mode + "_bank"),
        "spring.jpa.hibernate.ddl-auto=update",
        "quorate.participant-hosts=127.0.0.1",
        "quorate.data-source.mode=" + mode,
        "quorate.resource-name=" + mode + "-" + product);
  }
}
