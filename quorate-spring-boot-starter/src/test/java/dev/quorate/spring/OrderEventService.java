package dev.quorate.spring;

import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.client.TransactionContext;
import java.io.IOException;
import java.io.OutputStream;
import java.sql.SQLException;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import javax.sql.DataSource;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.ImportAutoConfiguration;
import org.springframework.context.ApplicationEventPublisher;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.dao.DataAccessException;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.support.JdbcTransactionManager;
import org.springframework.transaction.annotation.EnableTransactionManagement;
import org.springframework.transaction.event.TransactionalEventListener;

/**
 * A process that {@link EventCrashTest} kills. It records purchases and the delivery of their
 * events. It omits the auto-configurations of the test class path, which dominate its startup.
 */
@EnableTransactionManagement
@ImportAutoConfiguration(QuorateAutoConfiguration.class)
@Import(Transactions.class)
class OrderEventService {
  enum Mode {
    /** Commits one purchase, whose listener never returns. */
    BLOCKED_LISTENER,
    /** Places purchases on four threads, and rolls a third of them back. */
    LOAD,
    RELAY
  }

  record Purchased(long transactionId, int branchIndex) {}

  private static volatile Mode mode = Mode.RELAY;

  @Autowired private JdbcTemplate jdbc;
  @Autowired private Transactions transactions;
  @Autowired private ApplicationEventPublisher events;

  /**
   * The arguments are a {@link Mode}, a random seed, and Spring's options. It ends with its input.
   */
  public static void main(String[] arguments) throws IOException {
    mode = Mode.valueOf(arguments[0]);
    OrderEventService service =
        SpringApplication.run(OrderEventService.class, arguments).getBean(OrderEventService.class);
    var threads = Executors.newScheduledThreadPool(5);
    var unusedRelay =
        threads.scheduleWithFixedDelay(service::pollMessages, 0, 50, TimeUnit.MILLISECONDS);
    if (mode == Mode.BLOCKED_LISTENER) {
      threads.execute(() -> service.placePurchase(0, /* isDeclined= */ false));
    }
    for (int index = 0; mode == Mode.LOAD && index < 4; index++) {
      Random random = new Random(Long.parseLong(arguments[1]) * 4 + index);
      var unused =
          threads.scheduleWithFixedDelay(
              () -> service.placePurchase(random.nextInt(60), random.nextInt(3) == 0),
              0,
              1,
              TimeUnit.MILLISECONDS);
    }
    System.in.transferTo(OutputStream.nullOutputStream());
    Runtime.getRuntime().halt(0);
  }

  @Bean
  static DataSource createDataSource(@Value("${spring.datasource.url}") String url) {
    HikariDataSource pool = new HikariDataSource();
    pool.setJdbcUrl(url);
    return pool;
  }

  @Bean
  static JdbcTemplate createJdbcTemplate(DataSource source) {
    return new JdbcTemplate(source);
  }

  @Bean
  static JdbcTransactionManager createTransactionManager(DataSource source) {
    return new JdbcTransactionManager(source);
  }

  @TransactionalEventListener
  void recordDelivery(Purchased event) throws InterruptedException {
    jdbc.update(
        "INSERT INTO delivery (transaction_id, branch_index, event_id) VALUES (?, ?, ?)",
        event.transactionId(),
        event.branchIndex(),
        EventDelivery.getEventId());
    if (mode == Mode.BLOCKED_LISTENER) {
      new CountDownLatch(1).await();
    }
  }

  /**
   * The polling relay of docs/guides/events.md. The unwrapped pool takes the part of the broker.
   */
  void pollMessages() {
    try {
      JdbcTemplate broker = new JdbcTemplate(jdbc.getDataSource().unwrap(HikariDataSource.class));
      for (long id :
          jdbc.queryForList("SELECT id FROM message ORDER BY id LIMIT 100", Long.class)) {
        broker.update("INSERT INTO publication VALUES (?)", id);
        jdbc.update("DELETE FROM message WHERE id = ?", id);
      }
    } catch (SQLException | DataAccessException failure) {
      System.out.println(failure);
    }
  }

  private void placePurchase(int decisionDelayMs, boolean isDeclined) {
    try {
      transactions.runGlobal(
          () -> {
            long id = TransactionContext.getCurrent().getTransactionId();
            transactions.runOutside(() -> jdbc.update("INSERT INTO attempt VALUES (?)", id));
            transactions.runLocal(
                () -> {
                  jdbc.update("INSERT INTO purchase VALUES (?)", id);
                  jdbc.update("INSERT INTO message VALUES (?)", id);
                  events.publishEvent(new Purchased(id, 0));
                });
            events.publishEvent(new Purchased(id, 1));
            Thread.sleep(decisionDelayMs);
            if (isDeclined) {
              throw new Transactions.IntendedFailure();
            }
          });
    } catch (Exception failure) {
      System.out.println(failure);
    }
  }
}
