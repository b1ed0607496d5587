package dev.quorate.client.internal.participant;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.ObjectStreamClass;
import java.io.ObjectStreamField;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool.ManagedBlocker;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** One wait of a thread for a {@link CompletableFuture}. The JDK does not show which future. */
final class SampledWait {
  /** Serializes the primitive fields of one object. */
  private static final class PrimitiveWriter extends ObjectOutputStream {
    private final Object root;

    PrimitiveWriter(OutputStream output, Object root) throws IOException {
      super(output);
      this.root = root;
      enableReplaceObject(true);
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    protected @Nullable Object replaceObject(Object value) {
      return value == root ? root : null;
    }
  }

  /** The number of tasks that were running at this wait's timeout, and have woken it later. */
  final AtomicInteger deliveryCount = new AtomicInteger();

  private final Thread thread;
  private final ManagedBlocker blocker;

  private SampledWait(Thread thread, ManagedBlocker blocker) {
    this.thread = thread;
    this.blocker = blocker;
  }

  /** Returns null unless {@code thread} is parked in such a wait. */
  static @Nullable SampledWait findWait(Thread thread) {
    return LockSupport.getBlocker(thread) instanceof ManagedBlocker blocker
            && blocker.getClass().getNestHost() == CompletableFuture.class
        ? new SampledWait(thread, blocker)
        : null;
  }

  boolean isParked() {
    return blocker.equals(LockSupport.getBlocker(thread));
  }

  /** Returns whether a result or the timeout has ended it. It must not have ended long ago. */
  boolean isReleased() {
    // The method would take the calling thread's interrupt for that of the waiter.
    boolean wasInterrupted = Thread.interrupted();
    boolean isReleased = blocker.isReleasable();
    if (wasInterrupted) {
      Thread.currentThread().interrupt();
    }
    return isReleased;
  }

  /**
   * For a wait with a timeout. Its blocker keeps the remaining time, which only serialization
   * exposes: as the last primitive field, before one null reference.
   */
  boolean hasExpired() {
    if (isParked()) {
      return false;
    }
    ObjectStreamField[] fields = ObjectStreamClass.lookupAny(blocker.getClass()).getFields();
    if (fields.length < 2
        || !fields[fields.length - 2].getName().equals("nanos")
        || fields[fields.length - 1].isPrimitive()) {
      return false;
    }
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (PrimitiveWriter writer = new PrimitiveWriter(bytes, blocker)) {
      writer.writeObject(blocker);
    } catch (IOException notSerializable) {
      return false;
    }
    return ByteBuffer.wrap(bytes.toByteArray()).getLong(bytes.size() - 1 - Long.BYTES) <= 0;
  }
}
