package dev.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SchemaCommandTest {
  private final StringWriter output = new StringWriter();

  @ParameterizedTest
  @ValueSource(strings = {"postgresql", "mariadb", "mysql"})
  void printsBothTables(String dialectName) {
    assertThat(runSchema(dialectName)).isZero();
    assertThat(output.toString())
        .contains("CREATE TABLE IF NOT EXISTS quorate_undo (")
        .contains("CREATE TABLE IF NOT EXISTS quorate_resource (");
  }

  @Test
  void changesDelimiterAroundMysqlProcedure() {
    runSchema("mysql");
    assertThat(output.toString()).containsSubsequence("DELIMITER //", "END//", "DELIMITER ;");
  }

  @Test
  void unknownDialectIsUsageErrorThatListsDialects() {
    assertThat(runSchema("oracle")).isEqualTo(2);
    assertThat(output.toString()).contains("oracle", "postgresql", "mariadb");
  }

  private int runSchema(String dialectName) {
    PrintWriter writer = new PrintWriter(output, true);
    return QuorateCommand.createCommandLine()
        .setOut(writer)
        .setErr(writer)
        .execute("schema", dialectName);
  }
}
