package dev.quorate.jdbc.internal.prepared;

import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.jdbc.internal.core.BranchRepair;
import dev.quorate.jdbc.internal.core.Resolution;
import dev.quorate.jdbc.internal.core.ResourceTable;
import dev.quorate.jdbc.internal.product.CoreDialect;
import dev.quorate.jdbc.internal.product.DatabaseProduct;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.TableName;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLNonTransientException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import javax.sql.DataSource;

/** An operator's access to the prepared transactions of one resource. */
public final class PreparedRepair implements BranchRepair {
  private final DataSource database;
  private final String clusterId;
  private final GlobalIds ids;
  private final PreparedDialect dialect;

  /** Fails unless {@code database} has the resource {@code resourceName} in prepared mode. */
  public PreparedRepair(DataSource database, String resourceName) throws SQLException {
    this.database = database;
    try (Connection connection = database.getConnection()) {
      CoreDialect core = PreparedDialect.checkProduct(connection).readDialect(connection);
      String storedName = String.join("", ResourceTable.readStoredName(connection, core));
      BranchRepair.checkIdentity(
          "resource", storedName, ResourceTable.PREPARED_PREFIX + resourceName);
      clusterId =
          Queries.queryString(
              connection,
              "SELECT cluster_id FROM "
                  + core.quoteTable(new TableName(core.getHomeSchema(), ResourceTable.NAME)));
      ids = GlobalIds.forResource(clusterId, resourceName);
      dialect = PreparedDialect.createDialect(connection, core, ids);
    }
  }

  /** Returns whether {@code database} records the mode prepared. */
  public static boolean hasPreparedMode(DataSource database) throws SQLException {
    try (Connection connection = database.getConnection()) {
      CoreDialect core =
          DatabaseProduct.findProduct(connection.getMetaData()).readDialect(connection);
      return ResourceTable.readStoredName(connection, core).stream()
          .anyMatch(name -> name.startsWith(ResourceTable.PREPARED_PREFIX));
    }
  }

  /** Returns whether {@code database} records the mode prepared, and has a branch to finish. */
  public static boolean hasPreparedBranches(DataSource database, String resourceName)
      throws SQLException {
    return hasPreparedMode(database)
        && !new PreparedRepair(database, resourceName).listPrepared().isEmpty();
  }

  @Override
  public void checkCluster(String expectedClusterId) throws SQLException {
    BranchRepair.checkIdentity("cluster", clusterId, expectedClusterId);
  }

  /** The branch ids are 0, because they are visible only after a commit. */
  @Override
  public List<PhaseTwoBatch.EndedBranch> listBranches() throws SQLException {
    return listPrepared().keySet().stream()
        .sorted()
        .map(id -> new PhaseTwoBatch.EndedBranch(id, 0))
        .toList();
  }

  @Override
  public List<String> describeChanges(long transactionId) throws SQLException {
    return listPrepared().containsKey(transactionId)
        ? List.of(
            "The database has prepared it as "
                + ids.formatLiteral(transactionId)
                + ", and hides its changes.")
        : List.of();
  }

  /** The database's locks rule out conflicts. */
  @Override
  public List<String> describeConflicts(long transactionId) {
    return List.of();
  }

  @Override
  public void resolveRecords(long transactionId, Resolution resolution) throws SQLException {
    if (resolution != Resolution.COMMIT && resolution != Resolution.ROLLBACK) {
      throw new SQLNonTransientException(
          "A prepared transaction needs the choice commit or rollback, not " + resolution, "55000");
    }
    try (Connection connection = database.getConnection()) {
      if (!dialect.finishPrepared(connection, transactionId, resolution == Resolution.COMMIT)) {
        throw new SQLNonTransientException(
            ids.formatLiteral(transactionId) + " is no longer prepared", "55000");
      }
    }
  }

  private Map<Long, Duration> listPrepared() throws SQLException {
    try (Connection connection = database.getConnection()) {
      return dialect.listPrepared(connection);
    }
  }
}
