package dev.quorate.jdbc.internal.proxy;

import java.sql.SQLException;

/** A callback that may use the database. */
@FunctionalInterface
interface SqlAction {
  void runAction() throws SQLException;
}
