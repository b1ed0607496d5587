package dev.quorate.jdbc.internal.dialect;

import dev.quorate.jdbc.internal.core.CoreSession;
import dev.quorate.jdbc.internal.product.CoreDialect;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.product.TableName;
import java.math.BigInteger;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The catalog access, SQL fragments and session settings of one database. Thread-safe.
 *
 * <p>A method that takes a connection may be called inside an application's transaction, unless it
 * says otherwise. It must not end that transaction, and should not run a statement that can fail.
 */
public interface Dialect extends CoreDialect {
  SqlSyntax getSyntax();

  /**
   * Returns a form in which two names of a column or an alias are equal exactly if the database
   * considers them equal. A catalog spelling is passed as a quoted identifier.
   */
  String foldIdentifier(Identifier identifier);

  /** Reads the session state that resolves unqualified table names, such as the search path. */
  String readNamespace(Connection connection) throws SQLException;

  /** Like {@link #readNamespace}, and verifies the settings that the dialect assumes. */
  default String inspectBorrowedConnection(Connection connection) throws SQLException {
    return readNamespace(connection);
  }

  /** Returns a text that changes with any definition or privilege; null if that costs too much. */
  default @Nullable String readCatalogFingerprint(Connection connection) throws SQLException {
    return null;
  }

  /** Returns null if the database has only one namespace. */
  default @Nullable NamespaceChecks getNamespaceChecks() {
    return null;
  }

  /** Returns whether a rollback reverts a SET. */
  default boolean hasTransactionalSettings() {
    return false;
  }

  /** Makes the session forget the keys and sequence values that it has generated. */
  void eraseGeneratedKeys(Connection connection) throws SQLException;

  /** Returns a query that gives 0 for an erased key; null if a read of one fails by itself. */
  default @Nullable String getGeneratedKeyQuery() {
    return null;
  }

  /** Makes {@code key} the result of {@link #getGeneratedKeyQuery}, which must exist. */
  default void assignGeneratedKey(Connection connection, BigInteger key) throws SQLException {
    throw new UnsupportedOperationException("The last generated key cannot be assigned");
  }

  /** Restores a result of {@link #readNamespace}, in autocommit mode. */
  void restoreNamespace(Connection connection, String namespace) throws SQLException;

  /** Reads the current definition of {@code table}; empty if it does not exist. */
  Optional<TableMetadata> loadTable(Connection connection, TableName table) throws SQLException;

  /** Returns null if the database has no stored functions. */
  default @Nullable StoredCode getStoredCode() {
    return null;
  }

  /** Returns null if a schema version or validity conditions reveal DDL instead. */
  default @Nullable DefinitionProbes getDefinitionProbes() {
    return null;
  }

  /**
   * Returns whether the catalog queries of an open transaction may read its snapshot.
   *
   * @param isolationLevel the level that JDBC has set; null if SQL may have changed it
   */
  default boolean hidesNewDefinitions(Connection connection, @Nullable Integer isolationLevel)
      throws SQLException {
    return false;
  }

  ConstraintControl getConstraintControl();

  /**
   * Returns whether {@link #readSchemaVersion} is cheap enough for every write transaction.
   * Otherwise the wrapper verifies the tables of each transaction.
   */
  default boolean hasSchemaVersion() {
    return false;
  }

  /**
   * Returns a value that changes with any DDL. It needs {@link #hasSchemaVersion}.
   *
   * @param previous an earlier result for committed definitions, which can save queries
   */
  default SchemaVersion readSchemaVersion(CoreSession session, SchemaVersion previous)
      throws SQLException {
    throw new UnsupportedOperationException("The database has no schema version");
  }

  /**
   * Returns the suffix, with a leading space, that makes a query lock its rows exclusively.
   *
   * @param tableReference in a join, the alias or unqualified name of the table to lock
   */
  String getLockingClause(@Nullable String tableReference);

  /** Like {@link #getLockingClause}, and also keeps others from adding references to the rows. */
  default String getParentLockingClause() {
    return getLockingClause(null);
  }

  /** Returns whether {@code kind} accepts RETURNING and returns one row per counted row. */
  boolean supportsReturning(WriteKind kind);

  /** Returns whether an update count certainly includes the rows that match and do not change. */
  default boolean countsUnchangedRows(Connection connection) throws SQLException {
    return true;
  }

