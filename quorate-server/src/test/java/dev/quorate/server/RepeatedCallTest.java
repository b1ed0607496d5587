package dev.quorate.server;

import static dev.quorate.server.CheckoutDriver.TIMEOUT;
import static dev.quorate.server.CheckoutDriver.configureClient;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.Branch;
import dev.quorate.client.BranchVote;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.Outcome;
import dev.quorate.client.OutgoingCall;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.Resource;
import dev.quorate.client.TransactionContext;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.TransactionHeader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A transaction commits only if its receipts count every branch of a callee (R13). */
class RepeatedCallTest {
  private static EmbeddedCluster cluster;
  private static QuorateClient client;
  private static Resource wallet;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = EmbeddedCluster.start(directory, 1, 2);
    client = QuorateClient.connect(configureClient(cluster.getSeeds()).build());
    wallet =
        client.openResource(
            new ResourceName("wallet"),
            _ -> CompletableFuture.completedFuture(PhaseTwoReport.ALL_APPLIED));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    client.close();
    cluster.close();
  }

  @Test
  void executionsWithDifferentCallsRollBack() {
    assertRepetitionRollsBack(
        prependCall(RepeatedCallTest::debitInCallee), RepeatedCallTest::debitInCallee);
  }

  @Test
  void executionsWithDifferentCallsRollBackBehindARelayWithAReceipt() {
    assertRepetitionRollsBack(
        prependCall(RepeatedCallTest::debitThroughRelay), RepeatedCallTest::debitThroughRelay);
  }

  @Test
  void executionsThatWriteAtDifferentDepthsRollBack() {
    assertRepetitionRollsBack(RepeatedCallTest::debitInCallee, RepeatedCallTest::debitWallet);
  }

  @Test
  void executionsThatWriteAtDifferentDepthsRollBackBehindRelays() {
    assertRepetitionRollsBack(
        RepeatedCallTest::debitThroughRelay,
        context -> runCall(context, List.of(RepeatedCallTest::debitWallet)));
  }

  @Test
  void executionThatWritesBehindTwoCallsRollsBack() {
    assertRepetitionRollsBack(RepeatedCallTest::debitThroughRelay, RepeatedCallTest::debitWallet);
  }

  /** A call adds no branch of its own. */
  @Test
  void relaysUpToTheBranchLimitCommit() {
    Consumer<TransactionContext> writer =
        context -> {
          for (int index = 0; index < Limits.MAX_BRANCH_COUNT; index++) {
            debitThroughRelay(context);
          }
        };
    try (GlobalTransaction transaction = client.begin(Duration.ofMinutes(5))) {
      runCall(transaction.getContext(), List.of(writer));

      transaction.commit();

      assertThat(client.queryOutcome(transaction.getId())).isEqualTo(Outcome.COMMITTED);
    }
  }

  @Test
  void branchThatJoinsWithoutACallRollsBack() {
    try (GlobalTransaction transaction = client.begin(TIMEOUT)) {
      debitWallet(
          TransactionContext.fromHeader(
              new TransactionHeader(
                  transaction.getId(), transaction.getContext().getSignature(), TIMEOUT)));

      assertThatThrownBy(transaction::commit).hasMessageContaining("RECEIPT_MISMATCH");
    }
  }

  @Test
  void repetitionCommitsIfOnlyOneExecutionWrites() {
    Consumer<TransactionContext> writer =
        context -> {
          debitWallet(context);
          debitInCallee(context);
          debitInCallee(context);
          debitThroughRelay(context);
        };
    try (GlobalTransaction transaction = client.begin(TIMEOUT)) {
      runCall(transaction.getContext(), List.of(prependCall(_ -> {}), writer));
      runCall(transaction.getContext(), List.of(writer));

      transaction.commit();

      assertThat(client.queryOutcome(transaction.getId())).isEqualTo(Outcome.COMMITTED);
    }
  }

  private static void assertRepetitionRollsBack(
      Consumer<TransactionContext> first, Consumer<TransactionContext> second) {
    try (GlobalTransaction transaction = client.begin(TIMEOUT)) {
      runCall(transaction.getContext(), List.of(first, second));

      assertThatThrownBy(transaction::commit).hasMessageContaining("RECEIPT_MISMATCH");
    }
  }

  /** The caller receives only the receipt of the last execution. */
  private static void runCall(
      TransactionContext caller, List<Consumer<TransactionContext>> executions) {
    try (OutgoingCall call = caller.beginCall()) {
      String header = call.getHeaderValue();
      String receipt = null;
      for (Consumer<TransactionContext> execution : executions) {
        TransactionContext callee = TransactionContext.fromHeader(header);
        execution.accept(callee);
        receipt = callee.createReceipt();
      }
      call.recordReceipt(receipt);
    }
  }

  /** Like a cache miss, it changes the index of the later calls. */
  private static Consumer<TransactionContext> prependCall(Consumer<TransactionContext> execution) {
    return context -> {
      runCall(context, List.of(_ -> {}));
      execution.accept(context);
    };
  }

  private static void debitThroughRelay(TransactionContext context) {
    runCall(context, List.of(RepeatedCallTest::debitInCallee));
  }

  private static void debitInCallee(TransactionContext context) {
    runCall(context, List.of(RepeatedCallTest::debitWallet));
  }

  private static void debitWallet(TransactionContext context) {
    Branch branch = wallet.openBranch(context);
    branch.acquire(
        List.of(LockKey.inNamespace("wallet").addInteger(context.getTransactionId()).build()),
        List.of());
    branch.vote(BranchVote.PREPARED);
  }
}
