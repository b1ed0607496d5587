package dev.quorate.client.internal.core;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The calls that await a reply, by request id.
 *
 * <p>The low bits of an id are its slot, and an id whose slot is occupied is skipped. There are no
 * collisions, and consecutive calls share a cache line.
 */
final class SentCalls {
  private static final int MIN_SLOT_COUNT = 32;

  private @Nullable Call[] slots = new @Nullable Call[MIN_SLOT_COUNT];
  private int callCount;
  private long lastRequestId;

  /** Returns an id that is higher than all earlier ones, for a request whose reply is ignored. */
  long allocateRequestId() {
    return ++lastRequestId;
  }

  /** Adds {@code call} under a new request id, and returns that id. */
  long addCall(Call call) {
    if (2 * callCount >= slots.length) {
      growSlots();
    }
    long requestId = allocateRequestId();
    while (slots[computeSlotIndex(requestId)] != null) {
      requestId = allocateRequestId();
    }
    call.setRequestId(requestId);
    slots[computeSlotIndex(requestId)] = call;
    callCount++;
    return requestId;
  }

  /** Removes and returns the call that has {@code requestId}, or returns null if none has. */
  @Nullable Call removeCall(long requestId) {
    Call call = findCall(requestId);
    if (call != null) {
      slots[computeSlotIndex(requestId)] = null;
      callCount--;
    }
    return call;
  }

  @Nullable Call findCall(long requestId) {
    Call call = slots[computeSlotIndex(requestId)];
    return call != null && call.getRequestId() == requestId ? call : null;
  }

  /** Removes and returns the matching calls, oldest first. */
  List<Call> removeCalls(Predicate<Call> predicate) {
    List<Call> removedCalls = new ArrayList<>();
    for (Call call : slots) {
      if (call != null && predicate.test(call)) {
        removeCall(call.getRequestId());
        removedCalls.add(call);
      }
    }
    removedCalls.sort(Comparator.comparingLong(Call::getRequestId));
    return removedCalls;
  }

  boolean hasCall(Predicate<Call> predicate) {
    for (Call call : slots) {
      if (call != null && predicate.test(call)) {
        return true;
      }
    }
    return false;
  }

  int getCallCount() {
    return callCount;
  }

  /** Halves the slots if few are occupied and no two calls would then share one. */
  void shrinkSlots() {
    int halfCount = slots.length / 2;
    if (halfCount < MIN_SLOT_COUNT || 8 * callCount > halfCount) {
      return;
    }
    for (int index = 0; index < halfCount; index++) {
      if (slots[index] != null && slots[halfCount + index] != null) {
        return;
      }
    }
    resizeSlots(halfCount);
  }

  private void growSlots() {
    resizeSlots(2 * slots.length);
  }

  private void resizeSlots(int slotCount) {
    @Nullable Call[] previousSlots = slots;
    slots = new @Nullable Call[slotCount];
    for (Call call : previousSlots) {
      if (call != null) {
        slots[computeSlotIndex(call.getRequestId())] = call;
      }
    }
  }

  private int computeSlotIndex(long requestId) {
    return (int) requestId & (slots.length - 1);
  }
}
