package dev.quorate.jdbc.servers.drivers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.TestResources;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each script of {@code driver-equivalence.txt} gives the same results, errors, warnings, keys and
 * rows as on the bare driver, inside and outside a global transaction, and is undone exactly.
 */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
class DriverEquivalenceTest extends EngineTest {
  private static final Pattern CREATED_TABLE = Pattern.compile("CREATE TABLE (\\w+)");

  private static final String STOCK_SETUP =
      "CREATE TABLE t# (id INT PRIMARY KEY, sku VARCHAR(9) NOT NULL UNIQUE, quantity INT) | "
          + "INSERT INTO t# VALUES (1, 'a', 10), (2, 'b', 20), (3, 'c', 30)";
  private static final String GENERATED_KEY_SETUP =
      "CREATE TABLE g# ({id}, sku VARCHAR(9) UNIQUE, amount INT) | "
          + "INSERT INTO g# (sku, amount) VALUES ('a', 1), ('b', 2)";

  private static final String KEYLESS_SETUP =
      "CREATE TABLE k# (owner INT, tag VARCHAR(9), price DECIMAL(6, 2) DEFAULT 1.5,"
          + " FOREIGN KEY (owner) REFERENCES t# (id) ON DELETE CASCADE) | "
          + "INSERT INTO k# (owner, tag) VALUES (1, 'a'), (1, 'a'), (1, 'A'), (2, NULL), (NULL, 'b')";

  @BeforeEach
  @Override
  public void createDatabase() throws Exception {
    wrapped = WrappedDatabase.createWithUrlOptions(engine, getUrlOptions());
    database = wrapped.getDatabase();
  }

  private String getUrlOptions() {
    return chooseSql("", "&allowMultiQueries=true");
  }

  @Test
  void scriptsBehaveAsOnBareDriver() throws Exception {
    List<String> scripts = TestResources.readStatements("driver-equivalence.txt", engine);
    assertThat(scripts).hasSizeGreaterThan(10);
    assertAll(
        IntStream.range(0, scripts.size())
            .mapToObj(index -> () -> checkScript(scripts.get(index), index)));
  }

  private void checkScript(String script, int scriptIndex) throws Exception {
    try (Connection bare = database.createDataSource(getUrlOptions()).getConnection();
        Connection local = wrapped.getInstance().getDataSource().getConnection()) {
      List<Object> expected = new ScriptRun(script, "_b" + scriptIndex).runSteps(bare);
      assertThat(new ScriptRun(script, "_l" + scriptIndex).runSteps(local))
          .as("local: " + script)
          .isEqualTo(expected);
      ScriptRun run = new ScriptRun(script, "_g" + scriptIndex);
      List<List<String>> initialRows = database.dumpTables(run.tables);
      GlobalTransaction transaction = wrapped.beginTransaction();
      try {
        wrapped.runInTransaction(
            transaction,
            connection ->
                assertThat(run.runSteps(connection)).as("global: " + script).isEqualTo(expected));
      } finally {
        wrapped.rollBack(transaction);
      }
      assertThat(database.dumpTables(run.tables)).as("undo: " + script).isEqualTo(initialRows);
    }
  }

  /** One execution of a script, on tables whose names end in a suffix of their own. */
  private final class ScriptRun {
    private final List<String> tables;
    private final List<String> steps;

    ScriptRun(String script, String suffix) throws SQLException {
      String[] parts =
          script
              .replace("{t}", STOCK_SETUP)
              .replace("{g}", GENERATED_KEY_SETUP)
              .replace("{k}", KEYLESS_SETUP)
              .replace("#", suffix)
              .split(" => ", -1);
      tables = CREATED_TABLE.matcher(parts[0]).results().map(match -> match.group(1)).toList();
      steps = List.of(parts[1].split(" \\| ", -1));
      database.execute(parts[0].replace("{id}", getGeneratedKeyDefinition()).split(" \\| ", -1));
    }

    List<Object> runSteps(Connection connection) throws SQLException {
      List<Object> observations = new ArrayList<>();
      for (String step : steps) {
        try (Statement statement = connection.createStatement()) {
          observations.add(runStep(connection, statement, step.replaceFirst("^FAIL ", "")));
          assertThat(step).doesNotStartWith("FAIL ");
        } catch (SQLException failure) {
          if (!step.startsWith("FAIL ")) {
            throw new AssertionError(step + ": " + failure.getMessage(), failure);
          }
          observations.add(failure.getSQLState() + "/" + failure.getErrorCode());
        }
      }
      observations.add(database.dumpTables(tables));
      return observations;
    }

    private List<Object> runStep(Connection connection, Statement statement, String step)
        throws SQLException {
      List<Object> results = new ArrayList<>();
      if (step.equals("BEGIN") || step.equals("END")) {
        connection.setAutoCommit(step.equals("END"));
        return List.copyOf(results);
      } else if (step.startsWith("BATCH ")) {
        for (String sql : step.substring("BATCH ".length()).split(" & ", -1)) {
          statement.addBatch(sql);
        }
        return List.of(Arrays.toString(statement.executeBatch()));
      } else if (step.startsWith("KEYS ")) {
        try (PreparedStatement prepared =
            connection.prepareStatement(
                step.substring("KEYS ".length()), Statement.RETURN_GENERATED_KEYS)) {
          return List.of(prepared.executeUpdate(), readRows(prepared.getGeneratedKeys()));
        }
      } else {
        for (boolean hasRows = statement.execute(step);
            hasRows || statement.getUpdateCount() != -1;
            hasRows = statement.getMoreResults()) {
          results.add(hasRows ? readRows(statement.getResultSet()) : statement.getUpdateCount());
        }
      }
      for (SQLWarning warning = statement.getWarnings();
          warning != null;
          warning = warning.getNextWarning()) {
        // FOUND_ROWS() does not reach MySQL, which would report it as deprecated.
        if (warning.getErrorCode() != 1287) {
          results.add("warning " + warning.getErrorCode());
        }
      }

      return List.copyOf(results);
    }

    private List<String> readRows(ResultSet result) throws SQLException {
      List<String> rows = new ArrayList<>();
      while (result.next()) {
        rows.add(ScratchDatabase.formatRow(result));
      }
      return rows;
    }
  }
}
