package dev.quorate.jdbc.internal.dialect;

import java.util.List;

/** An SQL condition that is false once DDL has changed what a write to one table does. */
public interface ValidityCondition {
  String formatSql();

  /**
   * Returns a query that fails by {@code assertion} unless the condition holds. It selects the
   * stamp of its own plan, which changes after any DDL on the table, and skips the catalog if its
   * parameter is that stamp. With {@code isUnqualified}, the session must also resolve the bare
   * name to the table.
   */
  String formatStampedCheck(Assertion assertion, boolean isUnqualified);

  /** Returns a statement that takes the table lock of a write. */
  String getLockSql();

  /**
   * Returns a condition on a written row that is false in a partition or a child table that was
   * added although the table is locked. {@code qualifier} is empty or ends in a dot.
   */
  String formatRowCondition(String qualifier);

  /**
   * Returns whether that lock blocks all DDL on the table that would make a write fire other
   * triggers.
   */
  boolean isProtectedByLock();

  /** Returns all implicit calls that the database had when the condition was read. */
  List<ImplicitCall> getImplicitCalls();
}
