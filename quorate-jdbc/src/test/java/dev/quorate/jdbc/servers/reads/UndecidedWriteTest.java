package dev.quorate.jdbc.servers.reads;

import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.ReadMode;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.ServiceInstance;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** The base of tests in which a reader meets the write of an undecided global transaction. */
public abstract class UndecidedWriteTest extends EngineTest {
  /** Where the reader runs. */
  public enum Scope {
    GLOBAL,
    LOCAL
  }

  /** Returns a transaction that has committed {@code statements} locally. */
  public GlobalTransaction beginWriter(String... statements) throws SQLException {
    GlobalTransaction writer = wrapped.beginTransaction();
    wrapped.execute(writer, statements);
    return writer;
  }

  /** Runs {@code action} on a new thread, and then commits its global transaction, if any. */
  public CompletableFuture<Void> startReader(Scope scope, ConnectionAction action) {
    ReadMode readMode = ReadMode.getCurrent();
    return CompletableFuture.runAsync(
        () -> {
          ServiceInstance instance = wrapped.getInstance();
          try (ReadMode.Scope ignored = readMode.openScope();
              GlobalTransaction transaction =
                  scope == Scope.GLOBAL ? instance.getClient().begin(TestCluster.TIMEOUT) : null) {
            try (Connection connection = instance.getDataSource().getConnection()) {
              action.runAction(connection);
            }
            if (transaction != null) {
              transaction.commit();
            }
          } catch (Exception failure) {
            throw new CompletionException(failure);
          }
        },
        task -> new Thread(task).start());
  }

  /** Like {@link #startReader}, and returns once the reader waits at the coordinator. */
  public CompletableFuture<Void> startWaiter(Scope scope, ConnectionAction action) {
    CompletableFuture<Void> reader = startReader(scope, action);
    createWait().until(() -> reader.isDone() || wrapped.readStatus().waiterCount() > 0);
    assertThat(reader).isNotDone();
    return reader;
  }

  /** Asserts that {@code action} waits for {@code writerSql} and succeeds after its undo. */
  public void runAfterUndo(String writerSql, Scope scope, ConnectionAction action)
      throws SQLException {
    GlobalTransaction writer = beginWriter(writerSql);
    CompletableFuture<Void> reader = startWaiter(scope, action);
    writer.rollback();
    try {
      reader.join();
    } finally {
      wrapped.waitUntilSettled();
    }
  }

  public List<String> readQuantities() throws SQLException {
    return database.queryRows("SELECT quantity FROM stock ORDER BY id");
  }

  /** Returns an action that runs {@code action} as one local transaction. */
  public static ConnectionAction inTransaction(ConnectionAction action) {
    return connection -> {
      connection.setAutoCommit(false);
      action.runAction(connection);
      connection.commit();
    };
  }

  public static int executeUpdate(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return statement.executeUpdate(sql);
    }
  }

  /** Returns the outermost {@link SQLException} among the causes of what {@code call} throws. */
  public static SQLException catchSqlFailure(ThrowingCallable call) {
    Throwable thrown = catchThrowable(call);
    for (Throwable cause = thrown; cause != null; cause = cause.getCause()) {
      if (cause instanceof SQLException failure) {
        return failure;
      }
    }
    throw new AssertionError("Expected an SQLException", thrown);
  }

  public static void assertSerializationFailure(ThrowingCallable call) {
    SQLException failure = catchSqlFailure(call);
    assertThat(failure.getSQLState()).as("%s", failure).isEqualTo("40001");
  }
}
