package dev.quorate.testkit.participant;

import dev.quorate.testkit.history.BranchWrite;

/**
 * The options that every participant of a run, and its checker, must agree on.
 *
 * @param reservable whether the value column of each table that takes deltas is reservable
 * @param audited whether databases record every write and every order that they obey
 */
public record ParticipantSettings(boolean reservable, boolean audited) {
  /** Returns whether {@code write} takes reservations, as a delta in either direction does. */
  public boolean takesReservations(BranchWrite write) {
    return reservable && write.isDelta();
  }
}
