package dev.quorate.jdbc.internal.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class HotRowTest {
  @Test
  void permitHasOneHolderAndAStalledOneIsBypassed() {
    HotRow row = new HotRow();
    assertThat(row.acquirePermit(1)).isTrue();
    assertThat(row.acquirePermit(1)).isFalse();

    row.releasePermit();
    assertThat(row.acquirePermit(1)).isTrue();
  }
}
