package dev.quorate.cli;

import dev.quorate.coordinator.GroupInspector.LockWaitView;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.server.admin.TransactionAdmin;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "transactions",
    description = "Inspect transactions and locks, and resolve conflicts.",
    subcommands = {
      TransactionsCommand.ListTransactions.class,
      DiagnosisCommands.Show.class,
      DiagnosisCommands.ListRollbacks.class,
      DiagnosisCommands.ListSlow.class,
      TransactionsCommand.ListWaits.class,
      TransactionsCommand.ListHotRows.class,
      ConflictCommands.ListConflicts.class,
      ConflictCommands.Resolve.class,
      ConflictCommands.ListResolutions.class
    })
final class TransactionsCommand {
  @Command(name = "list", description = "List the transactions in progress, by id.")
  static final class ListTransactions extends TransactionSubcommand {
    @Mixin private final PageOptions page = new PageOptions();

    @Override
    void runOperation(TransactionAdmin admin) throws IOException {
      var transactions = admin.listTransactions(page.parseAfterId(), page.getMaxCount());
      printResult(transactions, () -> printTransactions(transactions));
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
                              .toList(),
                          Objects.requireNonNullElse(each.reservableColumn(), "-")),
                  "TRANSACTION",
                  "RESOURCE",
                  "KEY",
                  "WAIT_MS",
                  "BLOCKED_BY",
                  "COULD_BE_RESERVABLE"));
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
                          each.holderTransactionIds().stream().map(TransactionIds::format).toList(),
                          each.heldMs(),
                          each.refusalCount()),
                  "RESOURCE",
                  "KEY",
                  "WAITERS",
                  "HELD_BY",
                  "HELD_MS",
                  "REFUSALS"));
    }
  }
}
