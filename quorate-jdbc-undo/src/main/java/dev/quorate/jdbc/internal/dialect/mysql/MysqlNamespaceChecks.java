package dev.quorate.jdbc.internal.dialect.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.jdbc.internal.dialect.Assertion;
import dev.quorate.jdbc.internal.dialect.NamespaceChecks;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Asserts the default database and {@code sql_mode} within a statement, because neither driver
 * sends scripts by default. Connector/J also reveals whether a connection was used since its
 * return.
 */
final class MysqlNamespaceChecks implements NamespaceChecks {
  /** A reconnect replaces {@code protocol}, which has no equality of its own. */
  private record CommandStamp(Object protocol, Object commandCount) {}

  private record Accessors(Method getSession, Method getProtocol, Method getCommandCount) {}

  private static final ClassValue<Optional<Accessors>> ACCESSORS =
      new ClassValue<>() {
        @Override
        protected Optional<Accessors> computeValue(Class<?> type) {
          return findAccessors(type);
        }
      };

  private static final Pattern BEGIN_CALL =
      Pattern.compile("(CALL .+\\.quorate_begin_branch\\()(\\d+\\))");

  /** The binary log never has the text of these statements. */
  private static final Pattern UNLOGGED_STATEMENT =
      Pattern.compile("(?i)\\s*(?:SELECT|DO|BEGIN NOT ATOMIC)\\s");

  private final ServerSettings settings;
  private final Assertion assertion;
  private volatile @Nullable String sqlMode;

  MysqlNamespaceChecks(ServerSettings settings, Assertion assertion) {
    this.settings = settings;
    this.assertion = assertion;
  }

  /** Makes the checks expect {@code acceptedMode}, which a borrowed connection has had. */
  void recordSqlMode(String acceptedMode) {
    sqlMode = acceptedMode;
  }

  @Override
  public @Nullable String addCheck(String sql, String namespace) {
    String mode = sqlMode;
    if (mode == null || !settings.keepsServerSession()) {
      return null;
    } else if (settings.isMariadb()) {
      return UNLOGGED_STATEMENT.matcher(sql).lookingAt()
          ? "SET STATEMENT default_week_format = "
              + formatZero(namespace, mode)
              + " + @@default_week_format FOR "
              + sql
          : null;
    }
    Matcher call = BEGIN_CALL.matcher(sql);
    return call.matches()
        ? call.group(1) + formatZero(namespace, mode) + " + " + call.group(2)
        : null;
  }

  @Override
  public boolean isFailure(SQLException failure) {
    return assertion.isFailure(failure);
  }

  @Override
  public @Nullable Object readCommandStamp(Connection driverConnection) {
    Accessors accessors = ACCESSORS.get(driverConnection.getClass()).orElse(null);
    if (accessors == null || !settings.keepsServerSession()) {
      return null;
    }
    try {
      Object protocol = accessors.getProtocol.invoke(accessors.getSession.invoke(driverConnection));
      return protocol == null
          ? null
          : new CommandStamp(protocol, accessors.getCommandCount.invoke(protocol));
    } catch (ReflectiveOperationException | IllegalArgumentException unknownVersion) {
      return null;
    }
  }

  /** Returns an expression that is 0 or fails. */
  private String formatZero(String namespace, String mode) {
    String condition =
        "CAST(DATABASE() AS BINARY) = x'"
            + HexFormat.of().formatHex(namespace.getBytes(UTF_8))
            + "' AND @@sql_mode = '"
            + mode
            + "'";
    return "(" + assertion.template().formatSql(condition) + " = 0)";
  }

  private static Optional<Accessors> findAccessors(Class<?> type) {
    if (!type.getName().equals("com.mysql.cj.jdbc.ConnectionImpl")) {
      return Optional.empty();
    }
    try {
      ClassLoader loader = type.getClassLoader();
      return Optional.of(
          new Accessors(
              type.getMethod("getSession"),
              Class.forName("com.mysql.cj.NativeSession", false, loader).getMethod("getProtocol"),
              Class.forName("com.mysql.cj.protocol.a.NativeProtocol", false, loader)
                  .getMethod("getCommandCount")));
    } catch (ReflectiveOperationException unknownVersion) {
      return Optional.empty();
    }
  }
}
