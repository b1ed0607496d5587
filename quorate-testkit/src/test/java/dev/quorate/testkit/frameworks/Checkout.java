package dev.quorate.testkit.frameworks;

import java.math.BigDecimal;
import java.util.List;
import javax.sql.DataSource;

/** The three branches of a checkout, written with one persistence framework and nothing else. */
interface Checkout extends AutoCloseable {
  /** Inserts an order and one line per element of {@code skus}, and returns its generated id. */
  long placeOrder(long customerId, List<String> skus);

  /** Takes one unit of each element of {@code skus}. */
  void takeStock(List<String> skus);

  /** Debits the wallet and deletes the customer's coupons. */
  void chargeCustomer(long customerId, BigDecimal amount);

  @Override
  default void close() {}

  /** The data source of each service. */
  record Databases(DataSource order, DataSource stock, DataSource wallet) {}
}
