package dev.quorate.jdbc.internal.session;

import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.jdbc.internal.core.ReservingPool;
import dev.quorate.jdbc.internal.dialect.Dialects;
import dev.quorate.jdbc.internal.phasetwo.OutsideCatalogReader;
import dev.quorate.jdbc.internal.phasetwo.PhaseTwoSession;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** Phase two gets a connection again, although the pool's other borrowers wait for it. */
final class LostPhaseTwoConnectionTest {
  @Test
  void borrowerYieldsAgainIfTheFirstReplacementIsLost() throws Exception {
    Thread borrower = Thread.currentThread();
    AtomicInteger borrowCount = new AtomicInteger();
    AtomicReference<ReservingPool> reservingPool = new AtomicReference<>();
    try (ScratchDatabase database = new ScratchDatabase(Engine.POSTGRESQL);
        HikariDataSource pool =
            new HikariDataSource() {
              // The borrower gets the only connection twice before phase two asks for it.
              @Override
              public Connection getConnection() throws SQLException {
                if (!Thread.currentThread().equals(borrower)) {
                  return super.getConnection();
                } else if (borrowCount.incrementAndGet() == 2) {
                  // The setup of the first replacement fails.
                  reservingPool.get().takeReservedConnection().close();
                } else if (borrowCount.get() == 3) {
                  return database.createDataSource("").getConnection();
                }
                Connection connection = super.getConnection();
                reservingPool.get().startReservation();
                return connection;
              }
            }) {
      pool.setJdbcUrl(database.getUrl());
      pool.setMaximumPoolSize(1);
      reservingPool.set(new ReservingPool(pool));

      try (Connection borrowed = reservingPool.get().getConnection();
          Connection replacement = reservingPool.get().takeReservedConnection()) {
        assertThat(replacement).isNotSameAs(borrowed);
        assertThat(borrowCount).hasValue(3);
      }
    }
  }

  @Test
  void catalogReadFailsIfItsCallersHoldAllConnections() throws Exception {
    try (ScratchDatabase database = new ScratchDatabase(Engine.POSTGRESQL);
        HikariDataSource pool = new HikariDataSource()) {
      pool.setJdbcUrl(database.getUrl());
      pool.setMaximumPoolSize(1);
      Connection connection = database.getConnection();
      SessionSource sessions =
          new SessionSource(
              pool,
              Dialects.findProvider(connection.getMetaData()).createDialect(connection),
              Duration.ofMinutes(1));
      try (PhaseTwoSession phaseTwo =
          new PhaseTwoSession(sessions, /* retainsConnection= */ true)) {
        phaseTwo.discardSession();
        FutureTask<Boolean> batch = new FutureTask<>(() -> phaseTwo.runAction(session -> true));
        try (Connection callerConnection = pool.getConnection()) {
          new Thread(batch).start();
          createWait().until(() -> pool.getHikariPoolMXBean().getThreadsAwaitingConnection() == 1);

          assertThatThrownBy(
                  () -> new OutsideCatalogReader(phaseTwo, sessions).readCatalog(reader -> true))
              .hasMessageContaining("phase two has lost its connection")
              .extracting("SQLState")
              .isEqualTo("08001");
          assertThat(callerConnection.isClosed()).isFalse();
        }
        assertThat(batch.get()).isTrue();
      }
    }
  }
}
