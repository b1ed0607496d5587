package dev.quorate.client.tcc;

/**
 * The callbacks of one kind of branch. They must be thread-safe, and run outside the global
 * transaction.
 *
 * <p>Requests and results are stored as JSON: use records of strings, numbers, booleans, enums,
 * lists and other such records. The implementing class must name its type arguments.
 *
 * <p>Every callback of a branch gets the same {@code idempotencyKey}, which no other branch has.
 * Pass it to the external system: a callback runs again if its instance fails before the completion
 * is stored.
 */
public sealed interface BranchAction permits TccAction, ConfirmOnlyAction {
  /** Returns the name under which branches are stored. It must not change while any is pending. */
  String getName();
}
