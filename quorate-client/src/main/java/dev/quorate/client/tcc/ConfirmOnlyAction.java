package dev.quorate.client.tcc;

/**
 * A step that cannot be undone, such as shipping goods. It runs if and only if the transaction
 * commits.
 *
 * @param <Q> the request
 */
public non-sealed interface ConfirmOnlyAction<Q> extends BranchAction {
  /** Performs the step. It is retried unless it throws {@link PermanentFailureException}. */
  void confirm(String idempotencyKey, Q request) throws Exception;
}
