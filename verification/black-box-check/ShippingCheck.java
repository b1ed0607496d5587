import dev.quorate.testdatabases.DatabaseServer;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * Sends checkouts and replacements through faults, and compares each response with the four
 * databases. Each request has its own customer and product, which identify its writes.
 */
final class ShippingCheck {
  private static final int KEY_COUNT = 100_000;

  private static final Duration FAULT_DURATION = Duration.ofSeconds(4);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(60);
  private static final int RECOVERY_COMMIT_COUNT = 20;
  private static final List<Long> ABSENT_COUNTS = List.of(0L, 0L, 0L, 0L, 0L);

  /** {@code status} is 0 without a response. {@code visibility} is "" unless it was checked. */
  private record Request(int key, boolean isReplacement, int status, String visibility) {
    boolean isDeclined() {
      return !isReplacement && key % 10 == 1;
    }

    List<Long> getAppliedCounts() {
      return isReplacement ? List.of(1L, 1L, 0L, 0L, 0L) : List.of(1L, 1L, 1L, 1L, 1L);
    }
  }

  private interface Action {
    void runAction() throws Exception;
  }

  private final ShippingDeployment deployment;
  private final HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Collection<Request> history = new ConcurrentLinkedQueue<>();
  private final AtomicInteger checkoutCommitCount = new AtomicInteger();
  private final List<String> violations = new ArrayList<>();
  private volatile boolean isStopped;

  private ShippingCheck(ShippingDeployment deployment) {
    this.deployment = deployment;
  }

  public static void main(String[] arguments) throws Exception {
    int exitCode = 2;
    try {
      Path directory = Path.of(arguments[1]).toAbsolutePath();
      ShippingCheck check =
          new ShippingCheck(new ShippingDeployment(Path.of(arguments[0]), directory, arguments[2]));
      check.insertRows();
      Thread load = Thread.startVirtualThread(() -> check.runLoad(Integer.parseInt(arguments[3])));
      if (Boolean.parseBoolean(arguments[4])) {
        check.injectShippingCrashes();
      } else {
        check.injectFaults();
      }
      check.isStopped = true;
      load.join();
      Files.write(directory.resolve("history.txt"), check.history.stream().map(String::valueOf).toList());
      check.waitUntilSettled(arguments[2].equals("undo"));
      check.checkHistory();
      check.violations.stream().limit(20).forEach(System.out::println);
      System.out.println(check.violations.size() + " violations");
      exitCode = check.violations.isEmpty() ? 0 : 1;
    } catch (Exception failure) {
      failure.printStackTrace();
    }
    System.exit(exitCode);
  }

  /** Every tenth customer cannot pay, which rolls back a prepared shipment. */
  private void insertRows() throws SQLException {
    queryCounts(
        deployment.walletUrl,
        "TRUNCATE wallet; INSERT INTO wallet SELECT n, 10 * (n % 10 <> 1)::int FROM generate_series(0, "
            + KEY_COUNT
            + ") n");
    queryCounts(
        deployment.stockUrl,
        """
        INSERT /*+ SET_VAR(cte_max_recursion_depth = %d) */ INTO stock (sku, quantity)
        WITH RECURSIVE product (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM product WHERE n < %1$d - 1)
        SELECT n, 10 FROM product
        """
            .formatted(KEY_COUNT));
  }

