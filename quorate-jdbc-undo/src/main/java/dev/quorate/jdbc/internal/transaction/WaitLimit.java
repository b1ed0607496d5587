package dev.quorate.jdbc.internal.transaction;

import dev.quorate.jdbc.internal.sql.ParsedStatement.WaitPolicy;

/**
 * How a statement limits its wait for other global transactions.
 *
 * @param queryTimeoutSeconds 0 if only the data source's lock wait timeout applies
 */
public record WaitLimit(WaitPolicy policy, int queryTimeoutSeconds) {
  static final WaitLimit NONE = new WaitLimit(WaitPolicy.WAIT, 0);
}
