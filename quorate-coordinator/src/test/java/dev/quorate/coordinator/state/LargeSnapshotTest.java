package dev.quorate.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.coordinator.resource.HeldAmount;
import dev.quorate.coordinator.resource.Participation;
import dev.quorate.coordinator.resource.Resource;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.wire.UndoOrder;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LargeSnapshotTest {
  /** Fills a hash table to 60%, at which a copy in its order overfills a table of half the size. */
  private static final int PENDING_COUNT = 1_250_000;

  private static final long[] NONE = {};
  private static final long[] TABLE_MARKS = {-1};

  /** Compares CPU times, so that neither the machine's speed nor its load decides. */
  @Test
  void readingABacklogCostsAboutAsMuchAsBuildingAndWritingIt() throws IOException {
    long startNanos = getThreadCpuNanos();
    GroupState state = new GroupState(0);
    Resource resource = state.prepareResource(new ResourceName("ledger"));
    state.addResource(resource);
    SplittableRandom random = new SplittableRandom(1);
    resource.restoreParticipations(
        Stream.generate(() -> createUndo(random.nextLong(1, Long.MAX_VALUE)))
            .limit(PENDING_COUNT)
            .toList());
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    new SnapshotWriter(state).writeTo(output);
    long writtenNanos = getThreadCpuNanos();

    GroupState restored = SnapshotReader.read(0, new ByteArrayInputStream(output.toByteArray()));

    assertThat(getThreadCpuNanos() - writtenNanos).isLessThan(5 * (writtenNanos - startNanos));
    assertThat(restored.findResource(resource.getId()).copyPendingIds()).hasSize(PENDING_COUNT);
  }

  private static Participation createUndo(long transactionId) {
    return new Participation.Pending(
        transactionId,
        0,
        NONE,
        NONE,
        TABLE_MARKS,
        HeldAmount.NONE,
        NONE,
        null,
        false,
        1,
        NONE,
        NONE,
        UndoOrder.Mode.VERIFY,
        null,
        0);
  }

  private static long getThreadCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
