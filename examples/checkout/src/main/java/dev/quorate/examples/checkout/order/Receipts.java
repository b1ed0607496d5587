package dev.quorate.examples.checkout.order;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.spring.EventOutbox;
import org.springframework.context.annotation.Profile;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.stereotype.Repository;
import org.springframework.transaction.annotation.Transactional;

/** The result of each checkout by its business key, from which a repeated request is answered. */
@Repository
@Profile("marketplace")
class Receipts {
  private final JdbcTemplate jdbc;
  private final EventOutbox outbox;

  Receipts(JdbcTemplate jdbc, EventOutbox outbox) {
    this.jdbc = jdbc;
    this.outbox = outbox;
  }

  @Transactional
  void saveReceipt(String key, long orderId) {
    jdbc.update("INSERT INTO receipt (business_key, order_id) VALUES (?, ?)", key, orderId);
    outbox.publishOnCommit(
        "order-placed", Long.toString(orderId), ("{\"orderId\": " + orderId + "}").getBytes(UTF_8));
  }

  long findOrderId(String key) {
    return jdbc.queryForObject(
        "SELECT order_id FROM receipt WHERE business_key = ?", Long.class, key);
  }
}
