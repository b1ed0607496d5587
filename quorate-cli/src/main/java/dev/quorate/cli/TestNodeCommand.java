package dev.quorate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.server.EmbeddedCluster;
import dev.quorate.server.admin.AdminClient;
import dev.quorate.server.admin.GroupStatus;
import dev.quorate.server.admin.ResourceStatus;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

/**
 * The node of {@code quorate-junit}. It prints its address, and then answers each line of its
 * input, a timeout in milliseconds, once all transactions are settled. It exits at the end of its
 * input.
 */
@Command(name = "test-node", hidden = true, description = "Run a temporary node for quorate-junit.")
final class TestNodeCommand extends Subcommand {
  private static final long POLL_INTERVAL_MS = 10;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory("quorate-test-node-");
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1, 1);
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8))) {
      printReply(cluster.getSeeds().getFirst());
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        printReply(awaitSettlement(cluster.getAdminClient(), Long.parseLong(line)));
      }
    } finally {
      try (Stream<Path> files = Files.walk(directory)) {
        files.sorted(Comparator.reverseOrder()).forEach(file -> file.toFile().delete());
      }
    }
    return ExitCode.OK;
  }

  private void printReply(String text) {
    getOutput().println("quorate-test-node: " + ReportingSubcommand.sanitizeText(text));
    getOutput().flush();
  }

  /** Returns what is still unsettled, or an empty string. */
  private static String awaitSettlement(AdminClient admin, long timeoutMs)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      GroupStatus group = admin.getClusterStatus().groups().getFirst();
      List<ResourceStatus> busyResources =
          group.resources().stream()
              .filter(each -> each.backlogCount() + each.lockCount() + each.conflictCount() > 0)
              .toList();
      if (group.hasLeader()
          && group.openTransactionCount() + group.unsettledTransactionCount() == 0
          && busyResources.isEmpty()) {
        return "";
      } else if (busyResources.stream().anyMatch(each -> each.conflictCount() > 0)
          || TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos) >= timeoutMs) {
        return "%d transactions are undecided, and these resources are not settled: %s"
            .formatted(group.openTransactionCount(), busyResources);
      }
      Thread.sleep(POLL_INTERVAL_MS);
    }
  }
}
