package dev.quorate.raft.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Select other seeds with {@code -Draft.firstSeed=N -Draft.seedCount=M}. */
class RandomFaultTest {
  private static final long FIRST_SEED = Long.getLong("raft.firstSeed", 0);
  private static final long SEED_COUNT = Long.getLong("raft.seedCount", 300);

  @Test
  void invariantsHoldAndGroupConverges() {
    List<AssertionError> failures =
        LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
            .parallel()
            .mapToObj(RandomFaultTest::findFailure)
            .flatMap(Optional::stream)
            .toList();

    if (!failures.isEmpty()) {
      List<String> messages = failures.stream().limit(10).map(Throwable::getMessage).toList();
      throw new AssertionError(
          "%d of %d seeds failed:%n%s"
              .formatted(failures.size(), SEED_COUNT, String.join("\n", messages)),
          failures.getFirst());
    }
  }

  @Test
  void seedReproducesRun() {
    for (long seed = 1; seed <= 5; seed++) {
      assertThat(new RandomFaultRun(seed).runToEnd())
          .isEqualTo(new RandomFaultRun(seed).runToEnd());
    }
  }

  private static Optional<AssertionError> findFailure(long seed) {
    try {
      new RandomFaultRun(seed).runToEnd();
      return Optional.empty();
    } catch (AssertionError | RuntimeException failure) {
      return Optional.of(new AssertionError("seed " + seed + ": " + failure, failure));
    }
  }
}
