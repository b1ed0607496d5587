package dev.quorate.client.tcc;

import org.jspecify.annotations.Nullable;

/**
 * A step that reserves something before the decision, such as a card authorization. A branch is
 * confirmed or cancelled, never both.
 *
 * @param <Q> the request
 * @param <R> the result of the try
 */
public non-sealed interface TccAction<Q, R> extends BranchAction {
  /**
   * Makes a reservation whose confirm cannot be refused. It is called at most once per branch. Any
   * exception rolls the transaction back.
   *
   * @throws TryRejectedException if the try certainly has no effect; no cancel is needed then
   */
  R executeTry(String idempotencyKey, Q request);

  /**
   * Makes the reservation final. It is retried unless it throws {@link PermanentFailureException}.
   */
  void confirm(String idempotencyKey, Q request, R result) throws Exception;

  /**
   * Releases the reservation. It is retried unless it throws {@link PermanentFailureException}.
   *
   * @param result null if the try has not returned. Find the reservation by {@code idempotencyKey}
   *     then, and return normally if there is none; the cancel is repeated later.
   */
  void cancel(String idempotencyKey, Q request, @Nullable R result) throws Exception;
}
