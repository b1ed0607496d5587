package dev.quorate.server;

import static dev.quorate.server.CheckoutDriver.TIMEOUT;
import static dev.quorate.server.CheckoutDriver.configureClient;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.quorate.client.Branch;
import dev.quorate.client.BranchVote;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.Resource;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.TransactionIds;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Renders the console in headless Chromium, which must be on the PATH. It runs in continuous
 * integration and with {@code scripts/test -Pbrowser}.
 */
class ConsoleBrowserCheck {
  private static final String MARKUP = "<img src=x onerror=alert(1)>";
  private static final String ESCAPED_MARKUP = "&lt;img src=x onerror=alert(1)&gt;";

  @TempDir Path directory;

  @Test
  void showsAParkedConflictAndItsWaiterWithUsersTextAsText() throws IOException {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 3, 3);
        QuorateClient client = QuorateClient.connect(configureClient(cluster.getSeeds()).build())) {
      Resource stock =
          client.openResource(
              new ResourceName("stock"), batch -> completedFuture(reportConflicts(batch)));
      List<LockKey> keys = List.of(LockKey.inNamespace("sku").addText(MARKUP).build());
      GlobalTransaction holder = client.begin(TIMEOUT);
      Branch branch = stock.openBranch(holder.getContext());
      branch.acquire(keys, List.of());
      branch.vote(BranchVote.PREPARED);
      GlobalTransaction waiter = client.beginAsync(TIMEOUT).join();
      var _ = stock.openBranch(waiter.getContext()).acquireAsync(keys, List.of());
      holder.rollback();

      String holderId = TransactionIds.format(holder.getId());
      String url = "http://" + cluster.getSeeds().getFirst() + "/#" + holderId;
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(renderPage(url))
                      .contains(">unhealthy: ", "<polyline", "ROLLED_BACK", "PARKED")
                      .contains(
                          "resolve " + holderId + " stock", TransactionIds.format(waiter.getId()))
                      .contains("differs: " + ESCAPED_MARKUP, "sku/" + ESCAPED_MARKUP)
                      .doesNotContain(MARKUP));
    }
  }

  private static PhaseTwoReport reportConflicts(PhaseTwoBatch batch) {
    return new PhaseTwoReport.Applied(
        List.of(),
        batch.undos().stream()
            .map(undo -> new PhaseTwoReport.Conflict(undo.transactionId(), "differs: " + MARKUP))
            .toList(),
        List.of());
  }

  private String renderPage(String url) throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(
                "chromium",
                "--headless",
                "--disable-gpu",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--user-data-dir=" + directory.resolve("browser"),
                "--virtual-time-budget=4000",
                "--dump-dom",
                url));
    if (System.getProperty("user.name").equals("root")) {
      command.add("--no-sandbox");
    }
    Process browser =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();
    String page = new String(browser.getInputStream().readAllBytes(), UTF_8);
    browser.waitFor();
    return page;
  }
}
