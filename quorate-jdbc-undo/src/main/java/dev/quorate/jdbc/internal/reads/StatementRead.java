package dev.quorate.jdbc.internal.reads;

import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.SessionSupplier;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** What one execution of a statement has read. */
public final class StatementRead {
  private final ReadPlan plan;
  private final Parameters parameters;
  private final @Nullable ReturnedValues returnedValues;
  private long updateCount = -1;

  StatementRead(ReadPlan plan, Parameters parameters, @Nullable ReturnedValues returnedValues) {
    this.plan = plan;
    this.parameters = parameters;
    this.returnedValues = returnedValues;
  }

  /** Returns whether the keys depend on the result, whose rows the caller must then report. */
  public boolean needsRows() {
    return returnedValues != null;
  }

  /** Returns whether the number of the result's rows can depend on a writer that no key matches. */
  public boolean omitsUnreadRows() {
    return returnedValues != null && returnedValues.isPartial() && plan.mayOmitUnreadRows();
  }

  /** Reports the row to which {@code next} has moved the driver's result set. */
  public void addRow(ResultSet row) {
    if (returnedValues != null) {
      returnedValues.addRow(row);
    }
  }

  /** Reports that every row of the query has been added. */
  public void finishRows() {
    if (returnedValues != null) {
      returnedValues.finishRows();
    }
  }

  /** Reports that the application may learn about rows that are not added. */
  public void skipRows() {
    if (returnedValues != null) {
      returnedValues.discardValues();
    }
  }

  /**
   * Reports how many rows the statement has written or locked. The caller must confirm their global
   * locks while it holds their database locks.
   */
  public void recordUpdateCount(long rowCount) {
    updateCount = rowCount;
  }

  /** Like {@link ReadPlan#computeQueryKeys}, for the reported rows only. */
  public ReadKeys computeQueryKeys(SessionSupplier sessions) throws SQLException {
    return plan.computeQueryKeys(new KeyComputation(sessions, parameters, returnedValues));
  }

  /** Returns the keys for what has been reported. Text that is not ASCII can take a query. */
  public ReadKeys computeKeys(SessionSupplier sessions) throws SQLException {
    return plan.computeKeys(new KeyComputation(sessions, parameters, returnedValues), updateCount);
  }
}
