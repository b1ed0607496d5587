package dev.quorate.cli;

import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.QuorateSchema;
import dev.quorate.jdbc.QuorateSchema.Problem;
import dev.quorate.jdbc.internal.migration.MigrationCheck;
import dev.quorate.jdbc.prepared.PreparedDataSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Tells a new user everything that must change in a database, before any service runs. */
@Command(
    name = "check",
    description = {
      "List what global transactions would refuse in a database, and the account's missing grants.",
      "Exits with 1 if there is anything. The options correspond to those of the data source."
    })
final class CheckCommand extends ReportingSubcommand {
  @Parameters(paramLabel = "JDBC_URL", description = "The database. It is only read.")
  private String jdbcUrl = "";

  @Mixin private final DatabaseAccount account = new DatabaseAccount();

  @Option(
      names = "--prepared",
      description =
          "Check the server's settings for prepared mode, which refuses no table or routine.")
  private boolean isPrepared;

  @Option(
      names = "--excluded-tables",
      paramLabel = "TABLE",
      split = ",",
      description = "Tables that no global transaction writes.")
  private List<String> excludedTables = new ArrayList<>();

  @Option(
      names = "--safe-triggers",
      paramLabel = "TABLE",
      split = ",",
      description = "Tables whose triggers are declared safe.")
  private List<String> tablesWithSafeTriggers = new ArrayList<>();

  @Option(
      names = "--safe-functions",
      paramLabel = "NAME",
      split = ",",
      description = "Functions that are declared safe.")
  private List<String> safeFunctions = new ArrayList<>();

  @Option(
      names = "--safe-checks",
      paramLabel = "NAME",
      split = ",",
      description = "CHECK constraints that are declared safe.")
  private List<String> safeChecks = new ArrayList<>();

  @Option(
      names = "--modification-times",
      paramLabel = "TABLE.COLUMN",
      split = ",",
      description = "Columns that are declared as modification times.")
  private List<String> modificationTimes = new ArrayList<>();

  @Option(
      names = "--migration",
      paramLabel = "FILE",
      description =
          "Instead, list the global writes that each statement of this script would delay.")
  private @Nullable Path migrationFile;

  @Override
  public Integer call() throws IOException, SQLException {
    if (migrationFile != null) {
      return checkMigration(Files.readString(migrationFile));
    }
    DataSourceOptions.Builder options = DataSourceOptions.builder();
    excludedTables.forEach(options::excludeTable);
    tablesWithSafeTriggers.forEach(options::declareTriggersSafe);
    safeFunctions.forEach(options::declareFunctionSafe);
    safeChecks.forEach(options::declareCheckSafe);
    for (String name : modificationTimes) {
      int dotIndex = name.lastIndexOf('.');
      if (dotIndex < 1) {
        throw new IllegalArgumentException("--modification-times needs TABLE.COLUMN, not " + name);
      }
      options.addModificationTime(name.substring(0, dotIndex), name.substring(dotIndex + 1));
    }
    try (Connection database = account.openConnection(jdbcUrl)) {
      List<Problem> problems =
          isPrepared
              ? PreparedDataSource.listProblems(database).stream()
                  .map(reason -> new Problem("server", reason))
                  .toList()
              : QuorateSchema.findProblems(database, options.build());
      printResult(Map.of("problems", problems), () -> printProblems(problems));
      return problems.isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }

  private int checkMigration(String script) throws SQLException {
    List<MigrationCheck.Finding> findings =
        MigrationCheck.checkScript(account.createDataSource(jdbcUrl), script);
    printResult(
        Map.of("statements", findings),
        () ->
            printTable(
                findings,
                each ->
                    List.of(
                        each.statement()
                            .replaceAll("\\s+", " ")
                            .replaceFirst("(?<=^.{57}).{4,}", "..."),
                        each.isOnline() ? "yes" : "NO",
                        Objects.requireNonNullElse(each.blockedWrites(), "nothing")),
                "STATEMENT",
                "ONLINE",
                "DELAYS"));
    return findings.stream().allMatch(MigrationCheck.Finding::isOnline)
        ? ExitCode.OK
        : ExitCode.SOFTWARE;
  }

  private void printProblems(List<Problem> problems) {
    if (problems.isEmpty()) {
      getOutput().println("Global transactions can use everything that the account can see.");
    } else {
      printTable(problems, each -> List.of(each.subject(), each.reason()), "OBJECT", "PROBLEM");
    }
  }
}
