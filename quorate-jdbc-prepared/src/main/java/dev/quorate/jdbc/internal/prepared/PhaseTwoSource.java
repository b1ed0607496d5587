package dev.quorate.jdbc.internal.prepared;

import dev.quorate.jdbc.internal.core.ConnectionLease;
import dev.quorate.jdbc.internal.core.CoreSession;
import dev.quorate.jdbc.internal.core.PhaseTwoConnection;
import dev.quorate.jdbc.internal.core.ReservingPool;
import dev.quorate.jdbc.internal.product.FailureKind;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;

/** Provides the connections of phase two, in autocommit mode. */
record PhaseTwoSource(ReservingPool pool, PreparedDatabase database)
    implements PhaseTwoConnection.Source<CoreSession> {
  /** The server then ends the session of a paused instance, which may hold a fence (P5). */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(5);

  @Override
  public CoreSession openSession(PhaseTwoConnection.ConnectionSupplier connections)
      throws SQLException {
    Connection connection = ConnectionLease.borrowConnectionFrom(connections);
    return () -> connection;
  }

  @Override
  public ReservingPool getPool() {
    return pool;
  }

  @Override
  public PhaseTwoConnection.Reset configureSession(CoreSession session) throws SQLException {
    Connection connection = session.getConnection();
    boolean wasAutoCommit = connection.getAutoCommit();
    connection.setAutoCommit(true);
    database.dialect.checkPhaseTwoConnection(connection);
    PhaseTwoConnection.Reset reset = database.dialect.configurePhaseTwo(connection, IDLE_TIMEOUT);
    return () -> {
      database.dialect.unlockFences(connection);
      reset.resetSession();
      connection.setAutoCommit(wasAutoCommit);
    };
  }

  @Override
  public void closeSession(CoreSession session) throws SQLException {
    session.getConnection().close();
  }

  @Override
  public FailureKind recordFailure(SQLException failure) {
    return database.core.classifyFailure(failure);
  }

  @Override
  public boolean hasSingleWriter() {
    return false;
  }
}
