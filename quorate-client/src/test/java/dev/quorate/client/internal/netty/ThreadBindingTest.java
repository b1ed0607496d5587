package dev.quorate.client.internal.netty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.Branch;
import dev.quorate.client.BranchVote;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.OutgoingCall;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.wire.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import javax.net.ServerSocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The blocking API, whose context is bound to the calling thread. */
class ThreadBindingTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private MockNode node;
  private QuorateClient client;

  @BeforeEach
  void connectClient() throws IOException {
    node = new MockNode(ServerSocketFactory.getDefault());
    client = QuorateClient.connect(node.createConfig().build());
  }

  @AfterEach
  void closeClient() throws IOException {
    client.abort();
    node.close();
    assertThat(TransactionContext.getCurrent()).isNull();
  }

  @Test
  void commitKeepsTheBindingOfLaterTransaction() {
    try (GlobalTransaction first = client.begin(TIMEOUT);
        GlobalTransaction second = client.begin(TIMEOUT)) {
      first.commit();

      assertThat(TransactionContext.getCurrent()).isSameAs(second.getContext());
      assertThat(TransactionContext.listSuspended()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rollbackOnAnotherThreadKeepsTheBinding(boolean isClose) {
    try (GlobalTransaction transaction = client.begin(TIMEOUT)) {
      CompletableFuture.runAsync(
              isClose ? transaction::close : transaction::rollback, ThreadBindingTest::startThread)
          .join();

      assertThat(TransactionContext.getCurrent()).isSameAs(transaction.getContext());
      assertThat(transaction.getContext().isRollbackOnly()).isTrue();
    }
  }

  @Test
  void commitOnAnotherThreadEndsTheBinding() {
    CompletableFuture.runAsync(client.begin(TIMEOUT)::commit, ThreadBindingTest::startThread)
        .join();

    assertThat(TransactionContext.getCurrent()).isNull();
  }

  @Test
  void failureOfNonMemberReachesTheInitiatorWithoutTheHomeGroup() {
    try (GlobalTransaction transaction = client.begin(TIMEOUT);
        OutgoingCall call = transaction.getContext().beginCall()) {
      TransactionContext callee = TransactionContext.fromHeader(call.getHeaderValue());
      Branch branch =
          client
              .openResource(
                  new ResourceName("stock"),
                  batch -> CompletableFuture.completedFuture(PhaseTwoReport.ALL_APPLIED))
              .openBranch(callee);
      node.script.rollbackStatus = null;

      branch.vote(BranchVote.FAILED);
      call.recordReceipt(callee.createReceipt());

      assertThat(transaction.getContext().isRollbackOnly()).isTrue();
      node.script.rollbackStatus = Status.ROLLED_BACK;
    }
  }

  private static void startThread(Runnable task) {
    new Thread(task).start();
  }
}
