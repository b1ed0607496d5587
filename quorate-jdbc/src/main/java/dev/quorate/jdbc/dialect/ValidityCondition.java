package dev.quorate.jdbc.dialect;

import java.sql.SQLException;
import java.util.List;

/** An SQL condition that is false once DDL has changed what a write to one table does. */
public interface ValidityCondition {
  /** With {@code isUnqualified}, the session must also resolve the bare name to the table. */
  String formatSql(boolean isUnqualified);

  /**
   * Returns statements that take the table lock of a write, and then fail unless the condition
   * holds. The driver can send them in one round trip with a further statement.
   */
  List<String> formatCheckStatements(boolean isUnqualified);

  boolean isCheckFailure(SQLException failure);

  /** Returns whether that lock blocks all DDL that would make a write run other code. */
  boolean isProtectedByLock();

  /** Returns all implicit calls that the database has while the condition holds. */
  List<ImplicitCall> getImplicitCalls();
}
