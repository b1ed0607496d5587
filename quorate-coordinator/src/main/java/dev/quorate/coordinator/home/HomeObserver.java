package dev.quorate.coordinator.home;

/** Receives the events of a {@link TransactionTable}. It may read the table but not change it. */
public interface HomeObserver {
  HomeObserver NONE = new HomeObserver() {};

  /** Called once for each begin command, in log order. */
  default void onBegin(Transaction transaction) {}

  /** Called once for each decide command, in log order, whether or not it led to a decision. */
  default void onDecideCommand(long transactionId) {}

  default void onDecision(Transaction transaction) {}

  /** A resource that is owed the outcome reported a branch, and so may lack it (R5). */
  default void onSyncAfterDecision(Transaction transaction, long resourceId) {}
}
