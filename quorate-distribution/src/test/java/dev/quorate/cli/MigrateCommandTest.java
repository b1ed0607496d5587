package dev.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.jdbc.QuorateSchema;
import dev.quorate.jdbc.internal.product.Queries;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MigrateCommandTest extends EndToEndFixture {
  private String url;

  @BeforeEach
  void createDatabase() throws SQLException {
    url = "jdbc:sqlite:" + directory.resolve("shop.db") + "?journal_mode=WAL";
    try (Connection connection = DriverManager.getConnection(url)) {
      for (String sql : QuorateSchema.getStatements("sqlite")) {
        Queries.executeSql(connection, sql);
      }
    }
  }

  @Test
  void failedOrMissingProgramReleasesTheDatabase() throws SQLException {
    InProcessCommands.runCommand(7, "migrate", url, "--", "sh", "-c", "exit 7");
    assertThat(isFenced()).isFalse();

    assertThat(InProcessCommands.runCommand(1, "migrate", url, "--", "missing-program"))
        .contains("missing-program");
    assertThat(isFenced()).isFalse();
  }

  @Test
  void databaseOfNoServiceIsRefused() {
    assertThat(
            InProcessCommands.runCommand(1, "migrate", url.replace("shop", "other"), "--", "true"))
        .contains("finds no table main.quorate_undo");
  }

  @Test
  void guardNeedsPostgresql() {
    assertThat(InProcessCommands.runCommand(2, "guard", "ddl", url)).contains("need PostgreSQL");
  }

  /** A database server continues the statement of a client that has ended. */
  @Test
  void terminationEndsTheProgramAndLeavesTheDatabaseFenced() throws Exception {
    RunningCommand command = startMigration();
    List<ProcessHandle> children = command.listChildren();
    assertThat(isFenced()).isTrue();

    command.terminateProcess();

    assertThat(children).isNotEmpty().noneMatch(ProcessHandle::isAlive);
    assertThat(isFenced()).isTrue();
    assertThat(command.readErrors()).contains("quorate migrate JDBC_URL -- true");
  }

  @Test
  void programThatASignalEndsLeavesTheDatabaseFenced() throws SQLException {
    assertThat(InProcessCommands.runCommand(137, "migrate", url, "--", "sh", "-c", "kill -9 $$"))
        .contains("may still run");
    assertThat(isFenced()).isTrue();
  }

  @Test
  void killLeavesTheDatabaseFencedUntilALaterRun() throws Exception {
    RunningCommand command = startMigration();
    List<ProcessHandle> children = command.listChildren();

    command.killProcess();
    children.forEach(ProcessHandle::destroy);

    assertThat(isFenced()).isTrue();
    InProcessCommands.runCommand(0, "migrate", url, "--", "true");
    assertThat(isFenced()).isFalse();
  }

  private RunningCommand startMigration() throws IOException {
    return launcher
        .startCommand("migrate", url, "--", "sh", "-c", "echo started && exec sleep 600")
        .awaitOutput("started");
  }

  private boolean isFenced() throws SQLException {
    try (Connection connection = DriverManager.getConnection(url)) {
      return Queries.queryStrings(connection, "SELECT name FROM sqlite_schema")
          .contains("quorate_migrate_has_not_finished");
    }
  }
}
