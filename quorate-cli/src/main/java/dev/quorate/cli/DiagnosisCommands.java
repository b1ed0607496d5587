package dev.quorate.cli;

import static java.util.Objects.requireNonNullElse;

import dev.quorate.coordinator.GroupInspector.TransactionView;
import dev.quorate.coordinator.diagnosis.DiagnosticLog.Category;
import dev.quorate.protocol.BusinessKey;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.server.admin.AdminClient;
import dev.quorate.server.admin.ClusterStatus;
import dev.quorate.server.admin.DiagnosisAdmin;
import dev.quorate.server.admin.TransactionAdmin;
import dev.quorate.server.admin.TransactionDiagnosis;
import dev.quorate.server.admin.TransactionReport;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code quorate transactions} that explain transactions. */
final class DiagnosisCommands {
  private DiagnosisCommands() {}

  @Command(
      name = "show",
      description =
          "Show a transaction's outcome, branches and locks, and why it failed or was slow.")
  static final class Show extends TransactionSubcommand {
    @Parameters(paramLabel = "ID", arity = "0..1", description = "The transaction.")
    private String transactionId = "";

    @Option(
        names = "--key",
        paramLabel = "KEY",
        description = "Instead of an id: the latest transaction with this business key.")
    private String key = "";

    @Override
    void runOperation(TransactionAdmin admin) throws IOException {
      if (transactionId.isEmpty() == key.isEmpty()) {
        throw new IllegalArgumentException("Give either a transaction id or --key");
      } else if (!key.isEmpty()) {
        transactionId = TransactionIds.format(findTransactionId(admin, new BusinessKey(key)));
      }
      TransactionReport report = admin.inspectTransaction(TransactionIds.parse(transactionId));
      printResult(report, () -> printReport(report));
    }

    /** An unknown {@code key} is a failure of the lookup, and not a usage error. */
    private static long findTransactionId(TransactionAdmin admin, BusinessKey key)
        throws IOException {
      try {
        return admin.findTransactionId(key);
      } catch (IllegalArgumentException unknownKey) {
        throw new IOException(unknownKey.getMessage());
      }
    }

    private void printReport(TransactionReport report) {
      getOutput().println("Transaction " + transactionId + " is " + report.outcome() + ".");
      if (report.diagnosis() instanceof TransactionDiagnosis diagnosis) {
        printDiagnosis(diagnosis);
      } else if (report.getNotice() instanceof String notice) {
        getOutput().println(notice);
      }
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

    private void printDiagnosis(TransactionDiagnosis diagnosis) {
      getOutput()
          .printf(
              "Reason: %s%nIt began at %s, and was decided after %d ms.%n%n",
              sanitizeText(diagnosis.reason()),
              Instant.ofEpochMilli(diagnosis.beginTimeMs()),
              diagnosis.durationMs());
      printTable(
          diagnosis.timeline(),
          step ->
              List.of(
                  step.offsetMs(),
                  requireNonNullElse(step.resourceName(), ""),
                  step.blockerTransactionId() instanceof Long id
                      ? step.description() + ", blocked by " + TransactionIds.format(id)
                      : step.description()),
          "AT_MS",
          "RESOURCE",
          "EVENT");
    }
  }

  abstract static class ListDiagnoses extends ReportingSubcommand {
    @Mixin private final ClusterOptions cluster = new ClusterOptions();

    @Mixin
    private final TransactionSubcommand.LimitOption limit = new TransactionSubcommand.LimitOption();

    private final Category category;

    ListDiagnoses(Category category) {
      this.category = category;
    }

    @Override
    public final Integer call() throws IOException {
      int maxCount = limit.getMaxCount();
      AdminClient client = cluster.createAdminClient();
      ClusterStatus status = client.getClusterStatus();
      DiagnosisAdmin admin = new DiagnosisAdmin(client, status);
      List<TransactionDiagnosis> diagnoses = admin.listDiagnoses(category, maxCount);
      int answerCount = admin.getMinAnswerCount();
      int nodeCount = status.nodes().size();
      if (answerCount > 0) {
        printResult(diagnoses, () -> printDiagnoses(diagnoses));
      }
      if (answerCount < nodeCount) {
        getErrorOutput()
            .printf(
                "Only %d of %d nodes answered, so transactions may be missing; see 'quorate status'.%n",
                answerCount, nodeCount);
      }
      return 2 * answerCount > nodeCount ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private void printDiagnoses(List<TransactionDiagnosis> diagnoses) {
      printTable(
          diagnoses,
          each ->
              List.of(
                  TransactionIds.format(each.transactionId()),
                  Instant.ofEpochMilli(each.beginTimeMs()),
                  each.durationMs(),
                  each.outcome(),
                  each.reason()),
          "TRANSACTION",
          "BEGAN",
          "DURATION_MS",
          "OUTCOME",
          "REASON");
    }
  }

  @Command(name = "rollbacks", description = "List the latest rollbacks, with their reasons.")
  static final class ListRollbacks extends ListDiagnoses {
    ListRollbacks() {
      super(Category.ROLLED_BACK);
    }
  }

  @Command(name = "slow", description = "List the latest transactions that took 1 s or more.")
  static final class ListSlow extends ListDiagnoses {
    ListSlow() {
      super(Category.SLOW);
    }
  }
}
