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
import java.util.BitSet;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Keeps threads off a processor that completes all disk requests, as with a single-queue virtual
 * disk: an event loop that is placed there falls behind, and stays there because it never sleeps.
 * See journal/measurements/latency-tail.md. It also keeps a process off those that others need.
 */
final class ProcessorAffinity {
  /** A smaller machine loses more with the processor than it gains. */
  private static final int MIN_PROCESSOR_COUNT = 16;

  private static final double MIN_INTERRUPT_SHARE = 0.9;
  private static final int MASK_WORD_COUNT = 8_192 / Long.SIZE;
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
        BitSet processors = getProcessors();
        processors.clear(index.getAsInt());
        setProcessors(processors);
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

  /** Calls {@code action} while the calling thread lacks its {@code count} first processors. */
  static <T> T callWithoutFirstProcessors(int count, Callable<T> action) throws Exception {
    if (count == 0 || !Files.isReadable(INTERRUPT_COUNTERS)) {
      return action.call();
    }
    BitSet processors = getProcessors();
    BitSet remaining = new BitSet();
    processors.stream().skip(count).forEach(remaining::set);
    setProcessors(remaining);
    try {
      return action.call();
    } finally {
      setProcessors(processors);
    }
  }

  static BitSet getProcessors() throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocate(JAVA_LONG, MASK_WORD_COUNT);
      callOnCurrentThread("sched_getaffinity", mask);
      return BitSet.valueOf(mask.toArray(JAVA_LONG));
    }
  }

  private static void setProcessors(BitSet processors) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      callOnCurrentThread(
          "sched_setaffinity", arena.allocateFrom(JAVA_LONG, processors.toLongArray()));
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
