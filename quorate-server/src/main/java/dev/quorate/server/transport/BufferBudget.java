package dev.quorate.server.transport;

import java.util.concurrent.atomic.AtomicLong;

/** Bounds the bytes that a class of connections buffers in total. It is thread-safe. */
final class BufferBudget {
  private final long limitBytes;
  private final AtomicLong reservedBytes = new AtomicLong();

  BufferBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Changes a reservation by {@code deltaBytes}. A reduction always succeeds. */
  boolean tryAdjust(long deltaBytes) {
    if (reservedBytes.addAndGet(deltaBytes) > limitBytes && deltaBytes > 0) {
      reservedBytes.addAndGet(-deltaBytes);
      return false;
    }
    return true;
  }
}
