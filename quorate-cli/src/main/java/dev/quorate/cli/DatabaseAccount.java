package dev.quorate.cli;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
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
    return DriverManager.getConnection(
        jdbcUrl.replaceFirst("^jdbc:mysql:", "jdbc:mariadb:"),
        user,
        System.getenv("QUORATE_DATABASE_PASSWORD"));
  }
}
