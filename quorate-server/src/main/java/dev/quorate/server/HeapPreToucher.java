package dev.quorate.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;

/**
 * Touches the heap regions into which G1 will promote next, so that their page faults are not part
 * of a pause. On a virtual machine those take up to 4 ms per MiB. G1 gives its lowest free regions
 * both to the old generation and to large arrays, and frees such arrays in the next collection.
 *
 * <p>Unlike {@code -XX:+AlwaysPreTouch}, it costs neither start-up time nor the memory of an idle
 * node. See journal/decisions/runtime/collection-pauses.md.
 */
public final class HeapPreToucher {
  /** The touched part of the old generation's free space varies between half of this and all. */
  private static final int HEAP_BYTES_PER_RESERVE_BYTE = 16;

  /** Above this share of the heap, the arrays could take the space that a collection needs. */
  private static final double MAX_TOUCHED_SHARE = 0.6;

  private static final int ARRAY_HEADER_BYTES = 64;
  private static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

  private final long heapBytes;
  private final LongConsumer allocator;
  private long touchedBytes;

  /** {@code allocator} allocates and drops the given number of bytes in large arrays. */
  HeapPreToucher(long heapBytes, LongConsumer allocator) {
    this.heapBytes = heapBytes;
    this.allocator = allocator;
  }

  /** Starts a daemon thread, which ends at once under another collector. Call it once per JVM. */
  public static void startThread() {
    Thread.ofPlatform().name("quorate-heap").daemon().start(HeapPreToucher::followCollections);
  }

  /** Call it after a young collection, with the size of the old generation. */
  void handleCollection(long oldBytes) {
    long reserveBytes = heapBytes / HEAP_BYTES_PER_RESERVE_BYTE;
    if (oldBytes + reserveBytes / 2 > touchedBytes
        && (double) (oldBytes + reserveBytes) <= MAX_TOUCHED_SHARE * (double) heapBytes) {
      allocator.accept(reserveBytes);
      touchedBytes = oldBytes + reserveBytes;
    }
  }

  private static void followCollections() {
    for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
        if (collector.getName().equals("G1 Young Generation")
            && pool.getName().equals("G1 Old Gen")) {
          followCollections(collector, pool);
        }
      }
    }
  }

  private static void followCollections(
      GarbageCollectorMXBean collector, MemoryPoolMXBean oldPool) {
    HeapPreToucher toucher =
        new HeapPreToucher(Runtime.getRuntime().maxMemory(), HeapPreToucher::allocateRegions);
    long collectionCount = 0;
    while (true) {
      LockSupport.parkNanos(CHECK_INTERVAL_NANOS);
      // Until the next collection, the old generation's size includes the arrays.
      if (collector.getCollectionCount() > collectionCount) {
        toucher.handleCollection(oldPool.getUsage().getUsed());
        collectionCount = collector.getCollectionCount();
      }
    }
  }

  /** Allocates one region at a time, because no pause can start while an array is being zeroed. */
  private static void allocateRegions(long totalBytes) {
    int regionBytes =
        Integer.parseInt(
            ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("G1HeapRegionSize")
                .getValue());
    List<byte[]> arrays = new ArrayList<>();
    try {
      for (long sizeBytes = regionBytes; sizeBytes <= totalBytes; sizeBytes += regionBytes) {
        arrays.add(new byte[regionBytes - ARRAY_HEADER_BYTES]);
      }
    } finally {
      Reference.reachabilityFence(arrays);
    }
  }
}
