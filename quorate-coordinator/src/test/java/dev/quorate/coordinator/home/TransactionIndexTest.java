package dev.quorate.coordinator.home;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.protocol.wire.RollbackCause;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class TransactionIndexTest {
  @Property(seed = "1", tries = 100)
  void indexAgreesWithAMapWhenIdsShareASlot(@ForAll long seed) {
    Random random = new Random(seed);
    TransactionIndex index = new TransactionIndex();
    Map<Long, Transaction> expected = new HashMap<>();
    for (int step = 0; step < 300; step++) {
      long id = 1L + random.nextInt(3) + (long) random.nextInt(4) * TransactionIndex.RING_LENGTH;
      assertThat(index.find(id)).isSameAs(expected.get(id));
      if (expected.containsKey(id) || random.nextInt(4) == 0) {
        assertThat(index.remove(id)).isSameAs(expected.remove(id));
      } else {
        Transaction transaction =
            new Transaction(id, 0, 0, 1, Transaction.Phase.OPEN, RollbackCause.CAUSE_UNKNOWN);
        index.add(transaction);
        expected.put(id, transaction);
      }

      assertThat(index.getSize()).isEqualTo(expected.size());
      assertThat(index.streamTransactions()).containsExactlyInAnyOrderElementsOf(expected.values());
    }
  }
}
