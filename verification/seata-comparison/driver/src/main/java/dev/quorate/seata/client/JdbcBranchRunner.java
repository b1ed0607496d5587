package dev.quorate.seata.client;

import dev.quorate.seata.MariadbDatabases;
import dev.quorate.seata.TrackedTransaction;
import dev.quorate.testkit.history.BranchResult;
import dev.quorate.testkit.history.BranchWrite;
import dev.quorate.testkit.load.TransactionPlan.PlannedBranch;
import io.seata.rm.datasource.DataSourceProxy;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Runs the statements of {@code quorate bench} through Seata's AT mode. */
final class JdbcBranchRunner implements BranchRunner {
  private final List<MariadbDatabases.Database> databases;
  private final List<DataSourceProxy> proxies;

  /** Announces every database to the servers, so the client must be initialized. */
  JdbcBranchRunner(MariadbDatabases mariadb) {
    databases = mariadb.listDatabases();
    proxies = databases.stream().map(database -> new DataSourceProxy(database.pool())).toList();
  }

  @Override
  public BranchResult runBranch(TrackedTransaction transaction, PlannedBranch branch)
      throws SQLException, InterruptedException {
    BranchWrite write = branch.write();
    try (Connection connection = proxies.get(write.databaseIndex()).getConnection()) {
      BranchResult result =
          databases
              .get(write.databaseIndex())
              .tables()
              .get(write.tableIndex())
              .executeWrite(connection, write);
      if (result == BranchResult.SUCCEEDED) {
        TimeUnit.MICROSECONDS.sleep(branch.localCommitDelayUs());
        connection.commit();
      } else {
        connection.rollback();
      }
      return result;
    }
  }
}
