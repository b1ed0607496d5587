package dev.quorate.cli;

import dev.quorate.coordinator.GroupInspector.LockWaitView;
import dev.quorate.coordinator.GroupInspector.ParticipationView;
import dev.quorate.coordinator.GroupInspector.ResolutionView;
import dev.quorate.coordinator.GroupInspector.TransactionView;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.protocol.wire.UndoOrder;
import dev.quorate.server.admin.AdminRequest;
import dev.quorate.server.admin.TransactionAdmin;
import dev.quorate.server.admin.TransactionReport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "transactions",
    description = "Inspect transactions and locks, and resolve conflicts.",
    subcommands = {
      TransactionsCommand.ListTransactions.class,
      TransactionsCommand.Show.class,
      TransactionsCommand.ListWaits.class,
      TransactionsCommand.ListHotRows.class,
      TransactionsCommand.ListConflicts.class,
      TransactionsCommand.Resolve.class,
      TransactionsCommand.ListResolutions.class
    })
final class TransactionsCommand {
  abstract static class TransactionSubcommand extends ReportingSubcommand {
    private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(10);

    @Mixin private final ClusterOptions cluster = new ClusterOptions();

    abstract void runOperation(TransactionAdmin admin) throws IOException;

    @Override
    public final Integer call() throws IOException {
      runOperation(new TransactionAdmin(cluster.createAdminClient(), LEADER_TIMEOUT));
      return ExitCode.OK;
    }

    final void printTransactions(List<TransactionView> transactions) {
      printTable(
          transactions,
          each ->
              List.of(
                  TransactionIds.format(each.transactionId()),
                  each.phase(),
                  each.ageMs(),
                  each.timeoutMs(),
                  each.branches().size()),
          "TRANSACTION",
          "PHASE",
          "AGE_MS",
          "TIMEOUT_MS",
          "BRANCHES");
    }

    final void printParticipations(List<ParticipationView> participations) {
      printTable(
          participations,
          each ->
              List.of(
                  TransactionIds.format(each.transactionId()),
                  each.resourceName(),
                  each.state(),
                  each.lockedKeyCount(),
                  Objects.requireNonNullElse(each.conflict(), "")),
          "TRANSACTION",
          "RESOURCE",
          "STATE",
          "LOCKS",
          "CONFLICT");
    }
  }

  /** The size of a listing. */
  static class LimitOption {
    @Option(
        names = "--limit",
        paramLabel = "N",
        description = "Print at most this many (default: ${DEFAULT-VALUE}).")
    private int maxCount = 100;

    final int getMaxCount() {
      if (maxCount < 1 || maxCount > AdminRequest.MAX_PAGE_SIZE) {
        throw new IllegalArgumentException(
            "--limit must be between 1 and " + AdminRequest.MAX_PAGE_SIZE + ", but is " + maxCount);
      }
      return maxCount;
    }
  }

  /** The size and start of a listing that is ordered by transaction id. */
  static final class PageOptions extends LimitOption {
    @Option(names = "--after", paramLabel = "ID", description = "Continue after this transaction.")
    private @Nullable String afterId;

    long parseAfterId() {
      return afterId == null ? 0 : TransactionIds.parse(afterId);
    }
  }

  @Command(name = "list", description = "List the transactions in progress, by id.")
  static final class ListTransactions extends TransactionSubcommand {
    @Mixin private final PageOptions page = new PageOptions();

    @Override
    void runOperation(TransactionAdmin admin) throws IOException {
      var transactions = admin.listTransactions(page.parseAfterId(), page.getMaxCount());
      printResult(transactions, () -> printTransactions(transactions));
    }
  }

  @Command(name = "show", description = "Show a transaction's outcome, branches and locks.")
  static final class Show extends TransactionSubcommand {
    @Parameters(paramLabel = "ID", description = "The transaction.")
    private String transactionId = "";

    @Override
    void runOperation(TransactionAdmin admin) throws IOException {
      TransactionReport report = admin.inspectTransaction(TransactionIds.parse(transactionId));
      printResult(report, () -> printReport(report));
    }

    private void printReport(TransactionReport report) {
      getOutput().println("Transaction " + transactionId + " is " + report.outcome() + ".");
      if (report.transaction() instanceof TransactionView transaction) {
        getOutput().println();
        printTransactions(List.of(transaction));
        getOutput().println();
        printTable(
            transaction.branches(),
            each ->
                List.of(
                    TransactionIds.format(each.branchId()), each.resourceGroupId(), each.vote()),
            "BRANCH",
            "GROUP",
            "VOTE");
      }
      if (!report.participations().isEmpty()) {
        getOutput().println();
        printParticipations(report.participations());
      }
    }
  }

