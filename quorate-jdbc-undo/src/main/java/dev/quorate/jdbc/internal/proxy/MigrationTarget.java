package dev.quorate.jdbc.internal.proxy;

import static dev.quorate.jdbc.internal.proxy.MigrationConnection.queryPool;

import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.Dialects;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.undo.UndoTable;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * The resources that a migration tool reaches with its own URL or account, whose default schema can
 * differ from theirs.
 */
public final class MigrationTarget {
  private record Resource(Dialect dialect, @Nullable DataSource recordPool) {}

  private final DataSource source;
  private final Map<String, Resource> resourcesBySchema = new TreeMap<>();

  private MigrationTarget(DataSource source) {
    this.source = source;
  }

  /** Returns null if no schema that {@code source} reaches has an undo table. */
  public static @Nullable MigrationTarget findTarget(DataSource source) throws SQLException {
    Dialect dialect;
    try {
      dialect = MigrationConnection.findResourceDialect(source);
    } catch (SQLFeatureNotSupportedException unsupportedDatabase) {
      return null;
    }
    MigrationTarget target = new MigrationTarget(source);
    if (dialect != null) {
      target.resourcesBySchema.put(dialect.getHomeSchema(), new Resource(dialect, null));
    }
    return (dialect != null || queryPool(source, MigrationTarget::hasUndoTable)) ? target : null;
  }

  /**
   * Adds the resource of a service's {@code pool}, or returns false if the tool cannot reach it.
   */
  public boolean tryAddResource(DataSource pool) throws SQLException {
    Dialect dialect;
    try {
      dialect = MigrationConnection.findResourceDialect(pool);
    } catch (SQLException failure) {
      if (isAccessFailure(failure)) {
        return false; // The migration may create the service's account or database.
      }
      throw failure;
    }
    if (dialect == null || !describeServer(pool).equals(describeServer(source))) {
      return false;
    }
    resourcesBySchema.put(
        dialect.getHomeSchema(), new Resource(dialect, canReadRecords(dialect) ? null : pool));
    return true;
  }

  /** Opens a connection whose statements pass the guard of each resource. */
  public Connection openConnection(Duration timeout, int formatVersion) throws SQLException {
    Connection connection = source.getConnection();
    for (Resource resource : resourcesBySchema.values()) {
      connection =
          MigrationConnection.wrapConnection(
              source,
              resource.recordPool,
              connection,
              resource.dialect,
              Set.copyOf(resourcesBySchema.keySet()),
              timeout,
              formatVersion);
    }
    return connection;
  }

  private boolean canReadRecords(Dialect dialect) throws SQLException {
    String sql =
        "SELECT payload FROM %s WHERE 0 = 1"
            .formatted(dialect.quoteTable(MigrationConnection.getUndoTable(dialect)));
    try {
      return queryPool(source, connection -> Queries.queryStrings(connection, sql)).isEmpty();
    } catch (SQLException failure) {
      if (isAccessFailure(failure)) {
        return false;
      }
      throw failure;
    }
  }

  /** SQLSTATE class 28 is an invalid authorization, and class 42 an access rule violation. */
  private static boolean isAccessFailure(SQLException failure) {
    return String.valueOf(failure.getSQLState()).matches("(28|42)...");
  }

  private static boolean hasUndoTable(Connection connection) throws SQLException {
    try (ResultSet tables = connection.getMetaData().getTables(null, null, UndoTable.NAME, null)) {
      return tables.next();
    }
  }

  private static String describeServer(DataSource pool) throws SQLException {
    return queryPool(
        pool,
        connection ->
            Dialects.findProvider(connection.getMetaData())
                .getServerInspector()
                .describeServer(connection));
  }
}
