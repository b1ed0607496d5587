package dev.quorate.spring;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Import;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.RestClient;

/** The connections of one request share their reads. */
class RequestReadTest {
  @EnableAutoConfiguration
  @Import({Transactions.class, WebSecurity.class})
  @RestController
  static class Service {
    @Autowired private Transactions transactions;
    @Autowired private DataSource database;

    @PostMapping("/copy")
    String copyUndoneEntry() {
      JdbcTemplate jdbc = new JdbcTemplate(database);
      CompletableFuture<Void> insert = new CompletableFuture<>();
      CompletableFuture<String> read = new CompletableFuture<>();
      Runnable writer =
          () ->
              transactions.runAndRollBack(
                  () -> {
                    Applications.insertEntry(database, "undone");
                    insert.complete(null);
                    read.join();
                  });
      new Thread(writer).start();
      insert.join();
      read.complete(
          jdbc.queryForObject(
              "SELECT name FROM entry WHERE name = 'undone' /* quorate:provisional */",
              String.class));
      try {
        Applications.insertEntry(database, "copy of " + read.join());
        return "saved";
      } catch (RuntimeException failure) {
        return ((SQLException) failure.getCause()).getSQLState();
      }
    }

    @PostMapping("/read")
    String readProduct() {
      return new JdbcTemplate(database)
          .queryForObject(
              "SELECT name FROM product WHERE id = 1 /* quorate:provisional */", String.class);
    }

    @PostMapping("/write")
    String renameProduct() {
      new JdbcTemplate(database).update("UPDATE product SET name = 'mug' WHERE id = 1");
      return "saved";
    }
  }

  @Test
  void writeDoesNotValidateTheReadOfAnEarlierRequest(@TempDir Path directory) {
    try (ConfigurableApplicationContext application =
        Applications.startWithEntryTable(
            Service.class,
            directory,
            "earlier-request",
            "spring.main.web-application-type=servlet",
            "server.tomcat.threads.max=1",
            "server.tomcat.threads.min-spare=1")) {
      DataSource database = application.getBean(DataSource.class);
      JdbcTemplate jdbc = new JdbcTemplate(database);
      RestClient client = RestClient.create(Applications.getBaseUrl(application));
      jdbc.execute("CREATE TABLE product (id INTEGER PRIMARY KEY, name TEXT)");
      jdbc.update("INSERT INTO product VALUES (1, 'cup')");

      application
          .getBean(Transactions.class)
          .runAndRollBack(
              () -> {
                jdbc.update("UPDATE product SET name = 'undone' WHERE id = 1");
                assertThat(client.post().uri("/read").retrieve().body(String.class))
                    .isEqualTo("undone");
              });
      Applications.waitForPhaseTwo(database);

      assertThat(client.post().uri("/write").retrieve().body(String.class)).isEqualTo("saved");
    }
  }

  @Test
  void handlerCannotCopyUndoneValueOnAnotherConnection(@TempDir Path directory) {
    try (ConfigurableApplicationContext application =
        Applications.startWithEntryTable(
            Service.class,
            directory,
            "request-reads",
            "spring.main.web-application-type=servlet")) {
      assertThat(
              RestClient.create(Applications.getBaseUrl(application))
                  .post()
                  .uri("/copy")
                  .retrieve()
                  .body(String.class))
          .isEqualTo("40001");
      assertThat(Applications.readSettledEntries(application.getBean(DataSource.class))).isEmpty();
    }
  }
}
