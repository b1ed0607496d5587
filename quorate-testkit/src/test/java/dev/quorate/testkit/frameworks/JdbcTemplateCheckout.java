package dev.quorate.testkit.frameworks;

import java.math.BigDecimal;
import java.sql.Timestamp;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import javax.sql.DataSource;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.core.simple.SimpleJdbcInsert;
import org.springframework.jdbc.support.JdbcTransactionManager;
import org.springframework.transaction.support.TransactionTemplate;

/** A checkout with Spring's {@link JdbcTemplate}; the stock service uses autocommit. */
record JdbcTemplateCheckout(Databases databases) implements Checkout {
  @Override
  public long placeOrder(long customerId, List<String> skus) {
    JdbcTemplate template = new JdbcTemplate(databases.order());
    return createTransactionTemplate(databases.order())
        .execute(
            status -> {
              long orderId =
                  new SimpleJdbcInsert(template)
                      .withTableName("purchase")
                      .usingColumns("customer_id", "placed_at")
                      .usingGeneratedKeyColumns("id")
                      .executeAndReturnKey(
                          Map.of(
                              "customer_id",
                              customerId,
                              "placed_at",
                              Timestamp.from(Instant.now())))
                      .longValue();
              template.batchUpdate(
                  "INSERT INTO purchase_line (purchase_id, sku) VALUES (?, ?)",
                  skus.stream().map(sku -> new Object[] {orderId, sku}).toList());
              return orderId;
            });
  }

  @Override
  public void takeStock(List<String> skus) {
    for (String sku : skus) {
      new JdbcTemplate(databases.stock())
          .update(
              "UPDATE stock SET quantity = quantity - ?, version = version + 1"
                  + " WHERE sku = ? AND quantity >= ?",
              1,
              sku,
              1);
    }
  }

  @Override
  public void chargeCustomer(long customerId, BigDecimal amount) {
    JdbcTemplate template = new JdbcTemplate(databases.wallet());
    createTransactionTemplate(databases.wallet())
        .executeWithoutResult(
            status -> {
              BigDecimal balance =
                  template.queryForObject(
                      "SELECT balance FROM wallet WHERE id = ? FOR UPDATE",
                      BigDecimal.class,
                      customerId);
              template.update(
                  "UPDATE wallet SET balance = ? WHERE id = ?",
                  balance.subtract(amount),
                  customerId);
              template.update("DELETE FROM coupon WHERE customer_id = ?", customerId);
            });
  }

  private static TransactionTemplate createTransactionTemplate(DataSource dataSource) {
    return new TransactionTemplate(new JdbcTransactionManager(dataSource));
  }
}
