package dev.quorate.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ProcessorAffinityTest {
  private static final String COUNTERS =
      """
                   CPU0       CPU1       CPU2
        TIMER:     9000          1          1
        BLOCK: %s
      """;

  @Test
  void findsTheProcessorOfASingleQueueDisk() {
    assertThat(ProcessorAffinity.findDiskProcessor(COUNTERS.formatted("3 0 4000"))).hasValue(2);
  }

  @Test
  void findsNoProcessorIfInterruptsAreSpreadOrAbsent() {
    assertThat(ProcessorAffinity.findDiskProcessor(COUNTERS.formatted("900 800 4000"))).isEmpty();
    assertThat(ProcessorAffinity.findDiskProcessor(COUNTERS.formatted("0 0 0"))).isEmpty();
  }
}
