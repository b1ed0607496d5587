package dev.quorate.spring;

import static dev.quorate.spring.Applications.insertEntry;
import static dev.quorate.spring.Applications.readSettledEntries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.testdatabases.DatabaseProduct;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.sql.DataSource;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Import;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DriverManagerDataSource;
import org.springframework.transaction.event.TransactionalEventListener;

/** The application's account can only append to a table, and another account undoes its inserts. */
class PhaseTwoAccountTest {
  @EnableAutoConfiguration
  @Import(Transactions.class)
  static class Ledger {}

  @EnableAutoConfiguration
  @Import(Transactions.class)
  static class Publisher {
    final List<String> events = new CopyOnWriteArrayList<>();

    @TransactionalEventListener
    void recordEvent(String event) {
      events.add(event);
    }
  }

  @ParameterizedTest
  @MethodSource(DatabaseServers.PRODUCTS)
  void insertIntoAppendOnlyTableIsUndone(DatabaseProduct product) throws Exception {
    String ownerUrl = DatabaseServers.createDatabase(product, "ledger");
    String resourceProperty = "quorate.resource-name=ledger-" + product;
    // The owner's first start creates Quorate's tables.
    Applications.startApplication(
            Ledger.class, "spring.datasource.url=" + ownerUrl, resourceProperty)
        .close();
    createAccounts(product, new JdbcTemplate(new DriverManagerDataSource(ownerUrl)));

    try (ConfigurableApplicationContext application =
        Applications.startApplication(
            Ledger.class,
            "spring.datasource.url=" + ownerUrl.replaceAll("(user|password)=[^&]*&?", ""),
            "spring.datasource.username=appender",
            "spring.datasource.password=appender",
            "quorate.data-source.create-tables=false",
            "quorate.data-source.phase-two.username=undoer",
            "quorate.data-source.phase-two.password=undoer",
            resourceProperty)) {
      Transactions transactions = application.getBean(Transactions.class);
      DataSource database = application.getBean(DataSource.class);
      JdbcTemplate jdbc = new JdbcTemplate(database);

      transactions.runGlobal(() -> insertEntry(database, "committed"));
      transactions.runAndRollBack(() -> insertEntry(database, "undone"));

      assertThat(readSettledEntries(database)).containsExactly("committed");
      assertThatThrownBy(() -> jdbc.update("DELETE FROM entry")).hasStackTraceContaining("denied");
      assertThatThrownBy(
              () -> transactions.runGlobal(() -> jdbc.update("INSERT INTO audit VALUES (1)")))
          .hasStackTraceContaining("its undo needs GRANT");
    }
  }

  @ParameterizedTest
  @MethodSource(DatabaseServers.PRODUCTS)
  void outboxOpensOnlyIfAnUndoCanDeleteEvents(DatabaseProduct product) throws Exception {
    String ownerUrl = DatabaseServers.createDatabase(product, "publisher");
    JdbcTemplate owner = new JdbcTemplate(new DriverManagerDataSource(ownerUrl));
    if (product == DatabaseProduct.POSTGRESQL) {
      owner.execute("CREATE USER publisher SUPERUSER PASSWORD 'publisher'");
      owner.execute("CREATE USER deleter PASSWORD 'deleter'");
    } else {
      owner.execute("CREATE USER publisher IDENTIFIED BY 'publisher'");
      owner.execute("CREATE USER deleter IDENTIFIED BY 'deleter'");
      owner.execute("GRANT ALL ON *.* TO publisher");
      owner.execute("GRANT TRIGGER, EXECUTE, LOCK TABLES, REFERENCES ON *.* TO deleter");
    }
    String[] properties = {
      "spring.datasource.url=" + ownerUrl.replaceAll("(user|password)=[^&]*&?", ""),
      "spring.datasource.username=publisher",
      "spring.datasource.password=publisher",
      "quorate.resource-name=publisher-" + product,
      "quorate.data-source.phase-two.username=deleter",
      "quorate.data-source.phase-two.password=deleter"
    };
    // A start without the listener and the phase-two account creates all tables but the outbox.
    Applications.startApplication(Ledger.class, Arrays.copyOf(properties, 4)).close();
    grantQuorateTables(product, owner, "deleter");

    assertThatThrownBy(() -> Applications.startApplication(Publisher.class, properties).close())
        .hasStackTraceContaining("GRANT SELECT, DELETE ON");

    owner.execute("GRANT SELECT, DELETE ON quorate_outbox TO deleter");
    try (var application = Applications.startApplication(Publisher.class, properties)) {
      Transactions transactions = application.getBean(Transactions.class);
      transactions.runAndRollBack(() -> application.publishEvent("undone"));
      transactions.runGlobal(() -> application.publishEvent("committed"));

      Applications.waitUntilAsserted(
          () -> assertThat(owner.queryForList("SELECT * FROM quorate_outbox")).isEmpty());
      assertThat(application.getBean(Publisher.class).events).containsExactly("committed");
    }
  }

  private static void grantQuorateTables(
      DatabaseProduct product, JdbcTemplate owner, String account) {
    if (product == DatabaseProduct.MARIADB) {
      owner.execute("GRANT ALL ON quorate_undo_sequence TO " + account);
    }
    owner.execute("GRANT ALL ON quorate_undo TO " + account);
    owner.execute("GRANT ALL ON quorate_checkpoint TO " + account);
    owner.execute("GRANT ALL ON quorate_resource TO " + account);
  }

  private static void createAccounts(DatabaseProduct product, JdbcTemplate owner) {
    owner.execute("CREATE TABLE entry (name varchar(20) PRIMARY KEY)");
    owner.execute("CREATE TABLE audit (id int PRIMARY KEY)");
    for (String account : List.of("appender", "undoer")) {
      if (product == DatabaseProduct.POSTGRESQL) {
        owner.execute("CREATE USER %s PASSWORD '%s'".formatted(account, account));
      } else {
        owner.execute("CREATE USER %s IDENTIFIED BY '%s'".formatted(account, account));
        owner.execute("GRANT TRIGGER, EXECUTE, LOCK TABLES ON ledger.* TO " + account);
        owner.execute("GRANT REFERENCES ON *.* TO " + account);
      }
      grantQuorateTables(product, owner, account);
      owner.execute("GRANT SELECT, INSERT ON entry TO " + account);
      owner.execute("GRANT SELECT, INSERT ON audit TO " + account);
    }
    owner.execute("GRANT UPDATE, DELETE ON entry TO undoer");
  }
}
