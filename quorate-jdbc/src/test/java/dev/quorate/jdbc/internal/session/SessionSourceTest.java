package dev.quorate.jdbc.internal.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.Dialects;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransientConnectionException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SessionSourceTest {
  @Test
  void failedBranchesDoNotLengthenRememberedFailure() throws Exception {
    try (ScratchDatabase database = new ScratchDatabase(Engine.POSTGRESQL)) {
      Connection connection = database.getConnection();
      Dialect dialect = Dialects.findProvider(connection.getMetaData()).createDialect(connection);
      HikariDataSource closedPool = new HikariDataSource();
      closedPool.close();
      SessionSource sessions = new SessionSource(closedPool, dialect, Duration.ofSeconds(10));
      SQLException failure = new SQLException("Connection reset", "08006");

      for (int branchIndex = 0; branchIndex < 100; branchIndex++) {
        sessions.recordFailure(failure);
        failure = (SQLException) catchThrowable(sessions::checkAvailable);
      }

      assertThat(failure.getMessage()).containsOnlyOnce("unreachable");
      assertThat(failure.getCause()).hasNoCause();
    }
  }

  @Test
  void interruptedWaitForThePoolIsNoOutage() throws Exception {
    try (ScratchDatabase database = new ScratchDatabase(Engine.POSTGRESQL)) {
      HikariDataSource pool = new HikariDataSource();
      SessionSource sessions = createSessions(database, pool);
      try (pool;
          Session unused = sessions.openSession()) {
        Thread.currentThread().interrupt();
        Throwable failure = catchThrowable(sessions::openSession);
        assertThat(Thread.interrupted()).isTrue();
        assertThat(failure).hasCauseInstanceOf(InterruptedException.class);
      }

      // A probe of the closed pool would fail.
      assertThat(catchThrowable(sessions::checkAvailable)).isNull();
    }
  }

  @Test
  void newConnectionOfAnotherCallerEndsTheOutage() throws Exception {
    try (ScratchDatabase database = new ScratchDatabase(Engine.POSTGRESQL)) {
      HikariDataSource pool = new HikariDataSource();
      SessionSource sessions = createSessions(database, pool);
      try (pool) {
        sessions.recordFailure(new SQLException("Connection reset", "08006"));
        sessions.openSession().close();
      }

      assertThat(catchThrowable(sessions::checkAvailable)).isNull();
    }
  }

  @Test
  void lostSqliteConnectionIsNoOutage() throws Exception {
    try (ScratchDatabase database = new ScratchDatabase(Engine.SQLITE);
        HikariDataSource pool = new HikariDataSource()) {
      SessionSource sessions = createSessions(database, pool);
      Connection lost = pool.getConnection();
      lost.unwrap(Connection.class).close();
      sessions.recordFailure((SQLException) catchThrowable(lost::createStatement));
      var unused = catchThrowable(lost::close);

      assertThat(catchThrowable(sessions::checkAvailable)).isNull();
    }
  }

  @Test
  void borrowFailureWithoutSqlStateIsNoOutageWhileAConnectionWorks() throws Exception {
    try (ScratchDatabase database = new ScratchDatabase(Engine.POSTGRESQL)) {
      HikariDataSource closedPool = new HikariDataSource();
      SessionSource sessions = createSessions(database, closedPool);
      closedPool.close();
      sessions.setConnectivityCheck(() -> true);
      assertThat(catchThrowable(sessions::openSession)).isInstanceOf(SQLException.class);

      assertThat(catchThrowable(sessions::checkAvailable)).isNull();
    }
  }

  private static SessionSource createSessions(ScratchDatabase database, HikariDataSource pool)
      throws SQLException {
    pool.setJdbcUrl(database.getUrl());
    pool.setMaximumPoolSize(1);
    Connection connection = database.getConnection();
    Dialect dialect = Dialects.findProvider(connection.getMetaData()).createDialect(connection);
    return new SessionSource(pool, dialect, Duration.ofSeconds(10));
  }

  @Test
  void poolExhaustionAndIdleTimeoutAreNoOutage() throws Exception {
    try (ScratchDatabase database = new ScratchDatabase(Engine.POSTGRESQL)) {
      Connection connection = database.getConnection();
      Dialect dialect = Dialects.findProvider(connection.getMetaData()).createDialect(connection);
      HikariDataSource closedPool = new HikariDataSource();
      closedPool.close();
      SessionSource sessions = new SessionSource(closedPool, dialect, Duration.ofSeconds(10));

      sessions.recordFailure(new SQLTransientConnectionException("Connection is not available"));
      sessions.recordFailure(new SQLException("idle-in-transaction timeout", "25P03"));

      assertThat(catchThrowable(sessions::checkAvailable)).isNull();
    }
  }
}
