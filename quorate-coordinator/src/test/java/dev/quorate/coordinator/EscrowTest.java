package dev.quorate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.coordinator.TestClient.Call;
import dev.quorate.protocol.EscrowUnits;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.wire.AcquireRequest;
import dev.quorate.protocol.wire.EscrowAmount;
import dev.quorate.protocol.wire.OrderBatch;
import dev.quorate.protocol.wire.OrderReport;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.Status;
import dev.quorate.protocol.wire.Vote;
import java.io.IOException;
import java.math.BigInteger;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Rules C1 and C3: the margins of amounts, and the wait for earlier ones. */
final class EscrowTest {
  private TestCluster cluster = new TestCluster();
  private TestInstance stock = cluster.connectInstance(1);

  @Test
  void amountsOfOneDirectionOrOneTransactionHaveNoMargin() {
    assertThat(addAmount(cluster.begin(), 1, -3)).isEmpty();
    assertThat(addAmount(cluster.begin(), 1, -4)).isEmpty();
    long transactionId = cluster.begin();
    assertThat(addAmount(transactionId, 2, -3)).isEmpty();
    assertThat(addAmount(transactionId, 2, 5)).isEmpty();
  }

  @Test
  void marginHasEachAmountOnceUntilItsCommitOrItsUndo() {
    long committed = cluster.begin();
    long undone = cluster.begin();
    addAmount(committed, 1, -1);
    addAmount(undone, 1, -10);
    long credit = cluster.begin();
    assertThat(addAmount(credit, 1, 100)).containsExactly(111L);
    assertThat(addAmount(credit, 1, 100)).as("a repeated request").containsExactly(111L);

    stock.vote(committed, Vote.PREPARED);
    stock.vote(undone, Vote.PREPARED);
    cluster.commit(committed);
    cluster.rollBack(undone);
    OrderBatch orders = stock.receiveOrders();
    assertThat(addAmount(credit, 1, 100)).containsExactly(110L);

    stock.report(orders, OrderReport.newBuilder());
    assertThat(addAmount(credit, 1, 100)).isEmpty();
  }

  @Test
  void marginSaturatesAndRecovers() {
    List<Long> ids = List.of(cluster.begin(), cluster.begin(), cluster.begin());
    ids.forEach(id -> addAmount(id, 1, Long.MAX_VALUE));
    addAmount(cluster.begin(), 1, 2);
    long debit = cluster.begin();
    assertThat(addAmount(debit, 1, -1)).containsExactly(Long.MAX_VALUE);

    ids.forEach(this::commitTransaction);
    assertThat(addAmount(debit, 1, -1)).containsExactly(3L);
  }

  @Test
  void marginHasTheStrictestRangeOfItsAmountsAlsoAfterASnapshot() throws IOException {
    long strictCredit = cluster.begin();
    addCappedCredit(strictCredit, -500);
    addCappedCredit(cluster.begin(), 900);
    cluster.replaceLeader(1);
    stock = cluster.connectInstance(1);
    long debit = cluster.begin();

    Reply reply = stock.acquire(createAcquire(debit, 1, -1)).getReply();
    assertThat(reply.getEscrowMarginsList()).containsExactly(3L);
    assertThat(reply.getEscrowMinValuesList()).containsExactly(Long.MIN_VALUE);
    assertThat(reply.getEscrowMaxValuesList()).containsExactly(-500L);

    commitTransaction(strictCredit);
    assertThat(stock.acquire(createAcquire(debit, 1, -1)).getReply().getEscrowMaxValuesList())
        .containsExactly(900L);
  }

  @Test
  void rangeMakesItsAmountUnboundedBeforeFormatVersion5() {
    cluster = TestCluster.startAtFormatVersion(FormatVersions.V4);
    stock = cluster.connectInstance(1);
    addCappedCredit(cluster.begin(), 900);

    assertThat(addAmount(cluster.begin(), 1, -1)).containsExactly(Long.MAX_VALUE);
  }

  @Test
  void marginOfLargeAmountsIsRoundedUp() {
    BigInteger unitCount = BigInteger.TEN.pow(25);
    addAmount(cluster.begin(), 1, EscrowUnits.encodeCount(unitCount));
    addAmount(cluster.begin(), 1, EscrowUnits.encodeCount(unitCount));

    long margin = addAmount(cluster.begin(), 1, -1).getFirst();

    assertThat(EscrowUnits.decodeCount(margin).subtract(unitCount.shiftLeft(1)))
        .isBetween(BigInteger.ONE, BigInteger.ONE.shiftLeft(42));
  }

  @Test
  void waitCoversOnlyEarlierOppositeAmountsAlsoAfterASnapshot() throws IOException {
    long earlierDebit = cluster.begin();
    long credit = cluster.begin();
    addAmount(cluster.begin(), 1, 7);
    addAmount(earlierDebit, 1, -1);
    addAmount(credit, 1, 5);
    addAmount(cluster.begin(), 1, -2);
    cluster.replaceLeader(1);
    stock = cluster.connectInstance(1);

    Call wait = stock.acquire(createAcquire(credit, 1, 5).setAwaitsEarlierAmounts(true));
    assertThat(wait.isAnswered()).isFalse();
    commitTransaction(earlierDebit);

    assertThat(wait.getStatus()).isEqualTo(Status.OK);
    assertThat(wait.getReply().getEscrowMarginsList()).isEmpty();
    assertThat(addAmount(credit, 1, 5)).containsExactly(14L);
  }

