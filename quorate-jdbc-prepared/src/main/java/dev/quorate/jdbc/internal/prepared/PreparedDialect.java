package dev.quorate.jdbc.internal.prepared;

import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.jdbc.internal.core.PhaseTwoConnection;
import dev.quorate.jdbc.internal.product.CoreDialect;
import dev.quorate.jdbc.internal.product.DatabaseProduct;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.SqlStates;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The two-phase commit of one database product, for one resource. Thread-safe. */
interface PreparedDialect {
  /** Refuses a product that cannot keep a prepared branch. */
  static PreparedDialect createDialect(Connection connection, CoreDialect core, GlobalIds ids)
      throws SQLException {
    return switch (checkProduct(connection)) {
      case POSTGRESQL -> new PostgresqlPreparedDialect(connection, core, ids);
      default -> new MysqlPreparedDialect(core, ids);
    };
  }

  static DatabaseProduct checkProduct(Connection connection) throws SQLException {
    DatabaseProduct product = DatabaseProduct.findProduct(connection.getMetaData());
    return switch (product) {
      case POSTGRESQL, MYSQL -> product;
      case MARIADB ->
          throw SqlStates.createRefusal(
              "prepared mode on MariaDB, where only the preparing connection can commit, and a crash can revive a rolled-back transaction. Use the mode undo");
      case SQLITE ->
          throw SqlStates.createRefusal(
              "prepared mode on SQLite, which has no two-phase commit. Use the mode undo");
    };
  }

  /** Describes each setting, table or missing privilege that rules out prepared branches. */
  List<String> listProblems(Connection connection) throws SQLException;

  /**
   * Fails unless {@code connection} can fence and finish the branches of the application's pool.
   */
  void checkPhaseTwoConnection(Connection connection) throws SQLException;

  /**
   * Begins a branch on a connection in autocommit mode. Returns false if another execution of the
   * transaction has an open or a prepared branch. {@link #rollBackBranch} follows any failure.
   */
  boolean beginBranch(Connection connection, BranchStart start) throws SQLException;

  /**
   * Ends the open branch and returns true if it has certainly neither written nor locked a row, and
   * no routine of {@code routineNames} notifies.
   */
  boolean tryEndReadOnlyBranch(Connection connection, Set<String> routineNames) throws SQLException;

  /**
   * Inserts the witness and prepares. It fails, and prepares nothing, if the transaction that
   * {@link #beginBranch} began is aborted or has ended, or if the branch has a barrier.
   */
  void prepareBranch(Connection connection, long transactionId, long branchId) throws SQLException;

  /** Rolls back an open branch, if any, and turns autocommit mode on. */
  void rollBackBranch(Connection connection, long transactionId) throws SQLException;

  /**
   * Follows a failed statement. Returns whether that has ended the branch's transaction, as a
   * failed {@code COMMIT} does.
   */
  default boolean hasTransactionEnded(Connection connection) {
    return false;
  }

  /** Restores the session's settings, after any end of a branch. */
  default void resetSession(Connection connection) throws SQLException {}

  /** Sets the savepoint {@code name}, which {@code exists} already or not. */
  void moveSavepoint(Connection connection, String name, boolean exists) throws SQLException;

  /** Makes the server refuse the writes of later statements, or accept them again. */
  void setWritesRefused(Connection connection, boolean isRefused) throws SQLException;

  /** Returns whether {@link #setWritesRefused} has no effect on a statement in autocommit mode. */
  boolean refusesWritesOnlyInTransaction();

  /**
   * Returns whether {@link #setWritesRefused} has an effect, which a driver's option can remove.
   */
  default boolean appliesReadOnlyHint(Connection connection) throws SQLException {
    return true;
  }

  /** Makes the server refuse writes until the current transaction ends. */
  default void makeTransactionReadOnly(Connection connection) throws SQLException {
    Queries.executeSql(connection, "SET TRANSACTION READ ONLY");
  }

  /** Like {@link #setWritesRefused}, also for what bypasses the driver's statements. */
  default void setSessionReadOnly(Connection connection, boolean isReadOnly) throws SQLException {
    setWritesRefused(connection, isReadOnly);
  }

  /** Runs a statement of a branch, and makes the server refuse its writes if it can. */
  default @Nullable Object runReadOnly(Connection connection, Target.Execution execution)
      throws SQLException {
    return execution.runStatement();
  }

  /** Rolls back a transaction that SQL may have begun, and restores autocommit mode. */
  void rollBackSqlTransaction(Connection connection) throws SQLException;

  /** Returns whether {@code failure} has ended a local transaction, so that the next one begins. */
  default boolean hasRolledBack(Connection connection, SQLException failure) {
    return false;
  }

