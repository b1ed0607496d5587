package dev.quorate.jdbc.internal.prepared;

import dev.quorate.client.QuorateClient;
import dev.quorate.client.Resource;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.core.ReservingPool;
import dev.quorate.protocol.ResourceName;
import java.sql.SQLException;
import javax.sql.DataSource;

/** What all connections of one data source share. */
public record PreparedResource(
    QuorateClient client,
    Resource handle,
    DataSource pool,
    DataSourceOptions options,
    PreparedDatabase database,
    PreparedWorker worker,
    PreparedMonitor monitor,
    LockWaitMonitor lockWaits)
    implements AutoCloseable {

  /** Checks and claims the database, and starts its phase two. */
  public static PreparedResource openResource(
      QuorateClient client, ResourceName name, DataSource pool, DataSourceOptions options)
      throws SQLException {
    PreparedDatabase database = PreparedDatabase.openDatabase(client, name, pool, options);
    ReservingPool reservingPool = new ReservingPool(pool);
    DataSource phaseTwoPool = options.phaseTwoDataSource();
    PreparedWorker worker =
        new PreparedWorker(
            phaseTwoPool == null ? reservingPool : new ReservingPool(phaseTwoPool),
            database,
            options);
    try {
      long term = worker.verifyDatabase();
      Resource handle = client.openResource(name, worker);
      handle.witnessTerm(term);
      return new PreparedResource(
          client,
          handle,
          reservingPool,
          options,
          database,
          worker,
          PreparedMonitor.startMonitor(name, worker),
          new LockWaitMonitor(database.dialect, worker));
    } catch (SQLException | RuntimeException failure) {
      worker.close();
      throw failure;
    }
  }

  @Override
  public void close() {
    monitor.close();
    handle.close();
    worker.close();
  }
}
