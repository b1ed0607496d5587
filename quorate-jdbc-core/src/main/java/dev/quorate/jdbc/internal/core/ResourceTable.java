package dev.quorate.jdbc.internal.core;

import dev.quorate.client.QuorateClient;
import dev.quorate.client.QuorateException;
import dev.quorate.jdbc.internal.product.CoreDialect;
import dev.quorate.jdbc.internal.product.FailureKind;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.TableName;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLNonTransientException;
import java.sql.SQLTransientException;
import java.util.List;
import java.util.OptionalLong;

/** The one row of {@code quorate_resource}: the database's identity, mode and fencing term. */
public final class ResourceTable {
  public static final String NAME = "quorate_resource";

  /**
   * Precedes the stored name of a resource with prepared branches. No resource name has a colon, so
   * instances with undo records, of any release, refuse such a database.
   */
  public static final String PREPARED_PREFIX = "prepared:";

  private final CoreDialect dialect;
  private final String resourceName;
  private final String clusterId;
  private final String sqlName;
  private final String selectSql;
  private final String lockSql;

  public ResourceTable(CoreDialect dialect, String resourceName, String clusterId) {
    this.dialect = dialect;
    this.resourceName = resourceName;
    this.clusterId = clusterId;
    sqlName = dialect.quoteTable(new TableName(dialect.getHomeSchema(), NAME));
    selectSql = "SELECT resource_name, cluster_id, term FROM " + sqlName + " WHERE id = 1";
    lockSql = selectSql + dialect.getSharedLockingClause();
  }

  /**
   * Fails if the database exists with prepared branches, before undo's tables are created in it.
   */
  public static void refusePreparedMode(Connection connection, CoreDialect dialect)
      throws SQLException {
    for (String storedName : readStoredName(connection, dialect)) {
      if (storedName.startsWith(PREPARED_PREFIX)) {
        throw createModeRefusal(storedName);
      }
    }
  }

  /** Returns the stored resource name with its prefix, if any. */
  public static List<String> readStoredName(Connection connection, CoreDialect dialect)
      throws SQLException {
    return readColumn(connection, dialect, "resource_name");
  }

  /** Passes the stored cluster id to a {@code client} that has not discovered its cluster. */
  public static void supplyClusterId(
      Connection connection, CoreDialect dialect, QuorateClient client) throws SQLException {
    try {
      client.getClusterId();
    } catch (QuorateException notConnected) {
      List<String> clusterIds = readColumn(connection, dialect, "cluster_id");
      if (clusterIds.isEmpty()) {
        throw new SQLTransientException(
            "The first start on a database needs the coordinator. " + notConnected.getMessage(),
            "55000",
            notConnected);
      }
      client.expectClusterId(clusterIds.get(0));
    }
  }

  /**
   * Stores the identity in a new database, verifies it in a known one, and returns the term. The
   * session must have no open transaction.
   */
  public long registerResource(CoreSession session) throws SQLException {
    OptionalLong term = session.queryRows(selectSql, this::parseTerm);
    if (term.isPresent()) {
      return term.getAsLong();
    }
    try {
      session.updateRows(
          "INSERT INTO " + sqlName + " (id, resource_name, cluster_id, term) VALUES (1, ?, ?, 0)",
          resourceName,
          clusterId);
    } catch (SQLException failure) {
      if (dialect.classifyFailure(failure) != FailureKind.DUPLICATE_KEY) {
        throw failure;
      }
    }
    return lockTerm(session);
  }

  /** Fails if the database has stored another resource name or cluster id. */
  public void verifyResource(CoreSession session) throws SQLException {
    session.queryRows(selectSql, this::parseTerm);
  }

  /** Verifies the identity and returns the term, without a lock. */
  public long readTerm(CoreSession session) throws SQLException {
    return session
        .queryRows(selectSql, this::parseTerm)
        .orElseThrow(() -> new SQLNonTransientException(sqlName + " has no row", "55000"));
  }

  /** Fails unless a replica has the identity of its primary. */
  public void verifyReplica(CoreSession session) throws SQLException {
    SQLException cause = null;
    try {
      if (session.queryRows(selectSql, this::parseTerm).isPresent()) {
        return;
      }
    } catch (SQLException failure) {
      if (dialect.classifyFailure(failure) == FailureKind.CONNECTION) {
        throw failure;
      }
      cause = failure;
    }
    throw new SQLNonTransientException(
        "The replica's %s does not identify resource %s of cluster %s. Replicate the quorate_ tables with the others, and grant SELECT on them"
            .formatted(sqlName, resourceName, clusterId),
        "55000",
        cause);
  }

  /** Returns whether {@code schema} is not the home schema, and has a copy of its identity. */
  public boolean isCopyOfHomeSchema(CoreSession session, String schema) throws SQLException {
    if (!dialect.isOtherHomeSchema(session.getConnection(), schema)) {
      return false;
    }
    String sql = "SELECT resource_name FROM " + dialect.quoteTable(new TableName(schema, NAME));
    return Queries.queryStrings(session.getConnection(), sql).contains(resourceName);
  }

  /** Verifies the identity and returns the term, which cannot rise until the transaction ends. */
  public long lockTerm(CoreSession session) throws SQLException {
    return session
        .queryRows(lockSql, this::parseTerm)
        .orElseThrow(() -> new SQLNonTransientException(sqlName + " has no row", "55000"));
  }

  /** Raises the term to {@code term}, unless it is higher. */
  public void raiseTerm(CoreSession session, long term) throws SQLException {
    session.updateRows("UPDATE " + sqlName + " SET term = ? WHERE id = 1 AND term < ?", term, term);
  }

  /** Returns nothing if the table or its row is missing. */
  private static List<String> readColumn(Connection connection, CoreDialect dialect, String column)
      throws SQLException {
    TableName table = new TableName(dialect.getHomeSchema(), NAME);
    return dialect
            .resolveTable(
                connection, new Identifier(table.schema(), true), new Identifier(NAME, true))
            .isEmpty()
        ? List.of()
        : Queries.queryStrings(
            connection,
            "SELECT " + column + " FROM " + dialect.quoteTable(table) + " WHERE id = 1");
  }

  private static SQLException createModeRefusal(String storedName) {
    return new SQLNonTransientException(
        "%s records the mode %s for this database, and all its instances must use one mode. See \"Change the mode\" in docs/guides/prepared.md"
            .formatted(NAME, storedName.startsWith(PREPARED_PREFIX) ? "prepared" : "undo"),
        "55000");
  }

  private OptionalLong parseTerm(ResultSet row) throws SQLException {
    if (!row.next()) {
      return OptionalLong.empty();
    }
    String storedName = row.getString(1);
    String storedClusterId = row.getString(2);
    if (resourceName.startsWith(PREPARED_PREFIX) != storedName.startsWith(PREPARED_PREFIX)) {
      throw createModeRefusal(storedName);
    } else if (!resourceName.equals(storedName) || !clusterId.equals(storedClusterId)) {
      throw new SQLNonTransientException(
          String.format(
              "%s identifies this database as resource %s of cluster %s, not as resource %s of"
                  + " cluster %s. To reassign it, stop its services, confirm that %s and"
                  + " delete that row.",
              sqlName,
              storedName,
              storedClusterId,
              resourceName,
              clusterId,
              storedName.startsWith(PREPARED_PREFIX)
                  ? "no transaction is prepared"
                  : "quorate_undo is empty"),
          "55000");
    }
    return OptionalLong.of(row.getLong(3));
  }
}
