package dev.quorate.cli;

import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The account with which a command connects to a service's database. */
final class DatabaseAccount {
  @Option(
      names = "--user",
      paramLabel = "NAME",
      description = "The database account. Its password is $QUORATE_DATABASE_PASSWORD.")
  private @Nullable String user;

  /** MySQL's own driver is not distributed, and MariaDB's speaks its protocol. */
  Connection openConnection(String jdbcUrl) throws SQLException {
    String url = jdbcUrl.replaceFirst("^jdbc:mysql:", "jdbc:mariadb:");
    if (url.equals(jdbcUrl)) {
      return connectTo(url);
    }
    url = url.replaceFirst("(?i)(?<=[?&])sslMode=PREFERRED&?", "");
    if (url.matches("(?is).*[?&](sslMode|useSSL)=.*")) {
      return connectTo(url);
    }
    // Connector/J's default mode, PREFERRED, which this driver lacks: TLS unless the server has
    // none.
    try {
      return connectTo(url + (url.contains("?") ? "&" : "?") + "sslMode=trust");
    } catch (SQLException failure) {
      if (String.valueOf(failure.getMessage()).contains("ssl not enabled in the server")
          && !url.matches("(?is).*[?&]requireSSL=true.*")) {
        return connectTo(url);
      }
      throw failure;
    }
  }

  DataSource createDataSource(String jdbcUrl) {
    Object database =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {DataSource.class},
            (_, method, _) -> {
              if (!method.getName().equals("getConnection")) {
                throw new UnsupportedOperationException(method.getName());
              }
              return openConnection(jdbcUrl);
            });
    return (DataSource) database;
  }

  private Connection connectTo(String url) throws SQLException {
    return DriverManager.getConnection(url, user, System.getenv("QUORATE_DATABASE_PASSWORD"));
  }
}
