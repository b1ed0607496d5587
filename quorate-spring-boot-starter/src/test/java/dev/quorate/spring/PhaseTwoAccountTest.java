package dev.quorate.spring;

import static dev.quorate.spring.Applications.insertEntry;
import static dev.quorate.spring.Applications.readSettledEntries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.testdatabases.DatabaseProduct;
import java.util.List;
import javax.sql.DataSource;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Import;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DriverManagerDataSource;

/** The application's account can only append to a table, and another account undoes its inserts. */
class PhaseTwoAccountTest {
  @EnableAutoConfiguration
  @Import(Transactions.class)
  static class Ledger {}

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
      if (product == DatabaseProduct.MARIADB) {
        owner.execute("GRANT ALL ON quorate_undo_sequence TO " + account);
      }
      owner.execute("GRANT ALL ON quorate_undo TO " + account);
      owner.execute("GRANT ALL ON quorate_checkpoint TO " + account);
      owner.execute("GRANT ALL ON quorate_resource TO " + account);
      owner.execute("GRANT SELECT, INSERT ON entry TO " + account);
      owner.execute("GRANT SELECT, INSERT ON audit TO " + account);
    }
    owner.execute("GRANT UPDATE, DELETE ON entry TO undoer");
  }
}
