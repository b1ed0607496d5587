package dev.quorate.cli;

import dev.quorate.coordinator.GroupInspector.ParticipationView;
import dev.quorate.coordinator.GroupInspector.TransactionView;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.server.admin.AdminRequest;
import dev.quorate.server.admin.TransactionAdmin;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A subcommand of {@code quorate transactions}, with the tables and options that they share. */
abstract class TransactionSubcommand extends ReportingSubcommand {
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
}
