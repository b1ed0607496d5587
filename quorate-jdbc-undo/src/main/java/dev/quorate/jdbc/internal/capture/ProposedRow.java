package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.session.SqlBuilder;
import java.sql.SQLException;

/** What is known, before an insert runs, about one row that it proposes. */
interface ProposedRow {
  /** Where the value of a column comes from. */
  enum Source {
    /** An expression that gives the same value in a query. */
    CONSTANT,
    NULL,
    /** The table's counter, which yields a value that no row has. */
    AUTO_INCREMENT,
    UNKNOWN
  }

  Source findSource(int columnIndex) throws SQLException;

  /** Appends the value that a {@link Source#CONSTANT} column would store. */
  void appendValue(SqlBuilder sql, int columnIndex) throws SQLException;
}
