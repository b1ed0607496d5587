package dev.quorate.coordinator.collection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class LongQueueTest {
  @Property(seed = "1", tries = 50)
  void elementsKeepTheirPositionsAndACopyIgnoresLaterChanges(@ForAll long seed) {
    Random random = new Random(seed);
    LongQueue queue = new LongQueue(random.nextInt(10_000));
    for (int round = 0; round < 20; round++) {
      LongQueue copy = queue.copy();
      long copySize = queue.getSize();
      for (int count = random.nextInt(3) * 1_024; count > 0; count--) {
        queue.add(queue.getEndPosition());
      }
      queue.removeBefore(queue.getStartPosition() + random.nextInt(3) * 1_024L);

      assertThat(copy.getSize()).isEqualTo(copySize);
      assertThat(holdsItsPositions(copy)).isTrue();
      assertThat(holdsItsPositions(queue)).isTrue();
    }
  }

  private static boolean holdsItsPositions(LongQueue queue) {
    return LongStream.range(queue.getStartPosition(), queue.getEndPosition())
        .allMatch(position -> queue.get(position) == position);
  }
}
