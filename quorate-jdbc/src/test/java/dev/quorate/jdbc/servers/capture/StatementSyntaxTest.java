package dev.quorate.jdbc.servers.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.quorate.jdbc.servers.TestResources;
import dev.quorate.jdbc.servers.undo.ReferenceTest;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Each line of {@code statement-syntax.txt} behaves as without Quorate, or is refused by name. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class StatementSyntaxTest extends ReferenceTest {
  @Test
  void statementsMatchReferenceOrAreRefused() throws Exception {
    List<String> lines = TestResources.readStatements("statement-syntax.txt", engine);
    assertThat(lines).hasSizeGreaterThan(30);
    assertAll(lines.stream().map(line -> () -> checkLine(line.replace("<LF>", "\n"))));
  }

  private void checkLine(String line) throws Exception {
    String[] parts = line.split(" REFUSED: ", -1);
    if (parts.length == 2) {
      wrapped.assertRefused("item", parts[0], parts[1]);
      return;
    }
    assertMatchesReference(
        line,
        (connection, results) -> {
          try (Statement statement = connection.createStatement()) {
            for (String sql : line.split(" <NEXT> ", -1)) {
              results.add(
                  statement.execute(sql)
                      ? readRows(statement.getResultSet())
                      : statement.getUpdateCount());
            }
          }
        });
  }
}
