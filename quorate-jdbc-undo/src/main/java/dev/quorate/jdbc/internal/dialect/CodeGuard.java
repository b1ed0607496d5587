package dev.quorate.jdbc.internal.dialect;

import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * Makes the database refuse a statement before it runs any stored code. See
 * journal/decisions/migrations/code-guard.md.
 */
public interface CodeGuard {
  /**
   * Returns {@code sql} with a check that runs whenever it is planned; null if it cannot have one.
   */
  @Nullable String addCheck(String sql);

  /**
   * Returns whether a batch of {@code entryCount} writes, whose table is locked, should follow
   * {@link #formatAssertion} instead of having the check in each entry.
   */
  boolean prefersAssertion(int entryCount);

  /** Returns whether a new lookup may give a faster check after DDL. */
  boolean needsRenewal();

  /** Returns a query that runs the check at each execution. */
  String formatAssertion();

  /** Returns whether the check has caused {@code failure}, so that the statement has not run. */
  boolean isFailure(SQLException failure);
}