  @Test
  void oppositeTransfersNearTheBoundsAreADetectedDeadlock() {
    long first = cluster.begin();
    long second = cluster.begin();
    addAmount(first, 1, -5);
    addAmount(second, 2, -5);
    addAmount(first, 2, 5);
    addAmount(second, 1, 5);

    List<Call> waits =
        List.of(
            stock.acquire(createAcquire(first, 2, 5).setAwaitsEarlierAmounts(true)),
            stock.acquire(createAcquire(second, 1, 5).setAwaitsEarlierAmounts(true)));
    cluster.runFor(200);

    assertThat(waits)
        .filteredOn(Call::isAnswered)
        .extracting(Call::getStatus)
        .containsExactly(Status.DEADLOCK_VICTIM);
  }

  @Test
  void longQueueRefusesOnlyAdditionsTowardTheBoundBehindAnOppositeWaiter() {
    long slowRefund = cluster.begin();
    addAmount(slowRefund, 1, 1);
    List<Long> buyerIds = Stream.generate(cluster::begin).limit(20).toList();
    List<Call> buyers = buyerIds.stream().map(id -> awaitEarlierAmounts(id, 1, -1)).toList();
    Call refund = awaitEarlierAmounts(cluster.begin(), 1, 1);
    long refusedBuyer = cluster.begin();
    assertThat(awaitEarlierAmounts(refusedBuyer, 1, -1).getStatus())
        .isEqualTo(Status.LOCK_QUEUE_FULL);
    Call laterRefund = awaitEarlierAmounts(cluster.begin(), 1, 1);
    addAmount(cluster.begin(), 2, 1);
    Call otherRowBuyer = awaitEarlierAmounts(cluster.begin(), 2, -1);
    assertThat(buyers).noneMatch(Call::isAnswered);
    assertThat(List.of(refund, laterRefund, otherRowBuyer)).noneMatch(Call::isAnswered);

    commitTransaction(slowRefund);
    assertThat(buyers).extracting(Call::getStatus).containsOnly(Status.OK);
    assertThat(awaitEarlierAmounts(cluster.begin(), 1, -1).isAnswered())
        .as("behind the two refunds")
        .isFalse();
  }

  @Test
  void queuedAmountCountsFromItsGrant() {
    long writer = stock.prepare(1);
    Call queued = stock.acquire(createAcquire(cluster.begin(), 1, 5));
    assertThat(addAmount(writer, 1, -3)).isEmpty();

    cluster.commit(writer);
    assertThat(queued.getStatus()).isEqualTo(Status.OK);
    assertThat(addAmount(cluster.begin(), 1, -1)).containsExactly(6L);
  }

  @Test
  void amountsAreNotLoggedBeforeFormatVersion4() {
    cluster = TestCluster.startAtFormatVersion(FormatVersions.V3);
    stock = cluster.connectInstance(1);
    addAmount(cluster.begin(), 1, -1);
    cluster.enableFormatVersion(FormatVersions.V4);

    assertThat(addAmount(cluster.begin(), 1, 5)).isEmpty();
    assertThat(addAmount(cluster.begin(), 1, -2)).containsExactly(7L);
  }

  private void commitTransaction(long transactionId) {
    stock.vote(transactionId, Vote.PREPARED);
    cluster.commit(transactionId);
  }

  /** Adds {@code amount} to a row that is near its lower bound. */
  private Call awaitEarlierAmounts(long transactionId, int row, long amount) {
    addAmount(transactionId, row, amount);
    return stock.acquire(
        createAcquire(transactionId, row, amount)
            .setAwaitsEarlierAmounts(true)
            .setApproachesBound(amount < 0));
  }

  private void addCappedCredit(long transactionId, long maxValue) {
    AcquireRequest.Builder request = createAcquire(transactionId, 1, 1);
    request.getAmountsBuilder(0).setMaxValue(maxValue);
    assertThat(stock.acquire(request).getStatus()).isEqualTo(Status.OK);
  }

  /** Returns the margins. */
  private List<Long> addAmount(long transactionId, int row, long amount) {
    Call acquire = stock.acquire(createAcquire(transactionId, row, amount));
    assertThat(acquire.getStatus()).isEqualTo(Status.OK);
    return acquire.getReply().getEscrowMarginsList();
  }

  private AcquireRequest.Builder createAcquire(long transactionId, int row, long amount) {
    return stock
        .createAcquire(transactionId)
        .addAllReservationKeys(TestInstance.createKeys(row))
        .addAmounts(
            EscrowAmount.newBuilder()
                .setId(amount)
                .setKey(row)
                .setDebit(Math.max(0, -amount))
                .setCredit(Math.max(0, amount)));
  }
}