  /** Returns whether a write locks the rows that its subqueries read, although a query does not. */
  default boolean locksSubqueriesOfWrites() {
    return false;
  }

  /**
   * Returns a condition that lets an index find the rows for which the indexed {@code expression}
   * of one column is the same as for a value; null if a comparison of the expressions does.
   */
  default @Nullable SqlTemplate findIndexFilter(String expression) {
    return null;
  }

  /**
   * Returns the SQL of each column's default by name; needed only without RETURNING for upserts.
   */
  default Map<String, String> readDefaults(Connection connection, TableName table)
      throws SQLException {
    return Map.of();
  }

  /**
   * Returns whether the driver answers {@code RETURN_GENERATED_KEYS} with every column, and not
   * only with the auto-increment column.
   */
  default boolean returnsAllColumnsAsGeneratedKeys() {
    return false;
  }

  /** Returns the label under which the driver returns an auto-increment value. */
  default String getGeneratedKeyLabel(Column column) {
    return column.name();
  }

  /** Returns the text before VALUES, with a leading space, that permits explicit identities. */
  default String getIdentityOverrideClause() {
    return "";
  }

  /**
   * Returns an index-friendly predicate that matches any of {@code tupleCount} tuples.
   *
   * @param columns the SQL text of each column
   * @param placeholders the SQL text of each column's parameter
   */
  default String formatTuplePredicate(
      List<String> columns, List<String> placeholders, int tupleCount) {
    String tuple = String.join(", ", placeholders);
    String element = columns.size() == 1 ? tuple : "(" + tuple + ")";
    return "("
        + String.join(", ", columns)
        + ") IN ("
        + String.join(", ", Collections.nCopies(tupleCount, element))
        + ")";
  }

  int getMaxParameterCount();

  Assertion getAssertion();

  /** Returns a statement that deletes any one of the rows that {@code predicateSql} matches. */
  String formatSingleRowDelete(String tableSql, String predicateSql);

  /** Returns whether SQL can ask about the previous statement, as {@code ROW_COUNT()} does. */
  default boolean hasDiagnosticsArea() {
    return false;
  }

  /** Returns whether an update of one table sets {@code FOUND_ROWS()} to its matched rows. */
  default boolean setsFoundRowsInUpdate() {
    return false;
  }

  /** Returns whether ORDER BY fails unless the selected values fit into a fixed sort buffer. */
  default boolean limitsSortedRowSize() {
    return false;
  }

  /**
   * Returns whether {@code connection}, which is idle and in autocommit mode, accepts writes that
   * its read-only flag would prevent in a transaction.
   */
  default boolean ignoresReadOnlyFlag(Connection connection) throws SQLException {
    return false;
  }

  /**
   * Returns whether the driver may query the catalog for the metadata of a result. Such a driver
   * enters autocommit mode without a round trip.
   */
  default boolean queriesCatalogForMetadata() {
    return false;
  }

  /** Returns whether a procedure can commit a transaction that its caller has begun. */
  default boolean canProcedureCommitCaller() {
    return false;
  }

  /** Returns whether the driver, as configured, runs several statements in one call. */
  default boolean acceptsScripts(Connection connection) throws SQLException {
    return false;
  }

  /**
   * Returns whether the driver sends an insert batch as one statement, unless keys are requested.
   */
  default boolean sendsInsertBatchInBulk(Connection connection) throws SQLException {
    return false;
  }

  /** Returns whether the statements of one call share a transaction in autocommit mode. */
  default boolean runsScriptAtomically() {
    return false;
  }

  /**
   * Lets the database parse {@code sql} without running it, and returns its error if that is about
   * the syntax or a missing table or column.
   */
  @Nullable SQLException findParseError(Connection connection, String sql) throws SQLException;

  /** Returns whether an upsert may update a row that it has inserted, and fails atomically. */
  default boolean canUpsertRowTwice() {
    return true;
  }

  /** Returns the size of the largest undo payload that one statement can insert. */
  long getMaxUndoPayloadBytes();

  /** Returns whether DDL that copies a child table can wait for the rows of its parent. */
  default boolean locksParentRowsInDdl() {
    return false;
  }

  /** Makes new undo records follow restored ones, if a restore can omit their sequence's value. */
  default void advanceUndoSequence(Connection connection) throws SQLException {}

