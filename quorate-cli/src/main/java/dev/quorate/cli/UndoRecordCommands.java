package dev.quorate.cli;

import static java.util.function.Function.identity;
import static java.util.stream.Collectors.toMap;

import dev.quorate.client.PhaseTwoBatch.EndedBranch;
import dev.quorate.coordinator.GroupInspector.DeclarationsView;
import dev.quorate.coordinator.GroupInspector.Outcome;
import dev.quorate.coordinator.GroupInspector.ParticipationState;
import dev.quorate.coordinator.GroupInspector.TransactionView;
import dev.quorate.jdbc.internal.core.BranchRepair;
import dev.quorate.jdbc.internal.core.Resolution;
import dev.quorate.jdbc.internal.phasetwo.RecordRepair;
import dev.quorate.jdbc.internal.repair.BranchRepairs;
import dev.quorate.jdbc.internal.tcc.ActionRepair;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.server.admin.ResourceAdmin;
import dev.quorate.server.admin.ResourceStatus;
import dev.quorate.server.admin.TransactionAdmin;
import dev.quorate.server.admin.TransactionReport;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.sql.DataSource;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code quorate recover} that work on a service's database. */
final class UndoRecordCommands {
  private UndoRecordCommands() {}

  /** {@code outcome} is what any group knows; EXPIRED if none does. */
  record OrphanedRecord(long transactionId, long branchId, Outcome outcome) {}

  /** A participation that its home group has lost is later discarded without an order. */
  static boolean expectsOrder(TransactionReport report, ResourceName resource) {
    boolean isMember =
        report.transaction() instanceof TransactionView home
            && home.branches().stream().anyMatch(each -> each.resourceId() == resource.computeId());
    return report.participations().stream()
        .filter(each -> each.resourceName().equals(resource.value()))
        .anyMatch(each -> isMember || each.outcome() != null);
  }

  abstract static class DatabaseSubcommand extends ReportingSubcommand {
    static final Duration LEADER_TIMEOUT = Duration.ofSeconds(10);

    @Mixin final ClusterOptions cluster = new ClusterOptions();

    @Parameters(index = "0", paramLabel = "RESOURCE", description = "The database's resource name.")
    String resourceName = "";

    @Parameters(index = "1", paramLabel = "JDBC_URL", description = "The database.")
    private String jdbcUrl = "";

    @Mixin private final DatabaseAccount account = new DatabaseAccount();

    final List<OrphanedRecord> listOrphans(BranchRepair repair) throws IOException, SQLException {
      repair.checkCluster(cluster.createAdminClient().getClusterStatus().clusterId());
      loadDeclarations(repair);
      return findOrphans(
          repair,
          new ResourceName(resourceName),
          new TransactionAdmin(cluster.createAdminClient(), LEADER_TIMEOUT));
    }

    final BranchRepair openRepair() throws SQLException {
      return BranchRepairs.openResource(createDataSource(), resourceName);
    }

    /** Waits for a move in progress, during which no group lists the resource's commands. */
    final void loadDeclarations(BranchRepair repair) throws IOException {
      List<String> declarations =
          new ResourceAdmin(cluster.createAdminClient(), LEADER_TIMEOUT)
              .findDeclarations(new ResourceName(resourceName))
              .map(DeclarationsView::declarations)
              .orElse(List.of());
      if (repair instanceof RecordRepair records) {
        records.setDeclarations(String.join("\n", declarations));
      }
    }

    final DataSource createDataSource() {
      return account.createDataSource(jdbcUrl);
    }

    private static List<OrphanedRecord> findOrphans(
        BranchRepair repair, ResourceName resource, TransactionAdmin admin)
        throws IOException, SQLException {
      List<Long> transactionIds =
          repair.listBranches().stream().map(EndedBranch::transactionId).toList();
      // The groups answer at different times, so an outcome in transit can be in neither report.
      Set<Long> candidateIds = findUnorderedReports(transactionIds, resource, admin).keySet();
      Map<Long, TransactionReport> unknownReports =
          findUnorderedReports(List.copyOf(candidateIds), resource, admin);
      // Reading again leaves out the transactions that settled while the groups were asked.
      List<OrphanedRecord> orphans = new ArrayList<>();
      for (EndedBranch entry : repair.listBranches()) {
        TransactionReport report = unknownReports.get(entry.transactionId());
        if (report != null) {
          orphans.add(
              new OrphanedRecord(entry.transactionId(), entry.branchId(), findOutcome(report)));
        }
      }
      return orphans;
    }

    private static Map<Long, TransactionReport> findUnorderedReports(
        List<Long> transactionIds, ResourceName resource, TransactionAdmin admin)
        throws IOException {
      return admin.inspectTransactions(transactionIds).stream()
          .filter(report -> !expectsOrder(report, resource))
          .collect(toMap(TransactionReport::transactionId, identity()));
    }

    private static Outcome findOutcome(TransactionReport report) {
      // The record proves that the id was issued, even if a forced recovery has lost its begin.
      if (report.outcome() instanceof Outcome known
          && known != Outcome.NOT_ISSUED
          && known != Outcome.EXPIRED) {
        return known;
      }
      for (var participation : report.participations()) {
        if (participation.outcome() instanceof Outcome ordered) {
          return ordered;
        }
      }
      return Outcome.EXPIRED;
    }
  }

