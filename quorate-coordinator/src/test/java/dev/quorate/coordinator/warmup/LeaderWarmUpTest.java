package dev.quorate.coordinator.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.coordinator.Counter;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class LeaderWarmUpTest {
  @Test
  void transactionsReachCommitsQueuesDeadlocksAndTimeoutsWithoutAnAlert() throws IOException {
    VirtualCluster cluster = new VirtualCluster();

    LeaderWarmUp.runTransactions(cluster);

    assertThat(cluster.sumCounts(Counter.TRANSACTIONS_COMMITTED))
        .isGreaterThan(LeaderWarmUp.TRANSACTION_COUNT * 2 / 3);
    assertThat(
            List.of(
                Counter.TRANSACTIONS_TIMED_OUT,
                Counter.LOCK_WAITS,
                Counter.LOCK_QUEUE_REFUSALS,
                Counter.DEADLOCK_VICTIMS,
                Counter.ORDERS_DELIVERED))
        .allMatch(counter -> cluster.sumCounts(counter) > 0);
    assertThat(cluster.sumCounts(Counter.ORDER_BATCH_FAILURES)).isZero();
  }
}
