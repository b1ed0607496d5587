package dev.quorate.spring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.testdatabases.DatabaseProduct;
import java.util.stream.IntStream;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.support.incrementer.MySQLMaxValueIncrementer;

class IncrementerTest {
  @EnableAutoConfiguration
  @Import(Transactions.class)
  static class Service {
    @Bean
    MySQLMaxValueIncrementer incrementer(DataSource database) {
      MySQLMaxValueIncrementer incrementer =
          new MySQLMaxValueIncrementer(database, "order_sequence", "last_id");
      incrementer.setCacheSize(3);
      return incrementer;
    }
  }

  @Test
  void idAllocationSurvivesTheRollback() throws Exception {
    try (ConfigurableApplicationContext application =
        Applications.startApplication(
            Service.class,
            "spring.datasource.url="
                + DatabaseServers.createDatabase(DatabaseProduct.MARIADB, "incrementer"),
            "quorate.resource-name=incrementer")) {
      JdbcTemplate jdbc = application.getBean(JdbcTemplate.class);
      jdbc.execute("CREATE TABLE order_sequence (last_id bigint NOT NULL)");
      jdbc.execute("INSERT INTO order_sequence VALUES (0)");
      MySQLMaxValueIncrementer incrementer = application.getBean(MySQLMaxValueIncrementer.class);

      application.getBean(Transactions.class).runAndRollBack(incrementer::nextIntValue);

      assertThat(IntStream.generate(incrementer::nextIntValue).limit(4))
          .containsExactly(2, 3, 4, 5);
    }
  }
}
