package dev.quorate.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CallIdsTest {
  @ParameterizedTest
  @CsvSource({"0, 0, 0", "-1, 0, 0", "0, 3, 3", "-1, 7, 7", "-1, 500, 7"})
  void idIsPositiveAndHasTheLimitedBranchCount(long randomBits, int count, int expectedCount) {
    long callId = CallIds.createId(randomBits, count);

    assertThat(callId).isPositive();
    assertThat(CallIds.getPreparedBranchCount(callId)).isEqualTo(expectedCount);
  }

  @Test
  void idWithoutTheTagHasNoBranchCount() {
    assertThat(CallIds.getPreparedBranchCount(Long.MAX_VALUE)).isZero();
  }
}
