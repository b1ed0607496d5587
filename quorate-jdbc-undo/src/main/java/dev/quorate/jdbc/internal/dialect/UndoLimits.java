package dev.quorate.jdbc.internal.dialect;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Why the server may reject the undo of a write to a table that it has accepted.
 *
 * @param uncertainConstraints the constraints or columns for which only a trial shows that an
 *     existing row can be written again
 * @param mutableChecks the checks whose result for one row can change, each with its cause
 * @param usesTimeZone whether a check may depend on the session's time zone
 * @param deleteProblem why the server rejects every DELETE, or null
 * @param deleteCondition SQL that is false once {@code deleteProblem} may be outdated, or null
 */
public record UndoLimits(
    List<String> uncertainConstraints,
    Map<String, String> mutableChecks,
    boolean usesTimeZone,
    @Nullable String deleteProblem,
    @Nullable String deleteCondition) {
  public static final UndoLimits NONE = new UndoLimits(List.of());

  /** The {@code deleteCondition} of every table in a PostgreSQL database without publications. */
  public static final String NO_PUBLICATION_SQL =
      "NOT EXISTS (SELECT FROM pg_catalog.pg_publication)";

  public UndoLimits(List<String> uncertainConstraints) {
    this(uncertainConstraints, Map.of(), false, null, null);
  }
}
