package dev.quorate.server;

import static dev.quorate.server.CheckoutDriver.TIMEOUT;
import static dev.quorate.server.CheckoutDriver.configureClient;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.quorate.client.Branch;
import dev.quorate.client.BranchVote;
import dev.quorate.client.ErrorCode;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.Outcome;
import dev.quorate.client.OutgoingCall;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.QuorateException;
import dev.quorate.client.Resource;
import dev.quorate.client.TransactionContext;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.TransactionHeader;
import dev.quorate.protocol.wire.DecideRequest;
import dev.quorate.protocol.wire.Hello.Purpose;
import dev.quorate.protocol.wire.ReplyBatch;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.Status;
import dev.quorate.server.config.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Who may join, roll back and commit a transaction. */
class TransactionAuthorityTest {
  private static EmbeddedCluster cluster;
  private static Address address;
  private static QuorateClient initiator;
  private static QuorateClient participant;
  private static Resource stock;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = EmbeddedCluster.start(directory, 1, 1, node -> node, null);
    address = cluster.getConfig(1).getAdvertisedAddress();
    var config = configureClient(List.of(address.toString())).build();
    initiator = QuorateClient.connect(config);
    participant = QuorateClient.connect(config);
    stock =
        participant.openResource(
            new ResourceName("stock"), _ -> completedFuture(PhaseTwoReport.ALL_APPLIED));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    initiator.close();
    participant.close();
    cluster.close();
  }

  @Test
  void anotherServiceJoinsWithTheHeaderAndLearnsTheRemainingTime() {
    try (GlobalTransaction transaction = initiator.begin(TIMEOUT)) {
      OutgoingCall call = transaction.getContext().beginCall();
      var joined = TransactionContext.fromHeader(call.getHeaderValue());
      Branch branch = stock.openBranch(joined);
      branch.acquire(List.of(), List.of());
      branch.vote(BranchVote.PREPARED);
      call.recordReceipt(joined.createReceipt());
      transaction.commit();

      assertThat(joined.getRemainingTime()).isPositive().isLessThan(TIMEOUT);
      assertThat(participant.queryOutcome(transaction.getId())).isEqualTo(Outcome.COMMITTED);
    }
  }

  @Test
  void headerOfOneTransactionGivesNoAuthorityOverTheNext() {
    try (GlobalTransaction known = initiator.begin(TIMEOUT);
        GlobalTransaction next = initiator.begin(TIMEOUT)) {
      long signature =
          TransactionHeader.parseValue(known.getContext().beginCall().getHeaderValue()).signature();
      var guessed =
          TransactionContext.fromHeader(
              new TransactionHeader(next.getId(), signature, TIMEOUT).formatValue());

      assertDenied(() -> participant.verifyContext(guessed));
      assertDenied(() -> stock.openBranch(guessed).acquire(List.of(), List.of()));
      assertDenied(() -> participant.abortTransaction(guessed));
      var forwarded = TransactionContext.fromHeader(guessed.beginCall().getHeaderValue());
      assertDenied(() -> initiator.verifyContext(forwarded));

      next.commit();
    }
  }

  @Test
  void transactionIdGivesNoAuthority() {
    try (GlobalTransaction transaction = initiator.begin(TIMEOUT)) {
      long transactionId = transaction.getId();
      Branch branch = stock.openBranch(TransactionContext.forTransaction(transactionId));

      assertDenied(() -> branch.acquire(List.of(), List.of()));
      branch.vote(BranchVote.FAILED);
      assertDenied(
          () -> participant.abortTransaction(TransactionContext.forTransaction(transactionId)));
      transaction.commit();
    }
  }

  @Test
  void clientOfAnEarlierReleaseIsRefused() throws IOException {
    for (Purpose purpose : List.of(Purpose.DISCOVERY, Purpose.CLIENT)) {
      try (RawConnection connection = RawConnection.open(address)) {
        assertThat(
                connection
                    .sendHello(RawConnection.createHello(purpose).setProtocolVersion(2))
                    .getRefusal())
            .contains("upgrade steps");
      }
    }
  }

  @Test
  void onlyTheInitiatorCommits() throws IOException {
    try (GlobalTransaction transaction = initiator.begin(TIMEOUT);
        RawConnection other = RawConnection.open(address)) {
      other.sendHello(RawConnection.createHello(Purpose.CLIENT));
      var commit =
          DecideRequest.newBuilder()
              .setRequestId(1)
              .setTransactionId(transaction.getId())
              .setTransactionSignature(transaction.getContext().getSignature());
      other.sendFrame(RequestBatch.newBuilder().addDecides(commit).build().toByteArray());

      assertThat(ReplyBatch.parseFrom(other.readFrame()).getReplies(0).getStatus())
          .isEqualTo(Status.PERMISSION_DENIED);
      assertThat(participant.queryOutcome(transaction.getId())).isEqualTo(Outcome.UNDECIDED);
    }
  }

  private static void assertDenied(ThrowingCallable action) {
    assertThatExceptionOfType(QuorateException.class)
        .isThrownBy(action)
        .extracting(QuorateException::getCode)
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
  }
}
