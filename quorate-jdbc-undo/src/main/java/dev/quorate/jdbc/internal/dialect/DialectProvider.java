package dev.quorate.jdbc.internal.dialect;

import dev.quorate.jdbc.internal.product.DatabaseProduct;
import dev.quorate.jdbc.internal.product.ServerInspector;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;

/** The entry point of a dialect, found through {@link java.util.ServiceLoader}. */
public interface DialectProvider {
  /** Returns the lower-case names by which a user asks for this dialect. */
  List<String> getNames();

  DatabaseProduct getProduct();

  default ServerInspector getServerInspector() {
    return getProduct().getServerInspector();
  }

  /**
   * Returns idempotent DDL, without terminators, for these tables in the default schema.
   *
   * <ul>
   *   <li>{@code quorate_undo(transaction_id, branch_id, sequence_number, payload)}: three 64-bit
   *       integers and a binary value, keyed by the first two columns. A barrier has a NULL {@code
   *       payload}.
   *   <li>{@code quorate_resource(id, resource_name, cluster_id, term)}: an integer key, two texts
   *       of up to 128 characters and a 64-bit integer. The wrapper inserts its only row.
   * </ul>
   */
  List<String> getSchemaStatements();

  /**
   * Returns the routines and sequences of that DDL that every branch needs and {@code schema}
   * lacks.
   */
  default List<String> listMissingFunctions(Connection connection, String schema)
      throws SQLException {
    return List.of();
  }

  /** Returns that DDL for the routines that only save round trips, if {@code schema} lacks them. */
  default List<String> listOptionalStatements(Connection connection, String schema)
      throws SQLException {
    return List.of();
  }

  /** Returns whether the account may create that DDL's tables in {@code schema}. Creates none. */
  default boolean canCreateTables(Connection connection, String schema) throws SQLException {
    return true;
  }

  /** Runs that DDL for {@code homeSchema}. {@code connection} is in autocommit mode. */
  default void createObjects(Connection connection, String homeSchema, List<String> statements)
      throws SQLException {
    for (String sql : statements) {
      try (Statement statement = connection.createStatement()) {
        statement.execute(sql);
      }
    }
  }

  /**
   * Creates the dialect of one data source. It may read versions, settings and the default schema
   * from {@code connection}, but must not retain it. The wrapper's tables may not exist yet.
   */
  Dialect createDialect(Connection connection) throws SQLException;
}
