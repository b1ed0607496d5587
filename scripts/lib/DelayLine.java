import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * Returns the packets of one queue of a TUN device to the kernel after half a round trip. The
 * arguments are DEVICE, ROUND_TRIP_US and QUEUE_COUNT. The process ends with its standard input.
 *
 * <p>Each queue has a thread. The kernel assigns connections to queues by a hash, which is uneven,
 * so a thread without work also delivers the overdue packets of other queues.
 */
final class DelayLine {
  private static final MethodHandle OPEN = linkFunction("open", Linker.Option.firstVariadicArg(2));
  private static final MethodHandle IOCTL =
      linkFunction("ioctl", Linker.Option.firstVariadicArg(2));
  private static final MethodHandle READ = linkFunction("read");
  private static final MethodHandle WRITE = linkFunction("write");
  private static final MethodHandle POLL = linkFunction("poll");

  private static final int O_RDWR_NONBLOCK = 0x802;
  private static final int TUNSETIFF = 0x400454ca;
  private static final int TUNSETOFFLOAD = 0x400454d0;
  private static final short IFF_TUN_MULTI_QUEUE_NO_PI_VNET_HDR = 0x5101;
  private static final int TUN_F_CSUM_TSO4 = 0x3;
  private static final int IFREQ_BYTES = 40;
  private static final int IFREQ_FLAGS_OFFSET = 16;
  private static final short POLLIN = 1;

  /** A record of the ring is the due time, the packet's size, and the packet. */
  private static final int HEADER_BYTES = 2 * Long.BYTES;

  private static final int MAX_PACKET_BYTES = 65 << 10;
  private static final int RING_BYTES = 16 << 20;

  /** While packets are in transit, arrivals are read this often, so that no sender wakes a thread. */
  private static final long READ_INTERVAL_NANOS = 50_000;

  /** A queue whose packets are delivered later than this gets help from the other threads. */
  private static final long MAX_LATENESS_NANOS = 100_000;

  private final MemorySegment ring =
      Arena.global().allocate(RING_BYTES + HEADER_BYTES + MAX_PACKET_BYTES, Long.BYTES);
  private final MemorySegment pollRequest = Arena.global().allocate(JAVA_LONG);
  private final long delayNanos;
  private final int descriptor;
  private final AtomicInteger usedBytes = new AtomicInteger();

  /** The lock of {@link #headOffset}. It also keeps the packets of a connection in order. */
  private final AtomicBoolean isDelivering = new AtomicBoolean();

  private volatile boolean isOverdue;
  private volatile long nextDueNanos;
  private int headOffset;
  private int tailOffset;

  private DelayLine(String deviceName, long delayNanos) throws IOException {
    this.delayNanos = delayNanos;
    MemorySegment path = Arena.global().allocateFrom("/dev/net/tun");
    MemorySegment request = Arena.global().allocate(IFREQ_BYTES, Long.BYTES);
    request.setString(0, deviceName);
    request.set(JAVA_SHORT, IFREQ_FLAGS_OFFSET, IFF_TUN_MULTI_QUEUE_NO_PI_VNET_HDR);
    descriptor = callFunction(OPEN, path.address(), O_RDWR_NONBLOCK, 0);
    if (callFunction(IOCTL, descriptor, TUNSETIFF, request.address()) < 0
        || callFunction(IOCTL, descriptor, TUNSETOFFLOAD, TUN_F_CSUM_TSO4) < 0) {
      throw new IOException("Cannot open a queue of the TUN device " + deviceName);
    }
    pollRequest.set(JAVA_INT, 0, descriptor);
    pollRequest.set(JAVA_SHORT, Integer.BYTES, POLLIN);
  }

