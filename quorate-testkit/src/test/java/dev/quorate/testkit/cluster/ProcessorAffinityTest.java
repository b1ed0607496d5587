package dev.quorate.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.BitSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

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
  @EnabledOnOs(OS.LINUX)
  void actionLacksTheFirstProcessorAndTheThreadRegainsIt() throws Exception {
    BitSet processors = ProcessorAffinity.getProcessors();
    assumeTrue(processors.cardinality() > 1);

    BitSet remaining =
        ProcessorAffinity.callWithoutFirstProcessors(1, ProcessorAffinity::getProcessors);

    assertThat(remaining.stream())
        .containsExactlyElementsOf(processors.stream().skip(1).boxed().toList());
    assertThat(ProcessorAffinity.getProcessors()).isEqualTo(processors);
  }

  @Test
  void findsNoProcessorIfInterruptsAreSpreadOrAbsent() {
    assertThat(ProcessorAffinity.findDiskProcessor(COUNTERS.formatted("900 800 4000"))).isEmpty();
    assertThat(ProcessorAffinity.findDiskProcessor(COUNTERS.formatted("0 0 0"))).isEmpty();
  }
}
