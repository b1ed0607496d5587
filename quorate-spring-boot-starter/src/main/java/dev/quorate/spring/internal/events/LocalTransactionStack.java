package dev.quorate.spring.internal.events;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.springframework.transaction.support.DefaultTransactionStatus;

/**
 * The calling thread's local transactions, including the scopes that participate in an outer one.
 * Spring only tells that a transaction is active, also in its after-commit callbacks.
 */
public final class LocalTransactionStack {
  private static final ThreadLocal<Deque<Entry>> ENTRIES = ThreadLocal.withInitial(ArrayDeque::new);

  /** One call of a transaction manager bean's {@code getTransaction}. */
  static final class Entry {
    final DefaultTransactionStatus status;

    /** Whether the commit or rollback has run. The connection is bound until the cleanup. */
    boolean hasEnded;

    private Entry(DefaultTransactionStatus status) {
      this.status = status;
    }
  }

  private LocalTransactionStack() {}

  public static void pushStatus(DefaultTransactionStatus status) {
    if (status.hasTransaction()) {
      removeCompleted();
      ENTRIES.get().push(new Entry(status));
    }
  }

  /** Follows the commit or the rollback of {@code status}, and precedes its callbacks. */
  public static void recordEnd(DefaultTransactionStatus status) {
    for (Entry entry : ENTRIES.get()) {
      entry.hasEnded |= entry.status.equals(status);
    }
  }

  /** A participating scope completes without a call of the manager's template methods. */
  public static void removeCompleted() {
    Deque<Entry> entries = ENTRIES.get();
    while (!entries.isEmpty() && entries.peek().status.isCompleted()) {
      entries.pop();
    }
  }

  /**
   * Returns whether the thread has local transactions, and only runs their completion callbacks.
   */
  public static boolean haveAllEnded() {
    List<Entry> entries = listEntries();
    return !entries.isEmpty() && entries.stream().allMatch(entry -> entry.hasEnded);
  }

  /** Lists the entries from the innermost to the outermost. */
  static List<Entry> listEntries() {
    return ENTRIES.get().stream().filter(entry -> !entry.status.isCompleted()).toList();
  }
}
