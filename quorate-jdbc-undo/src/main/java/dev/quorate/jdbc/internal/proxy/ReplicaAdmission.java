package dev.quorate.jdbc.internal.proxy;

import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.capture.LockingReadPlan;
import dev.quorate.jdbc.internal.capture.Plan;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.transaction.PoolServers.Routing;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** Refuses the statements that cannot be validated on a read replica's connection. */
final class ReplicaAdmission {
  private ReplicaAdmission() {}

  /** Precedes the planning of a statement. */
  static void checkContext(LogicalConnection connection, @Nullable TransactionContext context)
      throws SQLException {
    Routing routing = connection.getParticipant().queryValidator().getRouting();
    if (context != null && routing != Routing.PRIMARY) {
      context.markRollbackOnly("it used a read replica's connection");
      throw SqlErrors.createRefusal(
          "a statement of a global transaction on a read replica's connection. Obtain the connection inside the transaction; with Spring, set spring.jpa.open-in-view to false");
    } else if (routing == Routing.REPLICA_PER_TRANSACTION && connection.isAutoCommit()) {
      throw SqlErrors.createRefusal(
          "autocommit mode on a read replica's connection whose server a pooler or the driver can change. Use a read-only transaction, or connect directly to the replica");
    } else if (connection.isReadOnly()
        && connection.getParticipant().guard().routesReadsToReplica()) {
      throw SqlErrors.createRefusal(
          "a read-only connection of a replication:// URL, which the driver moves to a replica. Give the replicas their own pool, and wrap it with wrapReplica");
    }
  }

  /** A free global lock does not show that a replica has the undo of its last holder. */
  static void checkPlan(Routing routing, Plan plan) throws SQLException {
    if (routing != Routing.PRIMARY
        && (plan instanceof Plan.Write || plan instanceof LockingReadPlan)) {
      throw SqlErrors.createRefusal(
          "a write or a locking read on a read replica's connection. Use the primary's data source");
    }
  }
}