  @Command(
      name = "undo-records",
      description = "List a resource's undo records or actions that will get no phase-two command.")
  static final class ListOrphans extends DatabaseSubcommand {
    @Override
    public Integer call() throws IOException, SQLException {
      List<OrphanedRecord> orphans;
      try (BranchRepair repair = openRepair()) {
        orphans = listOrphans(repair);
      }
      List<String> otherNames =
          ActionRepair.listStoreNames(createDataSource()).stream()
              .filter(name -> !name.equals(resourceName))
              .toList();
      long backlogCount =
          new ResourceAdmin(cluster.createAdminClient(), LEADER_TIMEOUT)
              .findResource(new ResourceName(resourceName))
              .map(ResourceStatus::backlogCount)
              .orElse(0L);
      printResult(
          Map.of(
              "records",
              orphans,
              "backlog_count",
              backlogCount,
              "other_resource_names",
              otherNames),
          () -> {
            printOrphans(orphans);
            otherNames.forEach(
                name ->
                    getOutput()
                        .println(
                            "The database also has the actions of " + name + "; list them too."));
          });
      return ExitCode.OK;
    }

    private void printOrphans(List<OrphanedRecord> orphans) {
      printTable(
          orphans,
          each ->
              List.of(
                  TransactionIds.format(each.transactionId()),
                  TransactionIds.format(each.branchId()),
                  each.outcome()),
          "TRANSACTION",
          "BRANCH",
          "OUTCOME");
    }
  }

  @Command(
      name = "show",
      description =
          "Print a transaction's recorded changes, and the rows that conflict with their undo.")
  static final class Show extends DatabaseSubcommand {
    @Parameters(index = "2", paramLabel = "ID", description = "The transaction.")
    private String transactionId = "";

    @Override
    public Integer call() throws IOException, SQLException {
      long id = TransactionIds.parse(transactionId);
      try (BranchRepair repair = openRepair()) {
        List<String> changes = repair.describeChanges(id);
        if (changes.isEmpty()) {
          throw new IOException(
              "transaction " + transactionId + " has no undo record in " + resourceName);
        }
        try {
          loadDeclarations(repair);
        } catch (IOException | IllegalArgumentException failure) {
          getErrorOutput().println("Declared bounds are not checked: " + failure.getMessage());
        }
        List<String> conflicts = repair.describeConflicts(id);
        printResult(
            Map.of("changes", changes, "conflicts", conflicts),
            () -> {
              printLines(changes);
              getOutput()
                  .println(conflicts.isEmpty() ? "\nNo row has changed since." : "\nConflicts:");
              printLines(conflicts);
            });
      }
      return ExitCode.OK;
    }

    private void printLines(List<String> texts) {
      texts.stream()
          .flatMap(String::lines)
          .forEach(line -> getOutput().println(sanitizeText(line)));
    }
  }

  @Command(
      name = "resolve",
      description = "Apply or discard undo records that no phase-two command will apply.")
  static final class Resolve extends DatabaseSubcommand {
    @Parameters(index = "2", paramLabel = "ID", description = "The transaction.")
    private String transactionId = "";

    @Parameters(
        index = "3",
        paramLabel = "CHOICE",
        description = {
          "commit: keep the rows and apply the deferred credits, or confirm the actions.",
          "rollback: undo the changes, unless a row has changed since, or cancel the actions.",
          "restore: also overwrite the rows that rollback has reported.",
          "discard: only delete the records."
        })
    private Resolution choice = Resolution.ROLLBACK;

    @Override
    public Integer call() throws IOException, SQLException {
      long id = TransactionIds.parse(transactionId);
      try (BranchRepair repair = openRepair()) {
        Outcome outcome = findResolvableOutcome(repair, id);
        Outcome chosenOutcome =
            choice == Resolution.COMMIT ? Outcome.COMMITTED : Outcome.ROLLED_BACK;
        if (outcome == Outcome.UNDECIDED
            || (choice != Resolution.DISCARD
                && outcome != Outcome.EXPIRED
                && outcome != chosenOutcome)) {
          throw new IOException(
              "transaction %s is %s, which excludes %s".formatted(transactionId, outcome, choice));
        }
        if (outcome == Outcome.COMMITTED && choice == Resolution.COMMIT) {
          repair.applyKnownCommit(id);
        } else {
          repair.resolveRecords(id, choice);
        }
      }
      printResult(
          Map.of("transaction_id", id, "resource_name", resourceName, "choice", choice),
          () ->
              getOutput()
                  .println(
                      "The choice is applied. An instance of the service runs the callbacks of actions."));
      return ExitCode.OK;
    }

    /** A parked order runs again only by an operator's choice, and its rows are still locked. */
    private Outcome findResolvableOutcome(BranchRepair repair, long id)
        throws IOException, SQLException {
      for (OrphanedRecord orphan : listOrphans(repair)) {
        if (orphan.transactionId() == id) {
          return orphan.outcome();
        }
      }
      if (repair instanceof RecordRepair records && records.hasUncertainSchema(id)) {
        TransactionAdmin admin = new TransactionAdmin(cluster.createAdminClient(), LEADER_TIMEOUT);
        for (var participation :
            admin.inspectTransactions(List.of(id)).getFirst().participations()) {
          if (participation.resourceName().equals(resourceName)
              && participation.state() == ParticipationState.PARKED
              && participation.outcome() instanceof Outcome outcome) {
            return outcome;
          }
        }
      }
      throw new IOException(
          "transaction %s has no orphaned undo record in %s, and none that is parked because of its schema"
              .formatted(transactionId, resourceName));
    }
  }
}
