package dev.quorate.junit;

import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.client.tcc.TccAction;
import dev.quorate.client.tcc.TccParticipant;
import dev.quorate.jdbc.outbox.EventPublisher;
import dev.quorate.jdbc.outbox.OutboxEvent;
import dev.quorate.spring.EventOutbox;
import dev.quorate.spring.GlobalTransactional;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.sql.DataSource;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.boot.SpringBootConfiguration;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.ApplicationEventPublisher;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.transaction.event.TransactionalEventListener;

/** An application with an undo, an action and two kinds of event. */
@SpringBootConfiguration
@EnableAutoConfiguration
@Import({Shop.Orders.class, Shop.Payment.class})
class Shop {
  record OrderPlaced(String name) {}

  /** The confirms and cancels of the action. */
  final List<String> calls = new CopyOnWriteArrayList<>();

  final List<OutboxEvent> events = new CopyOnWriteArrayList<>();

  @Bean
  DataSource dataSource() throws IOException {
    Path file = Files.createTempFile(Path.of("target"), "shop-", ".db");
    HikariDataSource pool = new HikariDataSource();
    pool.setJdbcUrl(
        "jdbc:sqlite:" + file + "?journal_mode=WAL&synchronous=FULL&busy_timeout=60000");
    new JdbcTemplate(pool).execute("CREATE TABLE purchase (name TEXT PRIMARY KEY)");
    return pool;
  }

  @Bean
  EventPublisher publisher() {
    return event -> CompletableFuture.completedFuture(events.add(event));
  }

  static class Orders {
    @Autowired JdbcTemplate jdbc;
    @Autowired TccParticipant participant;
    @Autowired Payment payment;
    @Autowired EventOutbox outbox;
    @Autowired ApplicationEventPublisher listeners;

    @GlobalTransactional(key = "#p0")
    public void placeOrder(String name) {
      jdbc.update("INSERT INTO purchase VALUES (?)", name);
      participant.executeTry(payment, name);
      outbox.publishOnCommit("orders", name, new byte[0]);
      listeners.publishEvent(new OrderPlaced(name));
    }

    @TransactionalEventListener(id = "mail")
    public void sendMail(OrderPlaced event) {}
  }

  static class Payment implements TccAction<String, String> {
    @Autowired Shop shop;

    @Override
    public String getName() {
      return "payment";
    }

    @Override
    public String executeTry(String idempotencyKey, String name) {
      return name;
    }

    @Override
    public void confirm(String idempotencyKey, String name, String result) {
      shop.calls.add("confirm " + name);
    }

    @Override
    public void cancel(String idempotencyKey, String name, String result) {
      shop.calls.add("cancel " + name);
    }
  }
}