  /** Returns what restores the schema that {@link Connection#setSchema} replaces. */
  default SessionSettings.Reset saveSchema(Connection connection) throws SQLException {
    String schema = connection.getSchema();
    return () -> connection.setSchema(schema);
  }

  /**
   * Copies a setting of PostgreSQL, or a user variable of MySQL.
   *
   * @param copyIndex differs between the copies of one branch that are in use together
   */
  SessionValues.SavedValue saveValue(Connection connection, String name, int copyIndex)
      throws SQLException;

  /** Counts the session's writing statements, where {@link #runReadOnly} cannot refuse them. */
  default long countWrites(Connection connection) throws SQLException {
    return 0;
  }

  /** Returns the clause that locks a row as an update does, or "" if the table may refuse it. */
  default String findLockClause(Connection connection, String tableSql) throws SQLException {
    return " FOR UPDATE";
  }

  /** Returns the quoted columns of a table's primary key. A view has none. */
  List<String> listPrimaryKey(Connection connection, String tableSql) throws SQLException;

  /** Omits unique keys with a predicate or an expression. */
  Upsert.TableDefinition loadTableDefinition(Connection connection, String tableSql)
      throws SQLException;

  /** Returns a counter of the session's updates of a table's rows, or -1 if the server has none. */
  default long countUpdatedRows(Connection connection, String tableSql) throws SQLException {
    return -1;
  }

  /**
   * Returns {@link RoutineCall.Definition#UNKNOWN} if the routine is overloaded or invisible, or
   * runs with other privileges or another schema than its caller.
   */
  RoutineCall.Definition loadRoutineDefinition(Connection connection, RoutineCall call)
      throws SQLException;

  StatementEffects scanSql(String sql);

  /** Returns false if each of {@code names} is no function, or one that cannot write a table. */
  boolean hasWritingRoutine(Connection connection, Set<String> names) throws SQLException;

  /** Returns whether {@link #mayHaveWritten} can return false. */
  default boolean detectsWrites() {
    return false;
  }

  /**
   * Returns false if the branch has certainly neither written nor locked a row since the latest
   * {@link #moveSavepoint}, or without {@code hasSavepoint} since its begin.
   */
  default boolean mayHaveWritten(Connection connection, boolean hasSavepoint) {
    return findWrite(connection, hasSavepoint).orElse(true);
  }

  /**
   * Rolls back to the savepoint {@code name}, and returns whether that may have undone a write or a
   * row lock. Unlike {@link #findWrite}, it ignores those in enclosing savepoints.
   */
  default boolean rollBackWrites(Connection connection, String name) throws SQLException {
    return true;
  }

  /** Like {@link #mayHaveWritten}, but empty if the server cannot answer. */
  default Optional<Boolean> findWrite(Connection connection, boolean hasSavepoint) {
    return Optional.empty();
  }

  /**
   * Returns whether a transaction at {@code isolation} cannot overwrite a row that changed since
   * its query.
   */
  boolean protectsReads(int isolation);

  /**
   * Returns whether an update at {@code isolation} skips a locked row that it does not select,
   * whereas a locking query waits for it.
   */
  default boolean skipsLockedRows(int isolation) {
    return false;
  }

  /** Returns whether a parameter of the type VARCHAR cannot be compared with an enum column. */
  default boolean needsUntypedStrings() {
    return false;
  }

  /** Returns whether a failed statement aborts its transaction. */
  boolean abortsOnFailure();

  /** Returns whether a crash frees the locks of rows that a prepared branch has not changed. */
  boolean losesLocksInCrash();

  /** Commits or rolls back. Returns false if the identifier is unknown, which proves nothing. */
  boolean finishPrepared(Connection connection, long transactionId, boolean commits)
      throws SQLException;

  /** Returns the age of each prepared transaction by its id; zero if the server does not say. */
  Map<Long, Duration> listPrepared(Connection connection) throws SQLException;

  /** Returns a deletion that locks no row but those of {@code branches}. */
  String formatDeletion(List<PhaseTwoBatch.EndedBranch> branches);

  /** Sets the timeouts and the isolation of phase two. */
  PhaseTwoConnection.Reset configurePhaseTwo(Connection connection, Duration idleTimeout)
      throws SQLException;

  /** Takes a lock of the session that {@link #lockAllFences} waits for. */
  void lockFence(Connection connection) throws SQLException;

  void lockAllFences(Connection connection) throws SQLException;

  /** Frees every lock of the two methods above. */
  void unlockFences(Connection connection) throws SQLException;
}
