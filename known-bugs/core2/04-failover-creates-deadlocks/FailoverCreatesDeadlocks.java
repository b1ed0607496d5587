import dev.quorate.client.*;
import dev.quorate.protocol.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import dev.quorate.jdbc.QuorateDataSource;
import java.sql.*;

/** Two transactions insert a row, read a range and insert another row, behind one undecided writer. The control stops no node. */
public class FailoverCreatesDeadlocks {
  public static void main(String[] arguments) {
    Harness.runMain(arguments, (harness, isControl) -> {
      harness.startCluster(3, 1, Harness.STABLE_LEADERS);
      harness.startPostgresql();
      harness.createDatabase("orders", "CREATE TABLE orders (id int PRIMARY KEY, amount int)");
      QuorateClient client = harness.connectClient("orders");
      var source = QuorateDataSource.wrap(client, "orders", harness.createPool("orders", 20));
      int leaderId = harness.findLeaderNodeId(0);
      GlobalTransaction writer = Fixtures.beginTransaction(client, 60);
      try (var scope = writer.getContext().bind()) {
        Harness.executeSql(source, "INSERT INTO orders VALUES (0, 1)");
      }
      List<Future<String>> results = new ArrayList<>();
      ExecutorService executor = Executors.newCachedThreadPool();
      for (int index = 1; index <= 2; index++) {
        int rowId = index;
        results.add(executor.submit(() -> {
          try (GlobalTransaction transaction = client.begin(Duration.ofSeconds(60))) {
            Harness.executeSql(source, "INSERT INTO orders VALUES (" + -rowId + ", 1)");
            try (Connection connection = source.getConnection()) {
              connection.setAutoCommit(false);
              Harness.queryLong(connection, "SELECT count(*) FROM orders WHERE amount > 100");
              Harness.executeSql(connection, "INSERT INTO orders VALUES (" + rowId + ", 1)");
              connection.commit();
            }
            transaction.commit();
            return "COMMITTED";
          } catch (SQLException failure) {
            return failure.getMessage().contains("DEADLOCK_VICTIM") ? "DEADLOCK_VICTIM" : failure.toString();
          }
        }));
        Thread.sleep(1000);
      }
      if (!isControl) harness.signalNode(leaderId, "TERM");
      Thread.sleep(2500);
      writer.commit();
      Map<String, Integer> counts = new TreeMap<>();
      for (Future<String> result : results) counts.merge(result.get(), 1, Integer::sum);
      System.out.println(counts);
      if (!counts.containsKey("DEADLOCK_VICTIM") && !counts.equals(Map.of("COMMITTED", 2))) throw new IllegalStateException("unexpected results " + counts);
      return !counts.containsKey("DEADLOCK_VICTIM");
    });
  }
}