  /** Returns whether {@link #advanceUndoSequence} could not write the sequence. */
  default boolean isSequenceAdvancePending() {
    return false;
  }

  /** Must precede an undo insert while {@link #isSequenceAdvancePending}. */
  default void completeSequenceAdvance(Connection connection) throws SQLException {}

  CommitSql getCommitSql();

  /** Returns whether the statement that inserts an undo record can include the write. */
  default boolean canWriteWithUndo() {
    return false;
  }

  /** Returns a session variable for the wrapper, or null if the driver keeps its session. */
  default @Nullable String getTransactionMarkerVariable() {
    return null;
  }

  /** Returns whether the undo insert can also commit, and that saves a round trip. */
  default boolean canCommitWithUndo() {
    return false;
  }

  /**
   * Returns the insert of a barrier, with the parameters transaction id and branch id. It waits for
   * an uncommitted row with that key, and does nothing if a committed one exists.
   */
  String getInsertBarrierSql();

  /** Returns whether a branch can lock another's undo record in the round trip of its commit. */
  default boolean canLockRecordWithCommit() {
    return false;
  }

  /** Returns whether the database itself chose the transaction as the victim of a deadlock. */
  default boolean isDeadlock(SQLException failure) {
    return false;
  }

  /** Returns the error with which the database reports a locked row to a query with NOWAIT. */
  default SQLException createNowaitFailure(String message) {
    return new SQLException(message, "55P03");
  }

  /** Returns the error with which the database reports a query timeout. */
  default SQLTimeoutException createQueryTimeout(String message, @Nullable Throwable cause) {
    return new SQLTimeoutException(message, "57014", cause);
  }

  /** Directly follows a rollback. Returns whether that has left writes in effect. */
  default boolean wasRollbackIncomplete(Connection connection) throws SQLException {
    return false;
  }

  /** Returns whether writes and locking reads use the latest rows under REPEATABLE READ. */
  default boolean locksBeyondSnapshot() {
    return false;
  }

  /** Returns whether READ UNCOMMITTED shows the writes of open local transactions. */
  default boolean canReadUncommitted() {
    return false;
  }

  /**
   * Returns the start of a statement that makes the server end the open transaction, and no later
   * one, once it has been idle for the milliseconds that follow. The driver must be able to send it
   * ahead of another statement. Null if the database has none.
   */
  default @Nullable String getLocalIdleTimeoutSql() {
    return null;
  }

  /**
   * Returns the statements that begin a transaction of phase two under READ COMMITTED and a lock
   * timeout; none if {@link #configurePhaseTwoSession} sets those.
   */
  default List<String> listPhaseTwoBeginStatements(Duration lockTimeout) {
    return List.of();
  }

  /**
   * Applies those settings of phase two that cannot be local to a transaction. Called in autocommit
   * mode.
   *
   * @return the action that restores the settings before the connection returns to its pool
   */
  default SessionReset configurePhaseTwoSession(Connection connection, Duration lockTimeout)
      throws SQLException {
    return () -> {};
  }

  /** Gives a branch's session those settings of phase two that determine the stored values. */
  default SessionReset configureUndoTrial(Connection connection) throws SQLException {
    return () -> {};
  }

  /** Returns the time zone of the application's pool if phase two has another one, or else null. */
  default @Nullable String getWriteTimeZone() {
    return null;
  }

  /** Returns whether {@code SET timestamp} sets the time that a trigger reads. */
  default boolean canSetSessionTime() {
    return false;
  }

  /**
   * Returns a query with a statement to end each session of the same account that blocks {@code
   * connection} and has awaited its client for {@code timeout}; null without sessions.
   */
  default @Nullable String formatStalledBlockerQuery(Connection connection, Duration timeout)
      throws SQLException {
    return null;
  }

  /** Returns how to take the write lock of a database that has only one. */
  default Optional<SingleWriter> getSingleWriter() {
    return Optional.empty();
  }

  /** Adjusts or refuses the settings of a physical connection under which a capture would fail. */
  default void prepareNewConnection(Connection connection) throws SQLException {}

  /** Returns whether the driver lacks a statement cache, so that the wrapper keeps one. */
  default boolean needsStatementCache() {
    return false;
  }

  /** Restores session settings, in autocommit mode. */
  @FunctionalInterface
  interface SessionReset {
    void resetSession() throws SQLException;
  }
}
