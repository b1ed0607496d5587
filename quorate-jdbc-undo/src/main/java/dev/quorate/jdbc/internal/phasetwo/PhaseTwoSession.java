package dev.quorate.jdbc.internal.phasetwo;

import dev.quorate.jdbc.internal.core.PhaseTwoConnection;
import dev.quorate.jdbc.internal.core.ReservingPool;
import dev.quorate.jdbc.internal.dialect.Dialect.SessionReset;
import dev.quorate.jdbc.internal.product.FailureKind;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SessionSource;
import java.sql.SQLException;

/** The connection of phase two for undo records. */
public final class PhaseTwoSession extends PhaseTwoConnection<Session> {
  private record UndoSource(SessionSource sessions) implements Source<Session> {
    @Override
    public ReservingPool getPool() {
      return sessions.getPool();
    }

    @Override
    public Session openSession(ConnectionSupplier connections) throws SQLException {
      Session session = sessions.openSessionFrom(connections);
      session.configureForPhaseTwo(LOCK_TIMEOUT);
      return session;
    }

    @Override
    public Reset configureSession(Session session) throws SQLException {
      SessionReset reset =
          session.getDialect().configurePhaseTwoSession(session.getConnection(), LOCK_TIMEOUT);
      return () -> {
        session.rollback();
        session.getConnection();
        reset.resetSession();
      };
    }

    @Override
    public void closeSession(Session session) throws SQLException {
      session.close();
    }

    @Override
    public FailureKind recordFailure(SQLException failure) {
      return sessions.recordFailure(failure);
    }

    @Override
    public boolean hasSingleWriter() {
      return sessions.getDialect().getSingleWriter().isPresent();
    }
  }

  private final SessionSource sessions;

  public PhaseTwoSession(SessionSource sessions, boolean retainsConnection) throws SQLException {
    this(sessions, retainsConnection, /* setsNetworkTimeout= */ true);
  }

  PhaseTwoSession(SessionSource sessions, boolean retainsConnection, boolean setsNetworkTimeout)
      throws SQLException {
    super(new UndoSource(sessions), retainsConnection, setsNetworkTimeout);
    this.sessions = sessions;
  }

  SessionSource getSessions() {
    return sessions;
  }
}
