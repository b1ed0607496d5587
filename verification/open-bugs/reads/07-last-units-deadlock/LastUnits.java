import dev.quorate.jdbc.*;
import java.util.*;
import java.util.concurrent.*;

/** Twelve buyers compete for three units, and every third one commits. The control omits the addition to sold. */
public class LastUnits {
  public static void main(String[] arguments) {
    Harness.runScenario(arguments, LastUnits::checkProduct);
  }

  private static void checkProduct(String product) throws Exception {
    try (Database database = Database.createDatabase(product,
        "CREATE TABLE stock (id int PRIMARY KEY, quantity int NOT NULL, sold int NOT NULL)", "INSERT INTO stock VALUES (1, 0, 0)")) {
      QuorateDataSource source = database.wrapPool(DataSourceOptions.builder().addReservableColumn("stock", "quantity", 0));
      List<Session> buyers = new ArrayList<>();
      for (int index = 0; index < 12; index++) buyers.add(database.openSession(source));
      for (String guard : List.of("quantity >= 1", "0 < quantity")) {
        String debit = "UPDATE stock SET quantity = quantity - 1" + (Harness.isControl ? "" : ", sold = sold + 1") + " WHERE id = 1 AND " + guard;
        Map<String, Integer> outcomeCounts = new TreeMap<>();
        for (int round = 0; round < 4; round++) {
          Harness.requireValue(buyers.get(0).runSteps("UPDATE stock SET quantity = 3 WHERE id = 1"), 1);
          List<Future<String>> results = new ArrayList<>();
          for (int index = 0; index < 12; index++) results.add(buyers.get(index).startSteps(".global-begin", debit, index % 3 == 0 ? ".global-commit" : ".global-rollback"));
          for (int index = 0; index < 12; index++) {
            String result = results.get(index).get();
            outcomeCounts.merge(!result.contains("error") ? result : buyers.get(index).lastErrorMessage.contains("DEADLOCK") ? "deadlock" : result, 1, Integer::sum);
            buyers.get(index).runSteps(".global-rollback");
          }
          Harness.requireValue(database.waitForPhaseTwo(), true);
        }
        Harness.checkCondition(product + ": " + debit, !outcomeCounts.containsKey("deadlock"), "no deadlock", outcomeCounts);
      }
    }
  }
}
