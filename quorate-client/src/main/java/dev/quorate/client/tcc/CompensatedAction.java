package dev.quorate.client.tcc;

/**
 * A step that takes effect at once and is reversed after a rollback, such as a charge and its
 * refund. Others can see the effect before the decision. Run it with {@link
 * TccParticipant#executeTry}.
 *
 * @param <Q> the request
 * @param <R> the result of the step
 */
public interface CompensatedAction<Q, R> extends TccAction<Q, R> {
  /** Does nothing, because {@link #executeTry} has performed the whole step. */
  @Override
  default void confirm(String idempotencyKey, Q request, R result) {}
}