  @Command(name = "waits", description = "List the lock requests that wait, the longest first.")
  static final class ListWaits extends TransactionSubcommand {
    @Mixin private final LimitOption limit = new LimitOption();

    @Override
    void runOperation(TransactionAdmin admin) throws IOException {
      List<LockWaitView> waits = admin.listLockWaits(limit.getMaxCount());
      printResult(
          waits,
          () ->
              printTable(
                  waits,
                  each ->
                      List.of(
                          TransactionIds.format(each.transactionId()),
                          each.resourceName(),
                          each.key(),
                          each.waitMs(),
                          each.blockerTransactionIds().stream()
                              .map(TransactionIds::format)
                              .toList()),
                  "TRANSACTION",
                  "RESOURCE",
                  "KEY",
                  "WAIT_MS",
                  "BLOCKED_BY"));
    }
  }

  @Command(name = "hot-rows", description = "List the rows with the longest lock queues.")
  static final class ListHotRows extends TransactionSubcommand {
    @Mixin private final LimitOption limit = new LimitOption();

    @Override
    void runOperation(TransactionAdmin admin) throws IOException {
      var keys = admin.listHotKeys(limit.getMaxCount());
      printResult(
          keys,
          () ->
              printTable(
                  keys,
                  each ->
                      List.of(
                          each.resourceName(),
                          each.key(),
                          each.waiterCount(),
                          Math.round(each.holdMs()),
                          each.refusalCount()),
                  "RESOURCE",
                  "KEY",
                  "WAITERS",
                  "HOLD_MS",
                  "REFUSALS"));
    }
  }

  @Command(name = "conflicts", description = "List the transactions that wait for an operator.")
  static final class ListConflicts extends TransactionSubcommand {
    @Mixin private final PageOptions page = new PageOptions();

    @Override
    void runOperation(TransactionAdmin admin) throws IOException {
      var conflicts = admin.listConflicts(page.parseAfterId(), page.getMaxCount());
      printResult(conflicts, () -> printParticipations(conflicts));
    }
  }

  @Command(name = "resolve", description = "Choose how a parked conflict ends.")
  static final class Resolve extends TransactionSubcommand {
    enum Choice {
      RETRY,
      RESTORE,
      KEEP
    }

    @Parameters(index = "0", paramLabel = "ID", description = "The transaction.")
    private String transactionId = "";

    @Parameters(index = "1", paramLabel = "RESOURCE", description = "Where it is parked.")
    private String resourceName = "";

    @Parameters(
        index = "2",
        paramLabel = "CHOICE",
        description = {
          "retry: compare the rows again, after you have repaired them.",
          "restore: write the before images over the current rows.",
          "keep: leave the current rows and drop the undo records."
        })
    private Choice choice = Choice.RETRY;

    @Option(
        names = "--note",
        paramLabel = "TEXT",
        description = "A reason, logged with the choice.")
    private String note = "";

    @Override
    void runOperation(TransactionAdmin admin) throws IOException {
      UndoOrder.Mode mode =
          switch (choice) {
            case RETRY -> UndoOrder.Mode.VERIFY;
            case RESTORE -> UndoOrder.Mode.RESTORE;
            case KEEP -> UndoOrder.Mode.KEEP;
          };
      long id = TransactionIds.parse(transactionId);
      if (!admin.resolveConflict(new ResourceName(resourceName), id, mode, note)) {
        throw new IOException(
            "transaction %s is not parked in %s; see 'quorate transactions resolutions'"
                .formatted(transactionId, resourceName));
      }
      printResult(
          Map.of("transaction_id", id, "resource_name", resourceName, "mode", mode),
          () ->
              getOutput().println("The choice is logged. An instance of the service applies it."));
    }
  }

  @Command(name = "resolutions", description = "List who resolved recent conflicts, and how.")
  static final class ListResolutions extends TransactionSubcommand {
    @Override
    void runOperation(TransactionAdmin admin) throws IOException {
      List<ResolutionView> resolutions = admin.listResolutions();
      printResult(
          resolutions,
          () ->
              printTable(
                  resolutions,
                  each ->
                      List.of(
                          TransactionIds.format(each.transactionId()),
                          each.resourceName(),
                          each.mode(),
                          each.attribution()),
                  "TRANSACTION",
                  "RESOURCE",
                  "MODE",
                  "BY"));
    }
  }
}