  private void runLoad(int ratePerS) {
    long startNanos = System.nanoTime();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 0; !isStopped && index < KEY_COUNT; index++) {
        LockSupport.parkNanos(startNanos + index * 1_000_000_000L / ratePerS - System.nanoTime());
        int key = index;
        executor.execute(() -> history.add(sendRequest(key, key % 5 == 0)));
      }
    }
  }

  private Request sendRequest(int key, boolean isReplacement) {
    String url =
        isReplacement
            ? deployment.getUrl("shipping") + "/replacements"
            : deployment.getUrl("order") + "/orders";
    String body =
        isReplacement
            ? "{\"customerId\": %d, \"sku\": \"%1$d\"}"
            : "{\"customerId\": %d, \"items\": [{\"sku\": \"%1$d\", \"quantity\": 1}]}";
    int status;
    try {
      status =
          http.send(
                  HttpRequest.newBuilder(URI.create(url))
                      .timeout(Duration.ofSeconds(60))
                      .header("Content-Type", "application/json")
                      .POST(HttpRequest.BodyPublishers.ofString(body.formatted(key)))
                      .build(),
                  HttpResponse.BodyHandlers.discarding())
              .statusCode();
    } catch (IOException | InterruptedException failure) {
      status = 0;
    }
    checkoutCommitCount.addAndGet(status == 200 && !isReplacement ? 1 : 0);
    return new Request(key, isReplacement, status, status == 200 ? readVisibility(key) : "");
  }

  private String readVisibility(int key) {
    try {
      String sql = "SELECT customer_id, 1 FROM shipment WHERE customer_id = " + key;
      return queryCounts(deployment.shippingUrl, sql).isEmpty() ? "invisible" : "visible";
    } catch (SQLException unavailable) {
      return "";
    }
  }

  /** The faults of {@code --quick}. */
  private void injectShippingCrashes() throws Exception {
    waitForCommits("the start");
    for (String name : List.of("shipping", "gateway")) {
      injectFault("killing " + name, () -> deployment.killProcess(name), () -> deployment.startProcess(name));
    }
    injectFault("killing shipping's database", deployment.shippingServer::kill, deployment.shippingServer::restart);
  }

  private void injectFaults() throws Exception {
    waitForCommits("the start");
    for (String name : List.of("shipping", "gateway", "node-1", "stock", "order")) {
      injectFault("killing " + name, () -> deployment.killProcess(name), () -> deployment.startProcess(name));
      injectPause(name);
    }
    injectPause("node-2", "node-3");
    for (var server :
        Map.of(
                "shipping's database", deployment.shippingServer,
                "PostgreSQL", deployment.postgresql,
                "MySQL", deployment.mysql)
            .entrySet()) {
      DatabaseServer target = server.getValue();
      injectFault("killing " + server.getKey(), target::kill, target::restart);
      injectFault("pausing " + server.getKey(), () -> target.sendSignal("STOP"), () -> target.sendSignal("CONT"));
    }
    for (var link :
        Map.of(
                "shipping from its database", deployment.serviceToDatabase,
                "shipping from its gateway", deployment.serviceToGateway,
                "the gateway from its database", deployment.gatewayToDatabase)
            .entrySet()) {
      SilentProxy proxy = link.getValue();
      injectFault("cutting off " + link.getKey(), () -> proxy.setSilent(true), () -> proxy.setSilent(false));
    }
  }

  private void injectPause(String... names) throws Exception {
    injectFault("pausing " + List.of(names), () -> sendSignal(names, "STOP"), () -> sendSignal(names, "CONT"));
  }

  private void sendSignal(String[] names, String signal) throws Exception {
    for (String name : names) {
      deployment.sendSignal(name, signal);
    }
  }

  private void injectFault(String description, Action start, Action end) throws Exception {
    start.runAction();
    Thread.sleep(FAULT_DURATION);
    end.runAction();
    deployment.waitUntilListening();
    waitForCommits(description);
  }

  private void waitForCommits(String description) throws InterruptedException {
    long startNanos = System.nanoTime();
    int targetCount = checkoutCommitCount.get() + RECOVERY_COMMIT_COUNT;
    while (checkoutCommitCount.get() < targetCount) {
      if (System.nanoTime() - startNanos > RECOVERY_TIMEOUT.toNanos()) {
        violations.add("Checkouts have not resumed after " + description);
        return;
      }
      Thread.sleep(50);
    }
    System.out.printf(
        "%d commits within %.1f s after %s%n",
        RECOVERY_COMMIT_COUNT, (System.nanoTime() - startNanos) / 1e9, description);
  }

  private void waitUntilSettled(boolean hasUndoRecords) throws Exception {
    long startNanos = System.nanoTime();
    while (hasUnsettledBranch(hasUndoRecords)) {
      if (System.nanoTime() - startNanos > RECOVERY_TIMEOUT.toNanos()) {
        violations.add("A prepared transaction or an undo record remains");
        return;
      }
      Thread.sleep(200);
    }
  }

  private boolean hasUnsettledBranch(boolean hasUndoRecords) throws SQLException {
    String preparedSql = "SELECT 1, 1 FROM pg_prepared_xacts";
    int count =
        queryCounts(deployment.shippingUrl, preparedSql).size()
            + queryCounts(deployment.ordersUrl, preparedSql).size()
            + queryCounts(deployment.stockUrl, "XA RECOVER").size();
    for (String url : List.of(deployment.ordersUrl, deployment.stockUrl, deployment.walletUrl)) {
      count +=
          hasUndoRecords
              ? queryCounts(url, "SELECT 1, 1 FROM quorate_undo WHERE length(payload) > 0").size()
              : 0;
    }
    return count > 0;
  }

  private void checkHistory() throws SQLException {
    List<Map<Long, Long>> writeCounts =
        List.of(
            queryCounts(deployment.shippingUrl, "SELECT customer_id, count(*) FROM shipment GROUP BY 1"),
            queryCounts(deployment.stockUrl, "SELECT sku, 10 - quantity FROM stock WHERE quantity <> 10"),
            queryCounts(deployment.ordersUrl, "SELECT customer_id, count(*) FROM purchase_order GROUP BY 1"),
            queryCounts(deployment.walletUrl, "SELECT customer_id, count(*) FROM ledger GROUP BY 1"),
            queryCounts(
                deployment.walletUrl,
                "SELECT customer_id, 1 - balance / 10 FROM wallet WHERE customer_id % 10 <> 1"));
    Map<String, Integer> caseCounts = new TreeMap<>();
    int corruptionCount = 0;
    for (Request request : history) {
      List<Long> counts =
          writeCounts.stream().map(each -> each.getOrDefault((long) request.key(), 0L)).toList();
      if (isViolation(request, counts)) {
        violations.add(request + " has the shipments, debits, orders, ledger rows and charges " + counts);
      } else {
        corruptionCount += checkCorruptions(request, counts);
      }
      caseCounts.merge(
          "%s with status %d, %s %s"
              .formatted(
                  request.isReplacement() ? "replacements" : "checkouts",
                  request.status(),
                  counts.equals(request.getAppliedCounts()) ? "applied" : "absent",
                  request.visibility())
              .strip(),
          1,
          Integer::sum);
    }
    caseCounts.forEach((name, count) -> System.out.printf("%6d %s%n", count, name));
    System.out.println(corruptionCount + " corruptions of the history were checked");
  }

  private static boolean isViolation(Request request, List<Long> counts) {
    boolean isApplied = counts.equals(request.getAppliedCounts()) && !request.isDeclined();
    boolean isAbsent = counts.equals(ABSENT_COUNTS);
    return switch (request.status()) {
      case 200 -> !isApplied || request.visibility().equals("invisible");
      case 409, 503 -> !isAbsent;
      default -> !isApplied && !isAbsent;
    };
  }

  /** Changes a valid record in each way that must be a violation, and returns the number of ways. */
  private int checkCorruptions(Request request, List<Long> counts) {
    List<Map.Entry<Request, List<Long>>> corruptions = new ArrayList<>();
    for (int index = 0; index < counts.size(); index++) {
      for (long difference : new long[] {-1, 1}) {
        List<Long> changedCounts = new ArrayList<>(counts);
        changedCounts.set(index, counts.get(index) + difference);
        corruptions.add(Map.entry(request, changedCounts));
      }
    }
    int oppositeStatus = counts.equals(ABSENT_COUNTS) ? 200 : 409;
    corruptions.add(Map.entry(new Request(request.key(), request.isReplacement(), oppositeStatus, ""), counts));
    corruptions.add(Map.entry(new Request(request.key(), request.isReplacement(), 200, "invisible"), counts));
    corruptions.stream()
        .filter(each -> !isViolation(each.getKey(), each.getValue()))
        .forEach(each -> violations.add("The check accepts the corruption " + each));
    return corruptions.size();
  }

  /** Returns the second column by the first, or nothing for a statement without rows. */
  private static Map<Long, Long> queryCounts(String url, String sql) throws SQLException {
    Map<Long, Long> counts = new HashMap<>();
    try (Connection connection = DriverManager.getConnection(url);
        Statement statement = connection.createStatement()) {
      if (statement.execute(sql)) {
        for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
          counts.put(rows.getLong(1), rows.getLong(2));
        }
      }
    }
    return counts;
  }
}
