package dev.quorate.testkit.load;

import dev.quorate.testkit.history.BranchWrite;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** A uniform sample of bounded size from a stream of writes (reservoir sampling). */
final class WriteSample {
  private final int capacity;
  private final List<BranchWrite> writes = new ArrayList<>();
  private final RandomGenerator random = new SplittableRandom(0);
  private long offeredCount;

  WriteSample(int capacity) {
    this.capacity = capacity;
  }

  void addWrite(BranchWrite write) {
    long position = random.nextLong(++offeredCount);
    if (writes.size() < capacity) {
      writes.add(write);
    } else if (position < capacity) {
      writes.set((int) position, write);
    }
  }

  Stream<BranchWrite> streamWrites() {
    return writes.stream();
  }
}
