package dev.quorate.jdbc.internal.core;

import dev.quorate.jdbc.internal.product.CoreDialect;
import dev.quorate.jdbc.internal.product.DatabaseProduct;
import dev.quorate.protocol.ResourceName;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLNonTransientException;
import java.util.ArrayList;
import java.util.List;

/** Refuses a database that can lose what it has committed. */
public final class DurabilityCheck {
  private DurabilityCheck() {}

  public static void checkDatabase(Connection connection, CoreDialect dialect, ResourceName name)
      throws SQLException {
    checkRisks(listRisks(connection, dialect), name);
  }

  static void checkRisks(List<String> risks, ResourceName name) throws SQLException {
    if (!risks.isEmpty()) {
      throw new SQLNonTransientException(
          String.format(
              "Database %s can lose a committed branch in %s. Change the setting, or"
                  + " accept the risk with DataSourceOptions.Builder.skipDurabilityCheck().",
              name, String.join(", and in ", risks)),
          "55000");
    }
  }

  /** Describes each event that can lose a commit, with the setting that allows it. */
  public static List<String> listRisks(Connection connection, CoreDialect dialect)
      throws SQLException {
    List<String> risks = new ArrayList<>();
    dialect.findDurabilityRisk(connection).ifPresent(risk -> risks.add("a power loss: " + risk));
    risks.addAll(listFailoverRisks(connection));
    return risks;
  }

  static List<String> listFailoverRisks(Connection connection) throws SQLException {
    return DatabaseProduct.findProduct(connection.getMetaData())
        .getServerInspector()
        .findFailoverRisk(connection)
        .map(risk -> "a failover: " + risk)
        .stream()
        .toList();
  }
}
