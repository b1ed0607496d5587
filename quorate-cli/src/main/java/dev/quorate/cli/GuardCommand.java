package dev.quorate.cli;

import dev.quorate.jdbc.internal.migration.DdlGuard;
import dev.quorate.jdbc.internal.migration.WriteGuard;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Installs and removes the triggers with which PostgreSQL enforces {@link MigrateCommand}. */
@Command(
    name = "guard",
    description = "Make PostgreSQL reject changes that bypass Quorate.",
    subcommands = {GuardCommand.Ddl.class, GuardCommand.Writes.class})
final class GuardCommand {
  private GuardCommand() {}

  abstract static class GuardSubcommand extends Subcommand {
    @Parameters(paramLabel = "JDBC_URL", description = "The PostgreSQL database.")
    private String jdbcUrl = "";

    @Mixin private final DatabaseAccount account = new DatabaseAccount();

    @Option(names = "--remove", description = "Remove the guard.")
    private boolean removesGuard;

    abstract void installGuard(Connection connection) throws SQLException;

    abstract void removeGuard(Connection connection) throws SQLException;

    @Override
    public final Integer call() throws SQLException {
      try (Connection connection = account.openConnection(jdbcUrl)) {
        String product = connection.getMetaData().getDatabaseProductName();
        if (!product.equals("PostgreSQL")) {
          throw new IllegalArgumentException(
              "Guards need PostgreSQL, but the database is %s. Run every outside migration with `quorate migrate`"
                  .formatted(product));
        }
        connection.setAutoCommit(false);
        if (removesGuard) {
          removeGuard(connection);
        } else {
          installGuard(connection);
        }
        connection.commit();
      }
      getOutput().println(removesGuard ? "The guard is removed." : "The guard is installed.");
      return ExitCode.OK;
    }
  }

  @Command(
      name = "ddl",
      description =
          "Reject DDL that could invalidate an unsettled undo record. It needs a superuser.")
  static final class Ddl extends GuardSubcommand {
    @Override
    void installGuard(Connection connection) throws SQLException {
      DdlGuard.installGuard(connection);
    }

    @Override
    void removeGuard(Connection connection) throws SQLException {
      DdlGuard.removeGuard(connection);
    }
  }

  @Command(
      name = "writes",
      description =
          "Reject writes of other accounts than the services', except in `quorate migrate`.")
  static final class Writes extends GuardSubcommand {
    @Option(
        names = "--tables",
        paramLabel = "TABLE",
        split = ",",
        required = true,
        description = "The tables that get a trigger.")
    private List<String> tables = new ArrayList<>();

    @Option(
        names = "--accounts",
        paramLabel = "NAME",
        split = ",",
        description = "The accounts of the wrapped data sources and of their phase two.")
    private List<String> accounts = new ArrayList<>();

    @Override
    void installGuard(Connection connection) throws SQLException {
      if (accounts.isEmpty()) {
        throw new IllegalArgumentException("--accounts must name the accounts of the services");
      }
      WriteGuard.installGuard(connection, tables, accounts);
    }

    @Override
    void removeGuard(Connection connection) throws SQLException {
      WriteGuard.removeGuard(connection, tables);
    }
  }
}
