package dev.quorate.cli;

import dev.quorate.coordinator.GroupInspector.ResolutionView;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.protocol.wire.UndoOrder;
import dev.quorate.server.admin.TransactionAdmin;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code quorate transactions} that deal with parked conflicts. */
final class ConflictCommands {
  private ConflictCommands() {}

  @Command(name = "conflicts", description = "List the transactions that wait for an operator.")
  static final class ListConflicts extends TransactionSubcommand {
    @Mixin private final PageOptions page = new PageOptions();

    @Override
    void runOperation(TransactionAdmin admin) throws IOException {
      var conflicts = admin.listConflicts(page.parseAfterId(), page.getMaxCount());
      printResult(
          conflicts,
          () -> {
            printParticipations(conflicts);
            if (!conflicts.isEmpty()) {
              getOutput()
                  .println(
                      "'quorate recover show RESOURCE JDBC_URL ID' prints the rows and their values.");
            }
          });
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
          "restore: write the before images over the reported rows, unless they have changed again.",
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
