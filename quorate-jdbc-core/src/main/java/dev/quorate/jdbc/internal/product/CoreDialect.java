package dev.quorate.jdbc.internal.product;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The SQL and the errors of one database that every kind of branch needs. Thread-safe. */
public interface CoreDialect {
  String quoteIdentifier(String catalogName);

  default String quoteTable(TableName table) {
    return quoteIdentifier(table.schema()) + "." + quoteIdentifier(table.name());
  }

  /** Returns the schema that holds {@code quorate_undo} and {@code quorate_resource}. */
  String getHomeSchema();

  /**
   * Returns whether {@code schema} names a resource too. Only the server knows whether its case
   * matters.
   */
  default boolean isOtherHomeSchema(Connection connection, String schema) throws SQLException {
    if (schema.equals(getHomeSchema())) {
      return false;
    }
    Identifier name = new Identifier("quorate_resource", true);
    Optional<TableName> table = resolveTable(connection, new Identifier(schema, true), name);
    return table.isPresent()
        && !table.equals(resolveTable(connection, new Identifier(getHomeSchema(), true), name));
  }

  /** Returns the catalog spelling of the table or view that the session means by a name. */
  Optional<TableName> resolveTable(
      Connection connection, @Nullable Identifier schema, Identifier name) throws SQLException;

  /** Returns the suffix, with a leading space, that takes shared row locks. */
  String getSharedLockingClause();

  FailureKind classifyFailure(SQLException failure);

  /** Describes a setting with which a power loss can lose a committed transaction, if any. */
  Optional<String> findDurabilityRisk(Connection connection) throws SQLException;

  /**
   * Returns an expression that equals {@code valueSql} and makes its transaction as durable as the
   * durability check has seen, whatever the session has set.
   */
  default String formatDurableValue(String valueSql) {
    return valueSql;
  }

  /** Returns whether a {@code WITH} query can be an {@code UPDATE}. */
  default boolean supportsWritingWith() {
    return false;
  }

  /** Returns whether the database has one write lock, and no replication. */
  default boolean hasSingleWriter() {
    return false;
  }
}
