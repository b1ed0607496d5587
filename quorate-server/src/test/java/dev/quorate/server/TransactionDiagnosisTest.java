package dev.quorate.server;

import static dev.quorate.server.CheckoutDriver.TIMEOUT;
import static dev.quorate.server.CheckoutDriver.configureClient;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.quorate.client.Branch;
import dev.quorate.client.BranchVote;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.QuorateException;
import dev.quorate.client.Resource;
import dev.quorate.coordinator.GroupInspector.Outcome;
import dev.quorate.coordinator.diagnosis.DiagnosticLog.Category;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.ResourceName;
import dev.quorate.server.admin.DiagnosisAdmin;
import dev.quorate.server.admin.TransactionAdmin;
import dev.quorate.server.admin.TransactionDiagnosis;
import dev.quorate.server.admin.TransactionDiagnosis.Step;
import dev.quorate.server.admin.TransactionReport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TransactionDiagnosisTest {
  private static final Duration DELAY = Duration.ofMillis(1_200);

  private static EmbeddedCluster cluster;
  private static QuorateClient client;
  private static Resource stock;
  private static Resource wallet;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = EmbeddedCluster.start(directory, 3, 3);
    client =
        QuorateClient.connect(configureClient(cluster.getSeeds()).setClientName("shop").build());
    stock = openResource("stock");
    wallet = openResource("wallet");
    GlobalTransaction warmUp = beginTransaction(TIMEOUT);
    lockRow(stock, warmUp, 0).vote(BranchVote.PREPARED);
    lockRow(wallet, warmUp, 0).vote(BranchVote.PREPARED);
    warmUp.commit();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    client.abort();
    cluster.close();
  }

  @Test
  void initiatorsReasonIsListedWithTheUndo() throws IOException {
    GlobalTransaction transaction = beginTransaction(TIMEOUT);
    lockRow(stock, transaction, 1).vote(BranchVote.PREPARED);
    transaction.getContext().markRollbackOnly("CouponExpired");
    transaction.rollback();

    waitForReason(transaction, "Client shop rolled back: CouponExpired");
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(inspectTransaction(transaction.getId()).diagnosis().timeline())
                    .anyMatch(step -> step.description().startsWith("Was undone")));
    assertThat(listIds(Category.ROLLED_BACK)).startsWith(transaction.getId());
  }

  @Test
  void failedBranchIsNamedWhetherOrNotItHadLocks() throws IOException {
    GlobalTransaction withLocks = beginTransaction(TIMEOUT);
    lockRow(stock, withLocks, 2).vote(BranchVote.PREPARED);
    lockRow(wallet, withLocks, 2).vote(BranchVote.FAILED);
    withLocks.rollback();
    GlobalTransaction withoutLocks = beginTransaction(TIMEOUT);
    wallet.openBranch(withoutLocks.getContext()).vote(BranchVote.FAILED);
    withoutLocks.rollback();

    for (GlobalTransaction transaction : List.of(withLocks, withoutLocks)) {
      assertThat(waitForReason(transaction, "Client shop failed in wallet").resourceName())
          .isEqualTo("wallet");
    }
  }

  @Test
  void branchThatFindsTheTransactionClosedIsNotTheReason() throws IOException {
    GlobalTransaction transaction = beginTransaction(TIMEOUT);
    Branch late = wallet.openBranch(transaction.getContext());
    transaction.rollback();
    assertThatThrownBy(() -> late.acquire(createKeys(3), List.of()))
        .isInstanceOf(QuorateException.class);
    late.vote(BranchVote.FAILED);

    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                inspectTransaction(transaction.getId()).diagnosis().timeline().stream()
                    .anyMatch(step -> step.description().endsWith("TRANSACTION_CLOSED")));
    waitForReason(transaction, "Client shop rolled back");
  }

  @Test
  void waitsNameTheirRowAndItsHolder() throws Exception {
    GlobalTransaction holder = beginTransaction(TIMEOUT);
    lockRow(stock, holder, 4).vote(BranchVote.PREPARED);
    GlobalTransaction delayed = beginTransaction(TIMEOUT);
    Branch delayedBranch = stock.openBranch(delayed.getContext());
    var grant = delayedBranch.acquireAsync(createKeys(4), List.of());
    GlobalTransaction refused = beginTransaction(TIMEOUT);
    assertThatThrownBy(
            () -> stock.openBranch(refused.getContext()).acquire(createKeys(4), List.of(), DELAY))
        .isInstanceOf(QuorateException.class);
    lockRow(wallet, holder, 4).vote(BranchVote.PREPARED);
    holder.commit();
    grant.join();
    delayedBranch.vote(BranchVote.PREPARED);
    delayed.commit();

    assertThat(
            List.of(
                waitForReason(refused, "LOCK_WAIT_TIMEOUT after \\d{4} ms for row sku/4 in stock"),
                waitForReason(delayed, "Spent \\d{4,} ms in a wait for row sku/4 in stock")))
        .allSatisfy(
            diagnosis -> {
              assertThat(diagnosis.key()).isEqualTo("sku/4");
              assertThat(diagnosis.timeline())
                  .extracting(Step::blockerTransactionId)
                  .contains(holder.getId());
            });
    waitForReason(holder, "Spent \\d{4,} ms before its branch in wallet");
    assertThat(listIds(Category.SLOW)).contains(holder.getId(), delayed.getId(), refused.getId());
    assertThat(listIds(Category.ROLLED_BACK)).doesNotContain(holder.getId(), delayed.getId());
  }

  @Test
  void stalledBranchIsNamed() throws IOException {
    GlobalTransaction timedOut = beginTransaction(Duration.ofSeconds(3));
    lockRow(wallet, timedOut, 5);
    GlobalTransaction slow = beginTransaction(TIMEOUT);
    Branch slowBranch = lockRow(wallet, slow, 6);
    GlobalTransaction unvoted = beginTransaction(TIMEOUT);
    lockRow(stock, unvoted, 7);
    assertThatThrownBy(unvoted::commit).isInstanceOf(QuorateException.class);
    slowBranch.vote(BranchVote.PREPARED);
    slow.commit();

    waitForReason(timedOut, "Timed out, with \\d{4,} ms in its branch in wallet");
    waitForReason(slow, "Spent \\d{4,} ms in its branch in wallet");
    waitForReason(unvoted, "No vote came from its branch in stock");
  }

  @Test
  void idThatWasNeverIssuedIsNotExpired() throws IOException {
    GlobalTransaction transaction = beginTransaction(TIMEOUT);
    transaction.commit();

    assertThat(inspectTransaction(transaction.getId()).outcome()).isEqualTo(Outcome.COMMITTED);
    assertThat(inspectTransaction(transaction.getId() + 1).outcome()).isEqualTo(Outcome.NOT_ISSUED);
    assertThat(inspectTransaction(1).outcome()).isEqualTo(Outcome.NOT_ISSUED);
  }

  private static TransactionDiagnosis waitForReason(GlobalTransaction transaction, String pattern)
      throws IOException {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(inspectTransaction(transaction.getId()).diagnosis())
                    .extracting(TransactionDiagnosis::reason)
                    .asString()
                    .matches(pattern));
    return inspectTransaction(transaction.getId()).diagnosis();
  }

  private static TransactionReport inspectTransaction(long transactionId) throws IOException {
    return new TransactionAdmin(cluster.getAdminClient(), TIMEOUT)
        .inspectTransaction(transactionId);
  }

  private static List<Long> listIds(Category category) throws IOException {
    return new DiagnosisAdmin(cluster.getAdminClient(), cluster.getAdminClient().getClusterStatus())
        .listDiagnoses(category, 100).stream().map(TransactionDiagnosis::transactionId).toList();
  }

  private static GlobalTransaction beginTransaction(Duration timeout) {
    return client.beginAsync(timeout).join();
  }

  private static Branch lockRow(Resource resource, GlobalTransaction transaction, int row) {
    Branch branch = resource.openBranch(transaction.getContext());
    branch.acquire(createKeys(row), List.of());
    return branch;
  }

  private static List<LockKey> createKeys(int row) {
    return List.of(LockKey.inNamespace("sku").addInteger(row).build());
  }

  private static Resource openResource(String name) {
    return client.openResource(
        new ResourceName(name), batch -> completedFuture(PhaseTwoReport.ALL_APPLIED));
  }
}
