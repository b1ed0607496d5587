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

/** The one row of {@code quorate_resource}: the database's identity and its fencing term. */
public final class ResourceTable {
  public static final String NAME = "quorate_resource";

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

  /** Passes the stored cluster id to a {@code client} that has not discovered its cluster. */
  public static void supplyClusterId(
      Connection connection, CoreDialect dialect, QuorateClient client) throws SQLException {
    try {
      client.getClusterId();
    } catch (QuorateException notConnected) {
      TableName table = new TableName(dialect.getHomeSchema(), NAME);
      List<String> clusterIds =
          dialect
                  .resolveTable(
                      connection, new Identifier(table.schema(), true), new Identifier(NAME, true))
                  .isEmpty()
              ? List.of()
              : Queries.queryStrings(
                  connection,
                  "SELECT cluster_id FROM " + dialect.quoteTable(table) + " WHERE id = 1");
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
    OptionalLong term = session.queryRows(selectSql, this::readTerm);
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
    session.queryRows(selectSql, this::readTerm);
  }

  /** Fails unless a replica has the identity of its primary. */
  public void verifyReplica(CoreSession session) throws SQLException {
    SQLException cause = null;
    try {
      if (session.queryRows(selectSql, this::readTerm).isPresent()) {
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
        .queryRows(lockSql, this::readTerm)
        .orElseThrow(() -> new SQLNonTransientException(sqlName + " has no row", "55000"));
  }

  /** Raises the term to {@code term}, unless it is higher. */
  public void raiseTerm(CoreSession session, long term) throws SQLException {
    session.updateRows("UPDATE " + sqlName + " SET term = ? WHERE id = 1 AND term < ?", term, term);
  }

  private OptionalLong readTerm(ResultSet row) throws SQLException {
    if (!row.next()) {
      return OptionalLong.empty();
    }
    String storedName = row.getString(1);
    String storedClusterId = row.getString(2);
    if (!resourceName.equals(storedName) || !clusterId.equals(storedClusterId)) {
      throw new SQLNonTransientException(
          String.format(
              "%s identifies this database as resource %s of cluster %s, not as resource %s of"
                  + " cluster %s. To reassign it, stop its services, confirm that %s is empty and"
                  + " delete that row.",
              sqlName, storedName, storedClusterId, resourceName, clusterId, "quorate_undo"),
          "55000");
    }
    return OptionalLong.of(row.getLong(3));
  }
}
