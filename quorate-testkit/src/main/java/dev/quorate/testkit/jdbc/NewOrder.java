package dev.quorate.testkit.jdbc;

import java.math.BigDecimal;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * The statements of TPC-C's New-Order transaction on one warehouse, without its 1% of rollbacks.
 */
final class NewOrder {
  private NewOrder() {}

  static void placeOrder(SqlClient client, Random random) throws SQLException {
    int district = random.nextInt(10);
    int customer = drawSkewedValue(random, 1_023, 3_000);
    int[] items =
        IntStream.generate(() -> drawSkewedValue(random, 8_191, 100_000))
            .distinct()
            .limit(random.nextInt(5, 16))
            .sorted()
            .toArray();
    client.executeQuery(
        "SELECT c_id, c_discount, c_last, c_credit FROM customer WHERE c_w_id = ? AND c_d_id = ? AND c_id = ?",
        1,
        district,
        customer);
    client.executeQuery("SELECT w_id, w_tax FROM warehouse WHERE w_id = ?", 1);
    long order =
        client.executeQuery(
            "SELECT d_next_o_id, d_tax FROM district WHERE d_w_id = ? AND d_id = ? FOR UPDATE",
            1,
            district);
    client.executeUpdate(
        "UPDATE district SET d_next_o_id = d_next_o_id + 1 WHERE d_w_id = ? AND d_id = ?",
        1,
        district);
    client.executeUpdate(
        "INSERT INTO orders VALUES (?, ?, ?, ?, ?, ?)",
        1,
        district,
        order,
        customer,
        new Timestamp(System.currentTimeMillis()),
        items.length);
    client.executeUpdate("INSERT INTO new_order VALUES (?, ?, ?)", 1, district, order);
    List<Object[]> lines = new ArrayList<>();
    List<Object[]> debits = new ArrayList<>();
    for (int item : items) {
      int quantity = random.nextInt(1, 11);
      long cents =
          client.executeQuery("SELECT i_price, i_name, i_data FROM item WHERE i_id = ?", item);
      long remaining =
          client.executeQuery(
                  "SELECT s_quantity, s_data, s_dist_info FROM stock WHERE s_w_id = ? AND s_i_id = ? FOR UPDATE",
                  1,
                  item)
              - quantity;
      lines.add(
          new Object[] {
            1,
            district,
            order,
            lines.size(),
            item,
            1,
            quantity,
            BigDecimal.valueOf(cents * quantity, 2),
            "district information"
          });
      debits.add(new Object[] {remaining >= 10 ? remaining : remaining + 91, quantity, 1, item});
    }
    client.executeBatch(
        "INSERT INTO order_line VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)", items.length, lines::get);
    client.executeBatch(
        "UPDATE stock SET s_quantity = ?, s_ytd = s_ytd + ?, s_order_cnt = s_order_cnt + 1 WHERE s_w_id = ? AND s_i_id = ?",
        items.length,
        debits::get);
  }

  /** The specification's NURand, counted from 0. */
  private static int drawSkewedValue(Random random, int mask, int valueCount) {
    return (random.nextInt(mask + 1) | random.nextInt(valueCount)) % valueCount;
  }
}
