package dev.quorate.server;

import static dev.quorate.server.CheckoutDriver.TIMEOUT;
import static dev.quorate.server.CheckoutDriver.configureClient;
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
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;

/** Uses the console in a browser, in continuous integration and {@code scripts/test -Pbrowser}. */
class ConsoleBrowserCheck {
  private static final String MARKUP = "<img src=x onerror=alert(1)>";
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(30);
  private static Browser browser;

  @TempDir Path directory;
  private EmbeddedCluster cluster;
  private QuorateClient client;
  private Resource stock;

  @BeforeAll
  static void startBrowser() {
    browser = new Browser();
  }

  @AfterAll
  static void stopBrowser() {
    browser.close();
  }

  @BeforeEach
  void startCluster() throws IOException {
    cluster = EmbeddedCluster.start(directory, 3, 3);
    client = QuorateClient.connect(configureClient(cluster.getSeeds()).build());
    stock =
        client.openResource(
            new ResourceName("stock"), batch -> completedFuture(reportConflicts(batch)));
    browser.setWidth(1400);
    openConsole(1);
  }

  @AfterEach
  void stopCluster() throws IOException {
    browser.getDriver().get("about:blank");
    client.abort();
    cluster.close();
  }

  @Test
  void showsAParkedConflictAndItsWaiterWithUsersTextAsText() {
    GlobalTransaction holder = prepareBranch(stock, MARKUP);
    GlobalTransaction waiter = startWaiter(MARKUP);
    holder.getContext().markRollbackOnly(MARKUP);
    holder.rollback();

    waitForText("header", "unhealthy", "stock has 1 parked");
    waitForText("#conflicts", "resolve " + holder + " stock", "differs: " + MARKUP);
    waitForText("#lock-waits", waiter.toString(), holder.toString(), "sku/" + MARKUP);
    waitForText("#hot-keys", holder.toString());
    await().atMost(TIMEOUT).until(() -> readNumber("[data-heading='Held, ms']") >= 2_000);
    waitForText("#rollbacks", holder.toString(), "rolled back: " + MARKUP);
    searchTransaction(holder.toString());
    waitForText("#transaction", "ROLLED_BACK", "PARKED", "rolled back: " + MARKUP);
    assertThat(browser.evaluateScript("document.images.length")).isEqualTo(0L);

    browser.setWidth(390);
    assertThat(
            browser.evaluateScript(
                """
                [...document.querySelectorAll('td, li, button')]
                  .filter((element) => element.getBoundingClientRect().right > 390)
                  .map((element) => element.outerHTML)\
                """))
        .isEqualTo(List.of());
    waitForText("#resources", "1 parked");
    searchTransaction("0000000000000001");
    waitForText("#transaction", "NOT_ISSUED", "never issued");
    GlobalTransaction keyed = client.beginWithKeyAsync("checkout/a b#1", LONG_TIMEOUT).join();
    browser.getDriver().findElement(By.id("search-id")).clear();
    browser.getDriver().findElement(By.id("search-id")).sendKeys("checkout/a b#1");
    browser.getDriver().findElement(By.cssSelector("button[value=key]")).click();
    waitForText("#transaction-title", keyed.toString());
  }

  @Test
  void truncatedListsStateTheirTotal() {
    for (int row = 0; row < 105; row++) {
      prepareBranch(stock, "row-" + row).rollback();
      startWaiter("row-" + row);
    }

    waitForText("#conflicts", "Showing 100 of 105");
    waitForText("#lock-waits", "Showing 100 of 105");
    waitForText("#hot-keys", "Showing 100 rows");
  }

