package dev.quorate.jdbc.servers.capture;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.EngineTest;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An autocommit write keeps its own count and errors, also where it travels with its record. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listMysqlFamily")
final class AutoCommitWriteTest extends EngineTest {
  /** A write is deferred only on a connection that has written the table before. */
  private static final String FIRST_WRITE = "UPDATE stock SET depot = 9 WHERE id = 3";

  @BeforeEach
  void createTable() throws SQLException {
    createStock();
    database.execute("ALTER TABLE stock ADD CHECK (quantity < 100)");
  }

  @Test
  void countsAreTheDatabasesOwn() throws SQLException {
    wrapped.assertUndone(
        List.of("stock"),
        connection -> {
          executeSql(connection, FIRST_WRITE);
          try (Statement statement = connection.createStatement()) {
            String debit =
                "UPDATE stock SET quantity = quantity - 7 WHERE id = 1 AND quantity >= 7";
            assertThat(statement.executeUpdate(debit)).isOne();
            assertThat(statement.executeUpdate(debit)).isZero();
            assertThat(statement.executeUpdate("INSERT INTO stock (id) VALUES (4) -- note"))
                .isOne();
          }
          assertThat(database.queryRows("SELECT * FROM stock ORDER BY id"))
              .containsExactly("1,3,1", "2,20,2", "3,30,9", "4,null,null");
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO stock VALUES (1, 0, 0)",
        "UPDATE stock SET quantity = 100 WHERE id = 1"
      })
  void violationIsTheDatabasesOwn(String sql) throws SQLException {
    List<String> initialRows = database.dumpTable("stock");
    SQLException expected = catchThrowableOfType(SQLException.class, () -> database.execute(sql));
    GlobalTransaction transaction = wrapped.beginTransaction();
    assertThatThrownBy(() -> wrapped.execute(transaction, FIRST_WRITE, sql))
        .isInstanceOfSatisfying(
            SQLException.class,
            failure -> assertThat(failure.getErrorCode()).isEqualTo(expected.getErrorCode()));
    wrapped.rollBack(transaction);
    assertThat(database.dumpTable("stock")).isEqualTo(initialRows);
  }
}
