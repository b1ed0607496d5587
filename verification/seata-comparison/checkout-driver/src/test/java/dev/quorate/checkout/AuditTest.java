package dev.quorate.checkout;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.testkit.cluster.Workspace;
import java.util.Set;
import org.junit.jupiter.api.Test;

class AuditTest {
  @Test
  void reportsEachMissingStepOfACheckout() throws Exception {
    try (Workspace workspace = Workspace.open(null)) {
      Databases databases = Databases.start(workspace);
      databases.createTables(Mode.NONE);
      Set<String> confirmedIds = Set.of("1");
      assertThat(Audit.findViolations(databases, confirmedIds, 0))
          .containsExactly("confirmed order 1 is missing");

      databases
          .orders()
          .executeStatements(
              "INSERT INTO purchase_order VALUES (1, 7, 20, 'CREATED', 0)",
              "INSERT INTO order_line VALUES (1, 1, 'sku-3', 2)");
      assertThat(Audit.findViolations(databases, confirmedIds, 0))
          .containsExactly(
              "order 1 is not marked paid",
              "ledger sum of order 1 differs by -20",
              "debit of customer 7 differs by -20",
              "sold of sku-3 differs by -2",
              "1000000000 - quantity of sku-3 differs by -2");

      databases
          .stock()
          .executeStatements(
              "UPDATE stock SET quantity = quantity - 2, sold = 2 WHERE sku = 'sku-3'");
      databases
          .wallet()
          .executeStatements(
              "UPDATE wallet SET balance = balance - 20 WHERE customer_id = 7",
              "INSERT INTO ledger VALUES (1, 7, 1, 20)");
      databases.orders().executeStatements("UPDATE purchase_order SET status = 'PAID'");
      assertThat(Audit.findViolations(databases, confirmedIds, 0)).isEmpty();
      assertThat(Audit.findViolations(databases, Set.of(), 1)).isEmpty();
      assertThat(Audit.findViolations(databases, Set.of(), 0))
          .containsExactly("order 1 was not confirmed");
    }
  }
}
