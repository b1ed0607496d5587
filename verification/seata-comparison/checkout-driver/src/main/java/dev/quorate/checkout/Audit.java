package dev.quorate.checkout;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Compares the three databases with each other and with the responses. */
final class Audit {
  private Audit() {}

  /** Returns a description of each wrong order, product and wallet. Phase two must be complete. */
  static List<String> findViolations(
      Databases databases, Set<String> confirmedOrderIds, int unknownCount) {
    List<String> violations = new ArrayList<>();
    Database orders = databases.orders();
    Map<String, Long> totals = orders.queryAmounts("SELECT id, total FROM purchase_order");
    confirmedOrderIds.stream()
        .filter(id -> !totals.containsKey(id))
        .forEach(id -> violations.add("confirmed order " + id + " is missing"));
    totals.keySet().stream()
        .filter(id -> !confirmedOrderIds.contains(id))
        .skip(unknownCount)
        .forEach(id -> violations.add("order " + id + " was not confirmed"));
    orders
        .queryAmounts("SELECT id, total FROM purchase_order WHERE status <> 'PAID'")
        .forEach((id, _) -> violations.add("order " + id + " is not marked paid"));
    violations.addAll(
        compareAmounts(
            "ledger sum of order",
            totals,
            databases
                .wallet()
                .queryAmounts("SELECT order_id, sum(amount) FROM ledger GROUP BY 1")));
    violations.addAll(
        compareAmounts(
            "debit of customer",
            orders.queryAmounts("SELECT customer_id, sum(total) FROM purchase_order GROUP BY 1"),
            databases
                .wallet()
                .queryAmounts(
                    "SELECT customer_id, CASE customer_id WHEN %d THEN 0 ELSE %d END - balance FROM wallet"
                        .formatted(Databases.DECLINED_CUSTOMER_ID, Databases.INITIAL_AMOUNT))));
    Map<String, Long> orderedQuantities =
        orders.queryAmounts("SELECT sku, sum(quantity) FROM order_line GROUP BY 1");
    for (String expression : List.of("sold", Databases.INITIAL_AMOUNT + " - quantity")) {
      violations.addAll(
          compareAmounts(
              expression + " of",
              orderedQuantities,
              databases.stock().queryAmounts("SELECT sku, " + expression + " FROM stock")));
    }
    return violations;
  }

  /** Treats a missing key as an amount of 0. */
  private static List<String> compareAmounts(
      String subject, Map<String, Long> expected, Map<String, Long> actual) {
    Map<String, Long> differences = new HashMap<>(actual);
    expected.forEach((key, amount) -> differences.merge(key, -amount, Long::sum));
    return differences.entrySet().stream()
        .filter(entry -> entry.getValue() != 0)
        .map(entry -> "%s %s differs by %d".formatted(subject, entry.getKey(), entry.getValue()))
        .toList();
  }
}
