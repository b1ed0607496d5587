package dev.quorate.jdbc.servers.locks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An update by a unique key, whose lock request uses the primary key of an earlier execution. */
final class HintedUpdateTest {
  private WrappedDatabase wrapped;
  private ScratchDatabase database;

  @BeforeEach
  void storeHint() throws Exception {
    wrapped = new WrappedDatabase(Engine.MARIADB);
    database = wrapped.getDatabase();
    database.execute(
        "CREATE TABLE stock (id INT PRIMARY KEY, sku INT UNIQUE, quantity INT)",
        "INSERT INTO stock VALUES (1, 7, 10)");
    commitDebit();
  }

  @AfterEach
  void dropDatabase() throws Exception {
    wrapped.close();
  }

  /** A hash collision gives such a table the hint of another one in the same way. */
  @ParameterizedTest
  @ValueSource(strings = {"VARBINARY(16)", "DOUBLE"})
  void hintIsIgnoredIfThePrimaryKeyHasAnotherType(String keyType) throws Exception {
    database.execute("ALTER TABLE stock MODIFY id " + keyType);

    assertThat(commitDebit()).isOne();
    assertThat(commitDebit()).isOne();

    assertThat(database.queryRows("SELECT quantity FROM stock")).containsExactly("7");
  }

  /** An absent row has no database lock that could delay the undo until after the request. */
  @ParameterizedTest
  @ValueSource(
      strings = {"DELETE FROM stock WHERE id = 1", "UPDATE stock SET sku = 8 WHERE id = 1"})
  void updateRunsAgainIfAnUndoRestoresItsRowBeforeTheGrant(String undecidedSql) throws Exception {
    GlobalTransaction writer = wrapped.beginTransaction();
    wrapped.execute(writer, undecidedSql);
    AtomicBoolean isRolledBack = new AtomicBoolean();
    wrapped
        .getInstance()
        .setCoordinatorInterceptor(
            (method, arguments, invocation) -> {
              if (method.getName().equals("acquire")
                  && arguments[arguments.length - 1] instanceof Runnable update
                  && !isRolledBack.getAndSet(true)) {
                update.run();
                arguments[arguments.length - 1] = (Runnable) () -> {};
                wrapped.rollBack(writer);
              }
              return invocation.call();
            });

    assertThat(commitDebit()).isOne();

    assertThat(isRolledBack).isTrue();
    assertThat(database.queryRows("SELECT * FROM stock")).containsExactly("1,7,8");
  }

  /** Returns the update count. */
  private int commitDebit() throws SQLException {
    AtomicInteger updateCount = new AtomicInteger();
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.runInTransaction(
        transaction,
        connection -> {
          // Without gap locks, the update lets an undo insert the row.
          connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
          try (PreparedStatement debit =
              connection.prepareStatement(
                  "UPDATE stock SET quantity = quantity - 1 WHERE sku = ?")) {
            debit.setInt(1, 7);
            updateCount.set(debit.executeUpdate());
          }
        });
    transaction.commit();
    wrapped.waitUntilSettled();
    return updateCount.get();
  }
}
