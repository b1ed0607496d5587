package dev.quorate.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HeapPreToucherTest {
  private final List<Long> allocatedBytes = new ArrayList<>();
  private final HeapPreToucher toucher = new HeapPreToucher(1_600, allocatedBytes::add);

  @Test
  void reserveIsRenewedWhenTheOldGenerationHasUsedHalfOfIt() {
    LongStream.of(10, 30, 60).forEach(toucher::handleCollection);
    assertThat(allocatedBytes).containsExactly(100L);

    toucher.handleCollection(61);
    assertThat(allocatedBytes).containsExactly(100L, 100L);
  }

  @Test
  void regionsThatWereFreedAreNotTouchedAgain() {
    LongStream.of(500, 20, 300, 540).forEach(toucher::handleCollection);

    assertThat(allocatedBytes).hasSize(1);
  }

  @Test
  void nearlyFullHeapGetsNoArrays() {
    toucher.handleCollection(900);

    assertThat(allocatedBytes).isEmpty();
  }
}
