package dev.quorate.testkit.cluster;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalInt;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Keeps threads off a processor that completes all disk requests, as with a single-queue virtual
 * disk: an event loop that is placed there falls behind, and stays there because it never sleeps.
 * See journal/measurements/latency-tail.md.
 */
final class ProcessorAffinity {
  /** A smaller machine loses more with the processor than it gains. */
  private static final int MIN_PROCESSOR_COUNT = 16;

  private static final double MIN_INTERRUPT_SHARE = 0.9;
  private static final int MAX_PROCESSOR_COUNT = 8_192;
  private static final Path INTERRUPT_COUNTERS = Path.of("/proc/softirqs");
  private static final Pattern NUMBER = Pattern.compile("\\d+");

  private ProcessorAffinity() {}

  /** Returns whether the calling thread has enough processors to give up one. */
  static boolean hasSpareProcessor() {
    return Runtime.getRuntime().availableProcessors() >= MIN_PROCESSOR_COUNT;
  }

  /** Removes that processor, if there is one, from the calling thread's affinity mask. */
  static void excludeDiskProcessor() throws IOException {
    if (Files.isReadable(INTERRUPT_COUNTERS)) {
      OptionalInt index = findDiskProcessor(Files.readString(INTERRUPT_COUNTERS));
      if (index.isPresent()) {
        excludeProcessor(index.getAsInt());
      }
    }
  }

  /** Returns the processor with nearly all block interrupts in the text of /proc/softirqs. */
  static OptionalInt findDiskProcessor(String interruptCounters) {
    long[] counts =
        interruptCounters
            .lines()
            .filter(line -> line.strip().startsWith("BLOCK:"))
            .flatMap(line -> NUMBER.matcher(line).results())
            .mapToLong(number -> Long.parseLong(number.group()))
            .toArray();
    double minCount = MIN_INTERRUPT_SHARE * (double) LongStream.of(counts).sum();
    return IntStream.range(0, counts.length)
        .filter(index -> (double) counts[index] > minCount)
        .findFirst();
  }

  private static void excludeProcessor(int processorIndex) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocate(JAVA_LONG, MAX_PROCESSOR_COUNT / Long.SIZE);
      callOnCurrentThread("sched_getaffinity", mask);
      int wordIndex = processorIndex / Long.SIZE;
      long bit = 1L << (processorIndex % Long.SIZE);
      mask.setAtIndex(JAVA_LONG, wordIndex, mask.getAtIndex(JAVA_LONG, wordIndex) & ~bit);
      callOnCurrentThread("sched_setaffinity", mask);
    }
  }

  private static void callOnCurrentThread(String functionName, MemorySegment mask)
      throws IOException {
    Linker linker = Linker.nativeLinker();
    int result;
    try {
      result =
          (int)
              linker
                  .downcallHandle(
                      linker.defaultLookup().findOrThrow(functionName),
                      FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS))
                  .invokeExact(0, mask.byteSize(), mask);
    } catch (Throwable e) {
      throw new IOException("cannot call " + functionName, e);
    }
    if (result != 0) {
      throw new IOException(functionName + " returned " + result);
    }
  }
}
