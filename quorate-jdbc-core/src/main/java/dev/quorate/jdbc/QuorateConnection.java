package dev.quorate.jdbc;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;

/**
 * A connection of a {@code QuorateDataSource}. Inside a global transaction, each of its local
 * transactions is one branch. Behind another wrapper, obtain it with {@link Connection#unwrap}.
 */
public interface QuorateConnection extends Connection {
  /**
   * Takes the global write locks of {@code rows} in one request, and waits for their local writers.
   * Call it first in a local transaction of several statements, so that none of them asks the
   * coordinator while it holds database locks. A single statement or batch needs no declaration.
   * Outside a global transaction this method does nothing.
   */
  void lockRows(Collection<RowKey> rows) throws SQLException;
}
