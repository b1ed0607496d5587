package dev.quorate.jdbc.session;

import java.sql.SQLException;

/** Borrows a session on first use, so that work served from caches takes no connection. */
@FunctionalInterface
public interface SessionSupplier {
  Session getSession() throws SQLException;
}
