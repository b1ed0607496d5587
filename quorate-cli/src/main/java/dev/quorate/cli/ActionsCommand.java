package dev.quorate.cli;

import dev.quorate.client.tcc.TccStoreException;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.tcc.ActionRepair;
import dev.quorate.jdbc.tcc.FailureTable;
import dev.quorate.jdbc.tcc.JdbcTccStore;
import dev.quorate.protocol.TransactionIds;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import javax.sql.DataSource;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Works on a service's database, where the exceptions of its actions stay. It needs no cluster. */
@Command(
    name = "actions",
    description = "List, retry and skip the confirms and cancels that keep failing.",
    subcommands = {
      ActionsCommand.ListFailures.class,
      ActionsCommand.Retry.class,
      ActionsCommand.Skip.class
    })
final class ActionsCommand {
  abstract static class StoreSubcommand extends ReportingSubcommand {
    @Parameters(
        index = "0",
        paramLabel = "RESOURCE",
        description = "The actions' resource, such as orders-tcc.")
    private String resourceName = "";

    @Parameters(index = "1", paramLabel = "JDBC_URL", description = "Its database.")
    private String jdbcUrl = "";

    @Mixin private final DatabaseAccount account = new DatabaseAccount();

    abstract void runOperation(FailureTable failures) throws IOException;

    @Override
    public final Integer call() throws IOException, SQLException {
      DataSource database = account.createDataSource(jdbcUrl);
      List<String> names = ActionRepair.listStoreNames(database);
      if (!names.contains(resourceName)) {
        throw new IOException(
            "the database stores the actions of " + names + ", not of " + resourceName);
      }
      var options = DataSourceOptions.builder().skipDurabilityCheck().skipTableCreation().build();
      try {
        runOperation(JdbcTccStore.open(resourceName, database, options).getFailures());
      } catch (TccStoreException failure) {
        throw new IOException(failure.getMessage(), failure);
      }
      return ExitCode.OK;
    }

    final void printChange(int callbackCount, String description) throws IOException {
      if (callbackCount == 0) {
        throw new IOException("no such callback is failing; see 'quorate actions list'");
      }
      printResult(
          Map.of("callback_count", callbackCount),
          () -> getOutput().println("Callbacks that " + description + ": " + callbackCount));
    }
  }

  @Command(name = "list", description = "List the failing callbacks, and then the skipped ones.")
  static final class ListFailures extends StoreSubcommand {
    @Mixin
    private final TransactionSubcommand.LimitOption limit = new TransactionSubcommand.LimitOption();

    @Override
    void runOperation(FailureTable failures) {
      List<FailureTable.Entry> entries = failures.listEntries(limit.getMaxCount());
      printResult(
          entries,
          () ->
              printTable(
                  entries,
                  each ->
                      List.of(
                          TransactionIds.format(each.transactionId()),
                          TransactionIds.format(each.branchId()),
                          each.actionName(),
                          each.failure().callback(),
                          each.failure().state(),
                          each.failure().failureCount(),
                          each.failure().exception()),
                  "TRANSACTION",
                  "BRANCH",
                  "ACTION",
                  "CALLBACK",
                  "STATE",
                  "FAILURES",
                  "EXCEPTION"));
    }
  }

  @Command(
      name = "retry",
      description = "Run failing callbacks again now, also after a permanent failure.")
  static final class Retry extends StoreSubcommand {
    @Parameters(index = "2", paramLabel = "ID", description = "The transaction, or 'all'.")
    private String transactionId = "";

    @Override
    void runOperation(FailureTable failures) throws IOException {
      printChange(
          failures.retryCallbacks(
              transactionId.equals("all") ? 0 : TransactionIds.parse(transactionId)),
          "an instance runs again");
    }
  }

  @Command(
      name = "skip",
      description = "Count a transaction's failing callback as done, without running it.")
  static final class Skip extends StoreSubcommand {
    @Parameters(index = "2", paramLabel = "ID", description = "The transaction.")
    private String transactionId = "";

    @Override
    void runOperation(FailureTable failures) throws IOException {
      printChange(failures.skipCallbacks(TransactionIds.parse(transactionId)), "count as done");
    }
  }
}
