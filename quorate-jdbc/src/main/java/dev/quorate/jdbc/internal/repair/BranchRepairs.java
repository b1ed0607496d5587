package dev.quorate.jdbc.internal.repair;

import dev.quorate.jdbc.internal.core.BranchRepair;
import dev.quorate.jdbc.internal.phasetwo.RecordRepair;
import dev.quorate.jdbc.internal.prepared.PreparedRepair;
import dev.quorate.jdbc.internal.tcc.ActionRepair;
import java.sql.SQLException;
import javax.sql.DataSource;

/** Selects the repair for the kind of branch that a resource stores. */
public final class BranchRepairs {
  private BranchRepairs() {}

  /** Fails unless {@code database} has the resource {@code resourceName}. */
  public static BranchRepair openResource(DataSource database, String resourceName)
      throws SQLException {
    if (ActionRepair.listStoreNames(database).contains(resourceName)) {
      return new ActionRepair(database, resourceName);
    }
    return PreparedRepair.hasPreparedMode(database)
        ? new PreparedRepair(database, resourceName)
        : new RecordRepair(database, resourceName);
  }
}