  @Test
  void historyHasAccurateQuantilesAndSurvivesARestart() throws Exception {
    cluster.killNode(3);
    cluster.waitUntil(status -> status.isAvailable());
    LongSummaryStatistics durationsMs = new LongSummaryStatistics();
    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              long startNanos = System.nanoTime();
              GlobalTransaction transaction = client.begin(TIMEOUT);
              Thread.sleep(526);
              transaction.commit();
              durationsMs.accept((System.nanoTime() - startNanos) / 1_000_000);
              return readNumber("#latency-plot .series-0 strong") > 0;
            });
    for (String series : List.of(".series-0", ".series-1")) {
      assertThat(readNumber("#latency-plot " + series + " strong"))
          .isBetween(526L, durationsMs.getMax() * 33 / 32 + 1);
    }
    waitForText("#events", "Node 3 is unreachable");

    cluster.startNode(3);
    openConsole(3);

    waitForText("#events", "Node 3 is unreachable", "Node 3 is no longer unreachable");
    assertThat(
            browser.evaluateScript(
                "document.querySelector('#latency-plot path').getAttribute('d')"))
        .asString()
        .startsWith("M");
  }

  @Test
  void showsAMissingInstanceALostMajorityAndAPausedNode() throws IOException {
    Resource wallet =
        client.openResource(new ResourceName("wallet"), batch -> new CompletableFuture<>());
    prepareBranch(wallet, "account").rollback();
    client.close();
    waitForText("header", "unhealthy", "wallet has 1 pending phase-two command and no instance");

    cluster.killNode(2);
    cluster.killNode(3);
    waitForText("header", "unavailable", "No leader in groups 0, 1, 2");
    waitForText("#resources", "wallet", "No leader");
    assertThat(browser.readText("header") + browser.readText("#resources"))
        .doesNotContain("no instance");

    // Like a stopped process, this socket accepts connections and never answers.
    cluster.killNode(1);
    try (ServerSocket pausedNode = new ServerSocket()) {
      pausedNode.bind(cluster.getConfig(1).getListenAddress().resolve());
      waitForText("header", "Not current", "did not answer within 3 s");
      assertThat(browser.evaluateScript("getComputedStyle(document.querySelector('main')).opacity"))
          .isEqualTo("0.4");
    }
    cluster.startNode(1);
    waitForText("header", "unavailable");
    assertThat(browser.readText("main.outdated")).isEmpty();
  }

  private GlobalTransaction prepareBranch(Resource resource, String row) {
    GlobalTransaction transaction = client.beginAsync(LONG_TIMEOUT).join();
    Branch branch = resource.openBranch(transaction.getContext());
    branch.acquire(createKeys(row), List.of());
    branch.vote(BranchVote.PREPARED);
    return transaction;
  }

  private GlobalTransaction startWaiter(String row) {
    GlobalTransaction waiter = client.beginAsync(LONG_TIMEOUT).join();
    var _ =
        stock
            .openBranch(waiter.getContext())
            .acquireAsync(createKeys(row), List.of(), LONG_TIMEOUT);
    return waiter;
  }

  private void openConsole(int nodeId) {
    browser.getDriver().get("http://" + cluster.getConfig(nodeId).getAdvertisedAddress());
  }

  private static void searchTransaction(String transactionId) {
    var input = browser.getDriver().findElement(By.id("search-id"));
    input.clear();
    input.sendKeys(transactionId, Keys.ENTER);
  }

  private static void waitForText(String selector, String... expectedTexts) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> assertThat(browser.readText(selector)).contains(expectedTexts));
  }

  private static long readNumber(String selector) {
    return Long.parseLong("0" + browser.readText(selector).replaceAll("\\D", ""));
  }

  private static List<LockKey> createKeys(String row) {
    return List.of(LockKey.inNamespace("sku").addText(row).build());
  }

  private static PhaseTwoReport reportConflicts(PhaseTwoBatch batch) {
    return new PhaseTwoReport.Applied(
        List.of(),
        batch.undos().stream()
            .map(undo -> new PhaseTwoReport.Conflict(undo.transactionId(), "differs: " + MARKUP))
            .toList(),
        List.of());
  }
}
