package dev.quorate.jdbc.dialect;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Looks up a database's stored functions and views as they are now. Thread-safe. */
public interface StoredCode {
  /**
   * A stored function. Its name is {@linkplain Dialect#foldIdentifier folded}.
   *
   * @param version changes with its definition; null if a call locks that until the commit
   */
  record Function(String name, boolean mayWrite, @Nullable String version) {}

  /** The name of a table or a view, as written. */
  record Name(@Nullable Identifier schema, Identifier name) {}

  /**
   * A table or a view.
   *
   * @param viewQuery null for a table or a system view; empty if the account may not read it
   */
  record Relation(@Nullable String viewQuery) {}

  /**
   * Returns whether no stored function can be meant by the folded {@code name}, written without
   * quotes or a schema and directly before its parenthesis.
   */
  boolean isBuiltInFunction(String name, boolean hasArguments);

  /** Returns the functions, in any schema, that have one of the folded {@code names}. */
  List<Function> findFunctions(Connection connection, List<String> names) throws SQLException;

  /** Returns at least the relation that a session in {@code namespace} means by the name. */
  List<Relation> findRelations(
      Connection connection, String namespace, @Nullable Identifier schema, Identifier name)
      throws SQLException;

  /**
   * Returns true only if the session of {@code connection} means no view by any of {@code names}.
   * It takes one round trip and ignores the snapshot of the open transaction.
   */
  boolean excludesViews(Connection connection, List<Name> names) throws SQLException;

  /**
   * Returns whether a view can use objects that the account cannot see. Its query then quotes the
   * name of every stored function and qualifies that of every relation.
   */
  boolean hidesObjects();
}
