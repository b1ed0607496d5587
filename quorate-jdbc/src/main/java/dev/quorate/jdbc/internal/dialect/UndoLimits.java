package dev.quorate.jdbc.internal.dialect;

import org.jspecify.annotations.Nullable;

/**
 * Why the server may reject the undo of a write to a table that it has accepted.
 *
 * @param mayRejectOldRow whether only a trial shows that an existing row can be written again
 * @param deleteProblem why it rejects every DELETE, or null
 */
public record UndoLimits(boolean mayRejectOldRow, @Nullable String deleteProblem) {
  public static final UndoLimits NONE = new UndoLimits(false, null);
}
