package dev.quorate.jdbc.internal.dialect;

import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.product.TableName;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Looks up a database's stored functions and views as they are now. Thread-safe. */
public interface StoredCode {
  /**
   * A stored function or procedure. Its name is {@linkplain Dialect#foldIdentifier folded}.
   *
   * @param isVolatile whether it may write, or read a later snapshot than its caller
   * @param version changes with its definition; null if the database {@link #locksAllNames}
   */
  record Function(
      String schema,
      String name,
      boolean mayWrite,
      boolean isVolatile,
      @Nullable String version,
      SqlBody body) {
    public Function(
        String schema, String name, boolean mayWrite, @Nullable String version, SqlBody body) {
      this(schema, name, mayWrite, /* isVolatile= */ mayWrite, version, body);
    }
  }

  /** A function that SQL in which {@code pattern} occurs can call without naming it as one. */
  record ImplicitUse(Pattern pattern, Function function) {}

  /** The name of a table, a view or a function, as written. */
  record Name(@Nullable Identifier schema, Identifier name) {}

  /**
   * A table or a view.
   *
   * @param viewQuery a query with the names that the view uses; null for a table or a system view;
   *     empty if the account may not read it
   */
  record Relation(@Nullable String viewQuery) {}

  /**
   * Returns whether no stored function can be meant by the folded {@code name}, written without
   * quotes or a schema and directly before its parenthesis.
   */
  boolean isBuiltInFunction(String name, boolean hasArguments);

  /** Returns the privilege that reveals the bodies of functions, if an account needs one. */
  default @Nullable String getBodyPrivilege() {
    return null;
  }

  /**
   * Returns the functions and procedures, in any schema, that have one of the folded {@code names}.
   */
  List<Function> findFunctions(Connection connection, List<String> names) throws SQLException;

  /** Returns at least the relation that a session in {@code namespace} means by the name. */
  List<Relation> findRelations(
      Connection connection, String namespace, @Nullable Identifier schema, Identifier name)
      throws SQLException;

  /** Returns the uses of functions by operators, casts, domains and the like. */
  default List<ImplicitUse> findImplicitUses(Connection connection) throws SQLException {
    return List.of();
  }

  /**
   * Returns the query that gives the rows of a view or a partition, with every column named; null
   * for another relation, and empty if the account may not see it.
   */
  @Nullable String findViewQuery(Connection connection, TableName view) throws SQLException;

  /**
   * Returns the implicit calls without a round trip. They are at least as recent as the last lookup
   * of a function or a relation.
   */
  default List<ImplicitCall> getImplicitCalls() {
    return List.of();
  }

  /**
   * Returns an SQL condition that is false after any DDL that can make a statement call another
   * function, and refreshes the implicit calls. Called unless the database {@link #locksAllNames}.
   */
  default String readCodeVersion(Connection connection) throws SQLException {
    throw new UnsupportedOperationException("The dialect has no version of its stored code");
  }

  /** Returns a text that changes with any row-security policy. */
  default String readPolicyVersion(Connection connection) throws SQLException {
    return "";
  }

  /** Returns the last result of {@link #readCodeVersion}, without a round trip. */
  default String getCodeVersion() {
    throw new UnsupportedOperationException("The dialect has no version of its stored code");
  }

  /**
   * Returns a condition that is false if {@code codeVersion} is, or if a snapshot can hide that.
   */
  default String formatCurrentVersion(String codeVersion) {
    throw new UnsupportedOperationException("The dialect has no version of its stored code");
  }

  /**
   * Locks {@code relations} against DDL. Returns the last result of {@link #readCodeVersion} if the
   * same round trip shows that it is current, and otherwise null.
   */
  default @Nullable String lockAndConfirmCodeVersion(SqlExecutor executor, List<Name> relations)
      throws SQLException {
    return null;
  }

  /** Returns whether {@link #findGuard} can succeed for {@code sql}, which has {@code names}. */
  default boolean canGuard(String sql, StatementNames names) {
    return false;
  }

  /**
   * Returns null unless a statement with {@code names} runs no stored code on {@code connection}.
   *
   * @param includesDomains whether the constraints of domains count, which return no value
   */
  default @Nullable CodeGuard findGuard(
      Connection connection, StatementNames names, boolean includesDomains) throws SQLException {
    return null;
  }

  /** Returns a new marker for the statements that {@link #canGuard} accepts, if one is possible. */
  default @Nullable PlanMarker createPlanMarker(Connection connection) throws SQLException {
    return null;
  }

  /** Returns whether the query {@code sql}, which names no relation, can have an implicit call. */
  default boolean mayCallImplicitly(String sql) {
    return false;
  }

  /**
   * Returns true only if no name denotes a view and all are locked against DDL for the rest of the
   * transaction. It takes one round trip, calls no function and ignores the snapshot.
   */
  default boolean lockTables(SqlExecutor executor, List<Name> names) throws SQLException {
    return false;
  }

  /**
   * Locks against DDL what the statement {@code sql} means by the names, and what those views use,
   * as far as the database can. It calls no function.
   *
   * @return true only if every relation is locked
   */
  default boolean lockNames(
      SqlExecutor executor,
      String namespace,
      String sql,
      List<Name> relations,
      List<Name> functions)
      throws SQLException {
    return false;
  }

  /**
   * Returns whether the locks fix the meaning of every name. Otherwise DDL can still replace a
   * function, or create a function or a view that takes precedence.
   */
  boolean locksAllNames();

  /** Called unless the database {@link #locksAllNames}. */
  default WriteCountQueries readWriteCountQueries(Connection connection) throws SQLException {
    throw new UnsupportedOperationException("The dialect has no write counters");
  }

  /**
   * Returns whether a view can use objects that the account cannot see. Its query then quotes the
   * name of every stored function and qualifies that of every relation.
   */
  boolean hidesObjects();
}
