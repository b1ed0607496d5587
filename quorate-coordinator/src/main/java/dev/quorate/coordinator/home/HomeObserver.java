package dev.quorate.coordinator.home;

/** Receives the events of a {@link TransactionTable}. It may read the table but not change it. */
public interface HomeObserver {
  HomeObserver NONE = new HomeObserver() {};

  default void onDecision(Transaction transaction) {}

  /** The transaction has entered the phase COMMITTING. */
  default void onCommitSaved(Transaction transaction) {}

  /** A logged command has added the member at {@code index}, or its vote. */
  default void onMemberChanged(Transaction transaction, int index) {}

  /** The log now has all members. A decision that this allows is reported afterwards. */
  default void onMembersComplete(Transaction transaction) {}

  /** A resource that is owed the outcome reported a branch, and so may lack it (R5). */
  default void onEnlistmentAfterDecision(Transaction transaction, long resourceId) {}
}
