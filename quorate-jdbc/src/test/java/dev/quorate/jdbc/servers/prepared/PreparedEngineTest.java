package dev.quorate.jdbc.servers.prepared;

import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;

import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.protocol.Digests;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** The base of tests in prepared mode. The table {@code stock} has the rows (1, 10) and (2, 20). */
@ParameterizedClass
@MethodSource("listEngines")
abstract class PreparedEngineTest {
  static final String DEBIT_SQL = "UPDATE stock SET quantity = quantity - 1 WHERE id = 1";
  static final String OTHER_DEBIT_SQL = "UPDATE stock SET quantity = quantity - 1 WHERE id = 2";

  @Parameter Engine engine;

  ScratchDatabase database;
  PreparedInstance instance;

  static Stream<Engine> listEngines() {
    return Engine.listProducts().filter(each -> each == Engine.POSTGRESQL || each.isMysql());
  }

  @BeforeEach
  void createDatabase() throws Exception {
    database = new ScratchDatabase(engine);
    database.execute(
        "CREATE TABLE stock (id INTEGER PRIMARY KEY, quantity INT)",
        "INSERT INTO stock VALUES (1, 10), (2, 20)");
    instance = startInstance();
  }

  @AfterEach
  void dropDatabase() throws Exception {
    try {
      waitUntilSettled();
    } finally {
      instance.close();
    }
    database.close();
  }

  PreparedInstance startInstance() throws SQLException {
    return new PreparedInstance(database.getUrl(), database.getName());
  }

  List<String> readQuantities() throws SQLException {
    return database.queryRows("SELECT quantity FROM stock ORDER BY id");
  }

  /** Returns the identifiers of this resource's prepared transactions. */
  List<String> listPrepared() throws SQLException {
    String prefix =
        "quorate:%016x:"
            .formatted(
                Digests.computeHash(instance.client.getClusterId() + "/" + database.getName()));
    return Queries.queryRows(
            database.getConnection(),
            chooseSql("SELECT gid AS data FROM pg_prepared_xacts", "XA RECOVER"),
            row -> row.getString("data"))
        .stream()
        .filter(id -> id.startsWith(prefix))
        .toList();
  }

  void waitUntilSettled() {
    TestCluster.waitUntilIdle(database.getName());
    createWait().until(this::listPrepared, List::isEmpty);
  }

  void waitUntilRowsAreDeleted() {
    createWait().until(() -> database.queryRows("SELECT * FROM quorate_prepared"), List::isEmpty);
  }

  String chooseSql(String postgresql, String mysql) {
    return engine.isMysql() ? mysql : postgresql;
  }
}
