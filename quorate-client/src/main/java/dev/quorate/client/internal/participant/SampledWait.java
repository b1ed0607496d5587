package dev.quorate.client.internal.participant;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.ObjectStreamClass;
import java.io.ObjectStreamField;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool.ManagedBlocker;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** One wait of a thread for a {@link CompletableFuture}. */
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

  /**
   * Finds the awaited future through the dependent that precedes the wait, if that is a callback of
   * {@code whenComplete}, as {@code orTimeout} adds one. Its last future is its source.
   */
  private static final class SourceReader extends ObjectOutputStream {
    private static final String CALLBACK_CLASS =
        CompletableFuture.class.getName() + "$UniWhenComplete";

    private int objectCount;
    private @Nullable CompletableFuture<?> source;

    SourceReader() throws IOException {
      super(OutputStream.nullOutputStream());
      enableReplaceObject(true);
    }

    @Override
    protected @Nullable Object replaceObject(Object value) {
      objectCount++;
      if (value instanceof CompletableFuture<?> future) {
        // The methods of a subclass can have effects.
        source = future.getClass() == CompletableFuture.class ? future : null;
      }
      return objectCount == 1
              || (objectCount == 2 && value.getClass().getName().equals(CALLBACK_CLASS))
          ? value
          : null;
    }
  }

  /** The number of tasks that were running at this wait's timeout, and have woken it later. */
  final AtomicInteger deliveryCount = new AtomicInteger();

  /** The probes for whose own future it waits. */
  final Set<TimeoutProbe> awaitedProbes = ConcurrentHashMap.newKeySet();

  /** The probes for whose future it waits, directly or through stages. */
  final Set<TimeoutProbe> sourceProbes = ConcurrentHashMap.newKeySet();

  /** Whether the result of a writing task depends on {@link #deliveryCount}. */
  volatile boolean isDeliveryNeeded;

  private final Thread thread;
  private final ManagedBlocker blocker;

  private volatile boolean isTimed;
  private volatile boolean isKnownToHaveExpired;
  private volatile @Nullable CompletableFuture<?> awaitedFuture;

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

  /** Reads what {@link #hasExpired} needs. Returns false if the wait has ended meanwhile. */
  boolean tryInspect() {
    isTimed = thread.getState() == Thread.State.TIMED_WAITING;
    try (SourceReader reader = new SourceReader()) {
      reader.writeObject(blocker);
      awaitedFuture = reader.source;
    } catch (IOException notSerializable) {
      awaitedFuture = null;
    }
    return isParked();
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

  /** Returns whether its own timeout, or the {@code orTimeout} of its future, has ended it. */
  boolean hasExpired() {
    if (!isKnownToHaveExpired && checkExpiry()) {
      isKnownToHaveExpired = true;
    }
    return isKnownToHaveExpired;
  }

  /** Returns whether it has a timeout, or its future may have an {@code orTimeout}. */
  boolean canExpire() {
    return isTimed || awaitedFuture != null;
  }

  boolean isSameWait(@Nullable SampledWait other) {
    return other != null && blocker.equals(other.blocker);
  }

  /** Returns null unless it was waiting for one of {@code dependents} at that snapshot. */
  @Nullable CompletableFuture<?> findAwaitedFuture(FutureDependents dependents) {
    return dependents.findAwaitedFuture(blocker);
  }

  private boolean checkExpiry() {
    CompletableFuture<?> future = awaitedFuture;
    if (future != null && FutureDependents.hasOwnTimeout(future)) {
      return true;
    }
    return isTimed && !isParked() && hasNoRemainingTime();
  }

  /**
   * Only serialization exposes the blocker's remaining time: as the last primitive field, before
   * one null reference.
   */
  private boolean hasNoRemainingTime() {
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
