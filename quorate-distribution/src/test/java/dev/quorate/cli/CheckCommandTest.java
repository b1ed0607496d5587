package dev.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckCommandTest {
  @Test
  void reportsWhatRulesOutPreparedMode(@TempDir Path directory) {
    StringWriter output = new StringWriter();
    String url = "jdbc:sqlite:" + directory.resolve("shop.db");

    assertThat(
            QuorateCommand.createCommandLine()
                .setOut(new PrintWriter(output))
                .execute("check", url, "--prepared"))
        .isEqualTo(1);
    assertThat(
            QuorateCommand.createCommandLine()
                .setOut(new PrintWriter(output))
                .execute("schema", "mysql", "--prepared"))
        .isZero();
    assertThat(output.toString())
        .contains("no two-phase commit", "quorate_prepared")
        .doesNotContain("quorate_undo");
  }

  @Test
  void failsForAMigrationThatDelaysGlobalWritesAndDoesNotRunIt(@TempDir Path directory)
      throws IOException, SQLException {
    String url = "jdbc:sqlite:" + directory.resolve("shop.db") + "?journal_mode=WAL";
    Path script =
        Files.writeString(
            directory.resolve("V2.sql"),
            "CREATE TABLE tag (id INTEGER PRIMARY KEY); DROP TABLE stock;");
    StringWriter output = new StringWriter();
    try (Connection connection = DriverManager.getConnection(url);
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE stock (id INTEGER PRIMARY KEY)");

      assertThat(
              QuorateCommand.createCommandLine()
                  .setOut(new PrintWriter(output))
                  .execute("check", url, "--migration", script.toString()))
          .isEqualTo(1);

      assertThat(output.toString())
          .containsSubsequence("CREATE TABLE tag", "yes", "DROP TABLE stock", "NO");
      assertThat(statement.executeUpdate("INSERT INTO stock VALUES (1)")).isEqualTo(1);
    }
  }

  @Test
  void failsUntilEveryProblemIsDeclared(@TempDir Path directory) throws SQLException {
    String url = "jdbc:sqlite:" + directory.resolve("shop.db") + "?journal_mode=WAL";
    try (Connection connection = DriverManager.getConnection(url);
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE stock (id INTEGER PRIMARY KEY)");
      statement.execute("CREATE TABLE tag (name TEXT PRIMARY KEY ON CONFLICT REPLACE)");
      statement.execute("CREATE TRIGGER clear AFTER DELETE ON stock BEGIN DELETE FROM tag; END");
    }
    StringWriter output = new StringWriter();

    assertThat(
            QuorateCommand.createCommandLine()
                .setOut(new PrintWriter(output))
                .execute("check", url))
        .isEqualTo(1);
    assertThat(output.toString())
        .containsSubsequence("stock", "triggers [clear]", "tag", "ON CONFLICT");
    assertThat(
            QuorateCommand.createCommandLine()
                .setOut(new PrintWriter(output))
                .execute(
                    "check",
                    url,
                    "--safe-triggers=stock",
                    "--excluded-tables=tag",
                    "--safe-checks=stock_check",
                    "--modification-times=stock.updated_at"))
        .isZero();
  }
}
