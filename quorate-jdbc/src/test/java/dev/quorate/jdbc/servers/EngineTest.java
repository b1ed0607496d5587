package dev.quorate.jdbc.servers;

import dev.quorate.jdbc.DataSourceOptions;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;

/**
 * The base of tests that run once per engine, each on a new database. A subclass lists its engines
 * with {@code @MethodSource}.
 */
@ParameterizedClass
public abstract class EngineTest {
  @Parameter public Engine engine;

  public WrappedDatabase wrapped;
  public ScratchDatabase database;

  @BeforeEach
  public void createDatabase() throws Exception {
    wrapped = new WrappedDatabase(new ScratchDatabase(engine), pool -> {}, createOptions());
    database = wrapped.getDatabase();
  }

  public DataSourceOptions.Builder createOptions() {
    return DataSourceOptions.builder();
  }

  @AfterEach
  public void dropDatabase() throws Exception {
    wrapped.close();
  }

  /** Creates {@code stock} with the rows (1, 10, 1), (2, 20, 2) and (3, 30, 2). */
  public void createStock() throws SQLException {
    database.execute(
        "CREATE TABLE stock (id INTEGER PRIMARY KEY, quantity INT, depot INT)",
        "INSERT INTO stock VALUES (1, 10, 1), (2, 20, 2), (3, 30, 2)");
  }

  /** Returns the definition of a primary key {@code id} that the database generates. */
  public String getGeneratedKeyDefinition() {
    return chooseSql(
        "id INTEGER PRIMARY KEY",
        "id BIGINT GENERATED ALWAYS AS IDENTITY PRIMARY KEY",
        "id BIGINT AUTO_INCREMENT PRIMARY KEY");
  }

  public String chooseSql(String sqlite, String postgresql, String mysqlFamily) {
    return engine == Engine.SQLITE ? sqlite : chooseSql(postgresql, mysqlFamily);
  }

  public String chooseSql(String standard, String mysqlFamily) {
    return engine.isMysqlFamily() ? mysqlFamily : standard;
  }

  /** Converts standard double quotes to the engine's identifier quotes. */
  public String convertQuotes(String sql) {
    return chooseSql(sql, sql.replace('"', '`'));
  }
}
