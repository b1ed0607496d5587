package dev.quorate.jdbc.internal.product;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Properties;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Inspects the configuration of the two drivers. */
public final class Drivers {
  private static final Pattern SINGLE_HOST_URL =
      Pattern.compile("jdbc:(mysql|mariadb)://[^,/?]*([/?].*)?");

  private static final Pattern REPLAY_URL =
      Pattern.compile("jdbc:mariadb:[^/]+//.*[?&]transactionReplay=true");

  private static final List<String> RECONNECT_PROPERTIES =
      List.of("autoReconnect", "autoReconnectForPools", "dnsSrv");

  private Drivers() {}

  /**
   * Returns whether the driver never replaces the server session of {@code connection}. Any other
   * may do so silently between two statements, unless it was told of the open transaction.
   */
  public static boolean keepsServerSession(Connection connection) throws SQLException {
    if (!SINGLE_HOST_URL.matcher(String.valueOf(connection.getMetaData().getURL())).matches()) {
      return false;
    }
    Connection driverConnection = connection.unwrap(Connection.class);
    return switch (driverConnection.getClass().getName()) {
      case "org.mariadb.jdbc.Connection" -> true;
      case "com.mysql.cj.jdbc.ConnectionImpl" ->
          !mayEnableAny(driverConnection, RECONNECT_PROPERTIES);
      default -> false;
    };
  }

  /** MariaDB's driver builds its URL from all properties, and replays only in a failover scheme. */
  public static boolean replaysTransactions(Connection connection) throws SQLException {
    return REPLAY_URL.matcher(String.valueOf(connection.getMetaData().getURL())).lookingAt();
  }

  /** Returns whether Connector/J is known to pad the values of CHAR columns. */
  public static boolean padsCharacters(Connection connection) throws SQLException {
    Properties properties = findProperties(connection.unwrap(Connection.class));
    return properties != null && isEnabled(properties, "padCharsWithSpace");
  }

  /** Returns whether Connector/J may have been told explicitly to prepare nothing on the server. */
  public static boolean disablesServerPreparation(Connection connection) throws SQLException {
    Properties properties = findProperties(connection.unwrap(Connection.class));
    String name = "useServerPrepStmts";
    return properties == null
        || (properties.getProperty(name) != null && !isEnabled(properties, name));
  }

  /** Returns whether the driver has received {@code connectionId} in its handshake. */
  public static boolean hasHandshakeId(Connection connection, String connectionId)
      throws SQLException {
    return connectionId.equals(findHandshakeId(connection));
  }

  /** Returns the id of the driver's current server session, or null for an unknown driver. */
  public static @Nullable String findHandshakeId(Connection connection) throws SQLException {
    Connection driverConnection = connection.unwrap(Connection.class);
    Class<?> type = driverConnection.getClass();
    String methodName = type.getName().startsWith("org.mariadb.") ? "getThreadId" : "getId";
    try {
      return String.valueOf(type.getMethod(methodName).invoke(driverConnection));
    } catch (ReflectiveOperationException unknownVersion) {
      return null;
    }
  }

  public static boolean countsUnchangedRows(Connection connection) throws SQLException {
    Connection driverConnection = connection.unwrap(Connection.class);
    // MariaDB's driver builds this URL from all of its properties.
    return driverConnection.getClass().getName().startsWith("org.mariadb.")
        ? !String.valueOf(connection.getMetaData().getURL()).contains("useAffectedRows=true")
        : !mayEnableAny(driverConnection, List.of("useAffectedRows"));
  }

  private static boolean mayEnableAny(Connection driverConnection, List<String> names) {
    Properties properties = findProperties(driverConnection);
    return properties == null || names.stream().anyMatch(name -> isEnabled(properties, name));
  }

  private static boolean isEnabled(Properties properties, String name) {
    String value = properties.getProperty(name, "false");
    return !value.equalsIgnoreCase("false") && !value.equalsIgnoreCase("no");
  }

  /** JDBC does not expose the properties that were passed beside the URL. */
  private static @Nullable Properties findProperties(Connection driverConnection) {
    try {
      Object result =
          driverConnection.getClass().getMethod("getProperties").invoke(driverConnection);
      return result instanceof Properties properties ? properties : null;
    } catch (ReflectiveOperationException unknownVersion) {
      return null;
    }
  }
}
