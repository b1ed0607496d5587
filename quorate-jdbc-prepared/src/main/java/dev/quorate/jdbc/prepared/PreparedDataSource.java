package dev.quorate.jdbc.prepared;

import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.core.PoolWrapper;
import dev.quorate.jdbc.internal.prepared.LogicalConnection;
import dev.quorate.jdbc.internal.prepared.PreparedDatabase;
import dev.quorate.jdbc.internal.prepared.PreparedResource;
import dev.quorate.jdbc.internal.prepared.WitnessTable;
import dev.quorate.protocol.ResourceName;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import javax.sql.DataSource;

/**
 * Makes a PostgreSQL or MySQL database take part in global transactions with its own two-phase
 * commit. All statements of one {@link TransactionContext} share one database transaction, which is
 * prepared before the service's receipt or the initiator's commit. No SQL is analyzed or undone.
 * See docs/guides/prepared.md.
 *
 * <p>It is thread-safe. It retains one connection of the pool for phase two until it is closed, and
 * borrows up to three more under load.
 */
public final class PreparedDataSource extends PoolWrapper implements AutoCloseable {
  private final PreparedResource resource;
  private volatile boolean isClosed;

  private PreparedDataSource(PreparedResource resource) {
    super(resource.pool());
    this.resource = resource;
  }

  /** Wraps {@code pool} with {@link DataSourceOptions#DEFAULTS}. */
  public static PreparedDataSource wrap(QuorateClient client, String resourceName, DataSource pool)
      throws SQLException {
    return wrap(client, resourceName, pool, DataSourceOptions.DEFAULTS);
  }

  /**
   * Wraps {@code pool} and starts to apply phase two for its database.
   *
   * @param resourceName the database's name in the cluster; the first call stores it there
   * @param options reservable columns and excluded tables are refused, and other declarations have
   *     no effect
   * @throws SQLException if the database is unreachable, has a problem of {@link #listProblems},
   *     has stored another resource name or cluster id, or is not the one that {@code resourceName}
   *     is bound to
   */
  public static PreparedDataSource wrap(
      QuorateClient client, String resourceName, DataSource pool, DataSourceOptions options)
      throws SQLException {
    return new PreparedDataSource(
        PreparedResource.openResource(client, new ResourceName(resourceName), pool, options));
  }

  /** Returns the idempotent DDL of the mode's tables, for {@code postgresql} or {@code mysql}. */
  public static List<String> getSchemaStatements(String dialectName) {
    return WitnessTable.getSchemaStatements(dialectName);
  }

  /**
   * Describes each setting, table or missing privilege with which {@link #wrap} would refuse the
   * database. It changes nothing.
   */
  public static List<String> listProblems(Connection connection) throws SQLException {
    return PreparedDatabase.listProblems(connection);
  }

  /**
   * Returns for how long the oldest branch has been prepared, or zero. It is up to a second old,
   * and runs no SQL. MySQL reports no times, so there it counts from this instance's first
   * observation.
   */
  public Duration getOldestPreparedAge() {
    return resource.monitor().getOldestAge();
  }

  /** Returns a connection that borrows from the pool at its first use. */
  @Override
  public Connection getConnection() throws SQLException {
    if (isClosed) {
      throw new SQLException("The data source is closed", "08003");
    }
    return LogicalConnection.openConnection(resource);
  }

  /** Stops phase two and returns its connection. The pool and the client stay open. */
  @Override
  public void close() {
    isClosed = true;
    resource.close();
  }
}
