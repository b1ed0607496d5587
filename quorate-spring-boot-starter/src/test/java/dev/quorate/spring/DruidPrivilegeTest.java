package dev.quorate.spring;

import static dev.quorate.spring.Applications.insertEntry;
import static dev.quorate.spring.Applications.readSettledEntries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.spring.LibraryTest.DruidService;
import dev.quorate.spring.Transactions.IntendedFailure;
import dev.quorate.testdatabases.DatabaseProduct;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DriverManagerDataSource;

/** Druid closes a connection on which MySQL has denied a statement. */
@DisabledIfSystemProperty(named = "quorate.test.mysql", matches = "false")
class DruidPrivilegeTest {
  @Test
  void documentedGrantsAreSufficient() throws Exception {
    try (var service = startService("druid_grants")) {
      DataSource source = service.getBean(DataSource.class);
      Transactions transactions = service.getBean(Transactions.class);

      transactions.runGlobal(() -> insertEntry(source, "committed"));
      assertThatThrownBy(() -> transactions.runAndFail(() -> insertEntry(source, "undone")))
          .isInstanceOf(IntendedFailure.class);

      assertThat(readSettledEntries(source)).containsExactly("committed");
    }
  }

  private static ConfigurableApplicationContext startService(String name) throws Exception {
    String url = DatabaseServers.createDatabase(DatabaseProduct.MYSQL, name);
    JdbcTemplate administrator = new JdbcTemplate(new DriverManagerDataSource(url));
    administrator.execute("CREATE TABLE entry (name VARCHAR(32) PRIMARY KEY)");
    administrator.execute("CREATE USER %s IDENTIFIED BY 'secret'".formatted(name));
    administrator.execute("GRANT ALL ON %s.* TO %s".formatted(name, name));
    administrator.execute("GRANT REFERENCES, PROCESS ON *.* TO " + name);
    String accountUrl =
        url.replaceFirst("user=[^&]*", "user=" + name)
            .replaceFirst("password=[^&]*", "password=secret");
    return Applications.startApplication(
        DruidService.class, "spring.datasource.url=" + accountUrl, "quorate.resource-name=" + name);
  }
}
