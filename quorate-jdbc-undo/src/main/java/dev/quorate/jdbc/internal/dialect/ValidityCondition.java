package dev.quorate.jdbc.internal.dialect;

import java.util.List;

/** An SQL condition that is false once DDL has changed what a write to one table does. */
public interface ValidityCondition {
  String FAILURE_TEXT = "quorate_definition_check_failed";

  /** Returns the condition as a query of the catalog. */
  String formatSql();

  /**
   * Returns the condition for a transaction without a fixed snapshot that holds the table's lock.
   * It may fail with {@link #FAILURE_TEXT} instead of being false. With {@code isUnqualified}, the
   * session must also resolve the bare name to the table.
   */
  String formatCheck(boolean isUnqualified);

  /**
   * Returns whether a write to the table that contains {@link #formatCheck} fails before it runs.
   */
  boolean canCheckInWrite();

  /**
   * Returns a query for the stamp of its own plan, which changes after any DDL on the table. The
   * stamp is NULL if it proves nothing.
   */
  String formatStampQuery(Assertion assertion, boolean isUnqualified);

  /** Returns an id of the table that a change of its name or its schema preserves. */
  String getObjectId();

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
