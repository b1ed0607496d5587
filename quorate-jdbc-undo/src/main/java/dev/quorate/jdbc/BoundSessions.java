package dev.quorate.jdbc;

import dev.quorate.jdbc.internal.core.ConnectionLease;
import dev.quorate.jdbc.internal.core.DatabaseGuard;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SessionSource;
import java.sql.SQLException;
import java.sql.SQLNonTransientException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lends the application only connections that reach the bound database. Thread-safe. */
record BoundSessions(SessionSource sessions, DatabaseGuard guard) {
  private static final Logger LOGGER = LoggerFactory.getLogger(BoundSessions.class);

  /** Evicts the connections to a former server; those that replace them are not identified yet. */
  Session openSession() throws SQLException {
    while (true) {
      Session session = sessions.openSession();
      if (session.getDialect().hasSingleWriter()) {
        return session;
      }
      try {
        if (!guard.isOnFormerServer(session.getConnectionForSettings())) {
          guard.verifyReader(session);
          return session;
        }
      } catch (SQLException failure) {
        if (!(failure instanceof SQLNonTransientException)) {
          sessions.recordFailure(failure);
        }
        evictConnection(session);
        throw failure;
      }
      evictConnection(session);
    }
  }

  private static void evictConnection(Session session) {
    try (session) {
      ConnectionLease.evictConnection(session.getConnectionForSettings());
    } catch (SQLException closed) {
      LOGGER.debug("Evicted a connection to another server than the bound one", closed);
    }
  }
}
