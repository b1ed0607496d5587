package dev.quorate.client.tcc;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Divides the workers among the actions, so that slow callbacks of one leave workers to the others.
 * A task learns its action only from its records. If that action has its share, the task ends, and
 * is repeated when it has been given a slot. Thread-safe.
 */
final class ActionSlots {
  /** An action gets a worker while it has fewer than this many for each free one. */
  private static final int SLOTS_PER_FREE_WORKER = 7;

  /** While both kinds of task wait for an action, one in this many is a retry. */
  private static final int RETRY_INTERVAL = 8;

  /** A worker thread belongs to one instance of this class. */
  private static final ThreadLocal<@Nullable Share> HELD_SLOT = new ThreadLocal<>();

  /** Ends a task before the callback for which it has no slot. */
  static final class BusyActionException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final String actionName;
    private final boolean isRetry;

    private BusyActionException(String actionName, boolean isRetry) {
      super(actionName, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
      this.actionName = actionName;
      this.isRetry = isRetry;
    }
  }

  /** The slots of one action, and the tasks that wait for them. */
  static final class Share {
    private final Queue<Consumer<Share>> firstAttempts = new ArrayDeque<>();
    private final Queue<Consumer<Share>> retries = new ArrayDeque<>();
    private int usedCount;
    private long grantCount;

    private int countWaitingTasks() {
      return firstAttempts.size() + retries.size();
    }

    private Consumer<Share> takeWaitingTask() {
      boolean prefersRetry = ++grantCount % RETRY_INTERVAL == 0 && !retries.isEmpty();
      return (prefersRetry || firstAttempts.isEmpty() ? retries : firstAttempts).remove();
    }
  }

  private final ActionRegistry actions;
  private final int workerCount;
  private final Map<String, Share> shares = new LinkedHashMap<>();
  private int usedCount;
  private int waitingCount;

  ActionSlots(ActionRegistry actions, int workerCount) {
    this.actions = actions;
    this.workerCount = workerCount;
  }

  /** Starts a task on the calling thread, with the slot that {@link #tryAwaitSlot} has granted. */
  void startTask(@Nullable Share grantedSlot) {
    HELD_SLOT.set(grantedSlot);
  }

  /** Precedes a callback. A task holds one slot at most, until {@link #releaseSlot}. */
  void acquireSlot(String actionName, boolean isRetry) {
    if (actions.getActionCount() < 2 || !actions.hasAction(actionName)) {
      return;
    }
    Share share = getShare(actionName);
    if (share.equals(HELD_SLOT.get())) {
      return;
    }
    releaseSlot();
    synchronized (this) {
      if (share.countWaitingTasks() > 0 || !tryTakeSlot(share)) {
        throw new BusyActionException(actionName, isRetry);
      }
    }
    HELD_SLOT.set(share);
  }

  void releaseSlot() {
    Share share = HELD_SLOT.get();
    HELD_SLOT.remove();
    if (share != null) {
      returnSlot(share);
    }
  }

  /** Returns a slot that was granted to a task which could not start. */
  void returnSlot(Share share) {
    synchronized (this) {
      share.usedCount--;
      usedCount--;
    }
    grantSlots();
  }

  /**
   * Passes a slot to {@code task} once the action has one. Returns false instead if that action has
   * its share of {@code maxWaitingCount}.
   */
  boolean tryAwaitSlot(BusyActionException busy, int maxWaitingCount, Consumer<Share> task) {
    synchronized (this) {
      Share share = getShare(busy.actionName);
      if (share.countWaitingTasks() >= maxWaitingCount - waitingCount) {
        return false;
      }
      (busy.isRetry ? share.retries : share.firstAttempts).add(task);
      waitingCount++;
    }
    grantSlots();
    return true;
  }

  /** Returns the actions for which at least {@code minCount} tasks wait. */
  synchronized List<String> listBusyActions(int minCount) {
    return shares.entrySet().stream()
        .filter(entry -> entry.getValue().countWaitingTasks() >= minCount)
        .map(Map.Entry::getKey)
        .toList();
  }

  private void grantSlots() {
    List<Runnable> grants = new ArrayList<>();
    synchronized (this) {
      for (Share share = findSmallestShare();
          share != null && tryTakeSlot(share);
          share = findSmallestShare()) {
        Share granted = share;
        Consumer<Share> task = share.takeWaitingTask();
        waitingCount--;
        grants.add(() -> task.accept(granted));
      }
    }
    grants.forEach(Runnable::run);
  }

  /** Returns the action with the fewest slots among those with waiting tasks. */
  private @Nullable Share findSmallestShare() {
    Share smallest = null;
    for (Share share : shares.values()) {
      if (share.countWaitingTasks() > 0
          && (smallest == null
              || share.usedCount < smallest.usedCount
              || (share.usedCount == smallest.usedCount
                  && share.grantCount < smallest.grantCount))) {
        smallest = share;
      }
    }
    return smallest;
  }

  private boolean tryTakeSlot(Share share) {
    if (share.usedCount >= (long) SLOTS_PER_FREE_WORKER * (workerCount - usedCount)) {
      return false;
    }
    share.usedCount++;
    usedCount++;
    return true;
  }

  private synchronized Share getShare(String actionName) {
    return shares.computeIfAbsent(actionName, absent -> new Share());
  }
}