  public static void main(String[] arguments) throws IOException {
    long delayNanos = 1_000 * Long.parseLong(arguments[1]) / 2;
    int queueCount = Integer.parseInt(arguments[2]);
    if (queueCount < 1) {
      throw new IllegalArgumentException("LINK_THREAD_COUNT must be positive, but is " + queueCount);
    }
    DelayLine[] lines = new DelayLine[queueCount];
    for (int index = 0; index < queueCount; index++) {
      lines[index] = new DelayLine(arguments[0], delayNanos);
    }
    for (DelayLine line : lines) {
      Thread.ofPlatform().daemon().start(() -> line.forwardPackets(lines));
    }
    System.out.println("started");
    System.in.readAllBytes();
  }

  private void forwardPackets(DelayLine[] allLines) {
    while (true) {
      boolean hasReceived = tryReceivePacket();
      if (tryDeliverPacket() || hasReceived || tryDeliverOverduePacket(allLines)) {
        continue;
      }
      if (usedBytes.get() == 0) {
        callFunction(POLL, pollRequest.address(), 1, -1);
      } else {
        long remainingNanos = isDelivering.get() ? Long.MAX_VALUE : nextDueNanos - System.nanoTime();
        LockSupport.parkNanos(Math.min(READ_INTERVAL_NANOS, remainingNanos));
      }
    }
  }

  private static boolean tryDeliverOverduePacket(DelayLine[] lines) {
    for (DelayLine line : lines) {
      if (line.isOverdue && line.tryDeliverPacket()) {
        return true;
      }
    }
    return false;
  }

  /** A full ring leaves packets in the device's queue, which drops them as a router would. */
  private boolean tryReceivePacket() {
    if (usedBytes.get() > RING_BYTES - 2 * (HEADER_BYTES + MAX_PACKET_BYTES)) {
      return false;
    }
    int sizeBytes = callFunction(READ, descriptor, getPacketAddress(tailOffset), MAX_PACKET_BYTES);
    if (sizeBytes <= 0) {
      return false;
    }
    ring.set(JAVA_LONG, tailOffset, System.nanoTime() + delayNanos);
    ring.set(JAVA_INT, tailOffset + Long.BYTES, sizeBytes);
    usedBytes.addAndGet(computeRecordBytes(sizeBytes));
    tailOffset = computeNextOffset(tailOffset, sizeBytes);
    return true;
  }

  /** Any thread may call it. */
  private boolean tryDeliverPacket() {
    if (!isDelivering.compareAndSet(false, true)) {
      return false;
    }
    long latenessNanos = -1;
    if (usedBytes.get() > 0) {
      nextDueNanos = ring.get(JAVA_LONG, headOffset);
      latenessNanos = System.nanoTime() - nextDueNanos;
    }
    isOverdue = latenessNanos > MAX_LATENESS_NANOS;
    if (latenessNanos >= 0) {
      int sizeBytes = ring.get(JAVA_INT, headOffset + Long.BYTES);
      callFunction(WRITE, descriptor, getPacketAddress(headOffset), sizeBytes);
      headOffset = computeNextOffset(headOffset, sizeBytes);
      usedBytes.addAndGet(-computeRecordBytes(sizeBytes));
    }
    isDelivering.set(false);
    return latenessNanos >= 0;
  }

  private long getPacketAddress(int recordOffset) {
    return ring.address() + recordOffset + HEADER_BYTES;
  }

  /** The last record may extend past {@link #RING_BYTES}, so that no record is split. */
  private static int computeNextOffset(int recordOffset, int packetBytes) {
    int endOffset = recordOffset + computeRecordBytes(packetBytes);
    return endOffset < RING_BYTES ? endOffset : 0;
  }

  private static int computeRecordBytes(int packetBytes) {
    return HEADER_BYTES + Math.ceilDiv(packetBytes, Long.BYTES) * Long.BYTES;
  }

  /** Links a C function of three integers or pointers, each of which is passed in a register. */
  private static MethodHandle linkFunction(String name, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG),
        options);
  }

  private static int callFunction(MethodHandle function, long first, long second, long third) {
    try {
      return (int) function.invokeExact(first, second, third);
    } catch (Throwable failure) {
      throw new IllegalStateException("A native call failed", failure);
    }
  }
}
