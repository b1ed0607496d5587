import dev.quorate.server.EmbeddedCluster;
import dev.quorate.testdatabases.DatabaseProduct;
import dev.quorate.testdatabases.DatabaseServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Upgrades a cluster and the checkout example under load, by docs/operations/upgrades.md. */
final class UpgradeCheck {
  private static final double MIN_COMMIT_SHARE = 0.999;
  private static final long MAX_OUTAGE_MS = 2_000;
  private static final int NODE_COUNT = 3;
  private static final int INSTANCE_COUNT = 2;
  private static final long INITIAL_AMOUNT = 1_000_000;
  private static final String WARM_UP = "warm-up";

  private record Instance(Processes.Child child, String url) {}

  private record Service(String name, String jdbcUrl, Balancer balancer, List<Instance> instances) {
    void routeRequests() throws InterruptedException {
      balancer.setInstances(instances.stream().map(Instance::url).toList());
    }
  }

  private final Path previousCheckout;
  private final Path currentCheckout;
  private final double ratePerS;
  private final Processes processes;
  private final Map<Integer, Processes.Child> nodes = new LinkedHashMap<>();
  private final Map<String, Service> services = new LinkedHashMap<>();
  private String seeds;

  private UpgradeCheck(String[] arguments) throws Exception {
    previousCheckout = Path.of(arguments[0]).toAbsolutePath();
    currentCheckout = Path.of(arguments[1]).toAbsolutePath();
    processes = new Processes(Files.createDirectory(Path.of(arguments[2]).toAbsolutePath()));
    ratePerS = Double.parseDouble(arguments[3]);
  }

  public static void main(String[] arguments) {
    int exitCode = 1;
    try (DatabaseServer postgresql = DatabaseServer.start(DatabaseProduct.POSTGRESQL);
        DatabaseServer mariadb = DatabaseServer.start(DatabaseProduct.MARIADB)) {
      UpgradeCheck check = new UpgradeCheck(arguments);
      check.addService("order", postgresql.createDatabase("orders"));
      check.addService("stock", mariadb.createDatabase("stock"));
      check.addService("wallet", postgresql.createDatabase("wallet"));
      check.startPreviousRelease();
      List<CheckoutLoad.Result> results = check.upgradeUnderLoad();
      boolean isAvailable = reportAvailability(results);
      exitCode = check.checkDatabases(results) && isAvailable ? 0 : 1;
    } catch (Exception e) {
      e.printStackTrace();
    }
    System.exit(exitCode);
  }

  private void addService(String name, String jdbcUrl) throws Exception {
    services.put(name, new Service(name, jdbcUrl, new Balancer(), new ArrayList<>()));
  }

  private void startPreviousRelease() throws Exception {
    seeds =
        EmbeddedCluster.findFreeAddresses(NODE_COUNT).stream()
            .map(Object::toString)
            .collect(Collectors.joining(","));
    processes.runQuorate(previousCheckout, "init", "--nodes", seeds);
    for (int nodeId = 1; nodeId <= NODE_COUNT; nodeId++) {
      processes.runQuorate(previousCheckout, "init", getNodeFile(nodeId));
      nodes.put(nodeId, processes.startQuorate(previousCheckout, "server", getNodeFile(nodeId)));
    }
    waitUntilHealthy();
    for (int index = 0; index < INSTANCE_COUNT; index++) {
      Map<Service, Processes.Child> children = new LinkedHashMap<>();
      for (Service service : List.copyOf(services.values())) {
        children.put(service, startInstance(service, previousCheckout));
      }
      for (var entry : children.entrySet()) {
        entry.getKey().instances().add(waitForInstance(entry.getValue()));
        entry.getKey().routeRequests();
      }
    }
    executeSql("stock", "INSERT INTO stock (sku, quantity) SELECT CONCAT('product-', seq), %d FROM seq_0_to_%d"
        .formatted(INITIAL_AMOUNT, CheckoutLoad.PRODUCT_COUNT - 1));
    executeSql("wallet", "INSERT INTO wallet SELECT generate_series(2, %d), %d"
        .formatted(CheckoutLoad.CUSTOMER_COUNT + 1, INITIAL_AMOUNT));
  }

  private List<CheckoutLoad.Result> upgradeUnderLoad() throws Exception {
    CheckoutLoad load = new CheckoutLoad(services.get("order").balancer().getUrl(), WARM_UP, ratePerS / 5);
    Thread.sleep(4_000);
    load.setStep(WARM_UP, ratePerS);
    Thread.sleep(6_000);
    load.setStep("previous release", ratePerS);
    Thread.sleep(3_000);

    load.setStep("node 1 and back", ratePerS);
    restartNode(1, currentCheckout);
    restartNode(1, previousCheckout);
    load.setStep("nodes", ratePerS);
    for (int nodeId = 1; nodeId <= NODE_COUNT; nodeId++) {
      restartNode(nodeId, currentCheckout);
    }

    load.setStep("instances", ratePerS);
    for (Service service : services.values()) {
      // It also lists the functions that the first upgraded instance creates, and then exits with 1.
      processes.startQuorate(currentCheckout, "check", service.jdbcUrl()).process().waitFor();
    }
    for (int index = 0; index < INSTANCE_COUNT; index++) {
      requireOutdatedClients();
      Map<Service, Processes.Child> children = new LinkedHashMap<>();
      for (Service service : services.values()) {
        children.put(service, startInstance(service, currentCheckout));
      }
      for (var entry : children.entrySet()) {
        Service service = entry.getKey();
        Instance previous = service.instances().set(index, waitForInstance(entry.getValue()));
        service.routeRequests();
        previous.child().stopProcess();
        Thread.sleep(2_000);
      }
    }

    load.setStep("switch", ratePerS);
    Processes.waitUntil("no process of the previous release", () -> !readStatus().contains("  Client "));
    processes.runQuorate(currentCheckout, "format-version", "enable", "5");
    Thread.sleep(5_000);
    load.setStep("current release", ratePerS);
    Thread.sleep(5_000);
    return load.stopLoad();
  }

  private void requireOutdatedClients() throws Exception {
    String status = readStatus();
    if (!status.contains("Client ")
        || processes.startQuorate(currentCheckout, "format-version", "enable", "5").process().waitFor() == 0) {
      throw new IllegalStateException("Clients of the previous release are not recognized: " + status);
    }
  }

  private void restartNode(int nodeId, Path checkout) throws Exception {
    nodes.get(nodeId).stopProcess();
    nodes.put(nodeId, processes.startQuorate(checkout, "server", getNodeFile(nodeId)));
    nodes.get(nodeId).waitForLog("(listens)");
    waitUntilHealthy();
  }

  private void waitUntilHealthy() throws Exception {
    Processes.waitUntil("a healthy cluster", () -> readStatus().contains(" is healthy."));
  }

  private String readStatus() throws Exception {
    Processes.Child status = processes.startQuorate(currentCheckout, "status");
    status.process().waitFor();
    return status.readLog();
  }

  private Processes.Child startInstance(Service service, Path checkout) throws Exception {
    return processes.startProcess(
        service.name(),
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:TieredStopAtLevel=1",
            "-XX:+UseSerialGC",
            "-Xmx512m",
            "-jar",
            checkout.resolve("examples/checkout/target/checkout.jar").toString(),
            service.name(),
            "--server.port=0",
            "--spring.datasource.url=" + service.jdbcUrl(),
            "--checkout.stock-url=" + services.get("stock").balancer().getUrl(),
            "--checkout.wallet-url=" + services.get("wallet").balancer().getUrl(),
            "--quorate.seeds=" + seeds,
            "--quorate.tls.ca-certificate-file=cluster/certificates/ca.pem",
            "--quorate.tls.certificate-file=cluster/certificates/client.pem",
            "--quorate.tls.private-key-file=cluster/certificates/client.key"));
  }

  private static Instance waitForInstance(Processes.Child child) throws Exception {
    String port = child.waitForLog("Tomcat started on port (\\d+) ");
    child.waitForLog("(Started \\w+ in )");
    return new Instance(child, "http://127.0.0.1:" + port);
  }

  private static boolean reportAvailability(List<CheckoutLoad.Result> allResults) {
    List<CheckoutLoad.Result> results =
        allResults.stream()
            .filter(result -> !result.step().equals(WARM_UP))
            .sorted((first, second) -> Long.compare(first.arrivalNanos(), second.arrivalNanos()))
            .toList();
    results.stream()
        .collect(Collectors.groupingBy(CheckoutLoad.Result::step, LinkedHashMap::new, Collectors.toList()))
        .forEach(UpgradeCheck::printFigures);
    results.stream()
        .filter(result -> !result.isCommitted())
        .limit(10)
        .forEach(result -> System.out.println("FAILED " + result));
    printFigures("all", results);
    return countCommits(results) >= MIN_COMMIT_SHARE * results.size()
        && computeOutageMs(results) <= MAX_OUTAGE_MS;
  }

  private static void printFigures(String step, List<CheckoutLoad.Result> results) {
    long[] latenciesMs =
        results.stream()
            .mapToLong(result -> (result.endNanos() - result.arrivalNanos()) / 1_000_000)
            .sorted()
            .toArray();
    System.out.printf(
        "%-18s committed=%d/%d p50_ms=%d p99_ms=%d max_ms=%d outage_ms=%d%n",
        step, countCommits(results), results.size(), latenciesMs[latenciesMs.length / 2],
        latenciesMs[latenciesMs.length * 99 / 100], latenciesMs[latenciesMs.length - 1],
        computeOutageMs(results));
  }

  private static long countCommits(List<CheckoutLoad.Result> results) {
    return results.stream().filter(CheckoutLoad.Result::isCommitted).count();
  }

  /** Returns the longest time without a commit, from the first arrival to the last. */
  private static long computeOutageMs(List<CheckoutLoad.Result> results) {
    long previousNanos = results.getFirst().arrivalNanos();
    long outageNanos = 0;
    for (long endNanos :
        results.stream().filter(CheckoutLoad.Result::isCommitted).mapToLong(CheckoutLoad.Result::endNanos).sorted().toArray()) {
      outageNanos = Math.max(outageNanos, endNanos - previousNanos);
      previousNanos = endNanos;
    }
    return Math.max(outageNanos, results.getLast().arrivalNanos() - previousNanos) / 1_000_000;
  }

  /** Compares the responses with the three databases. An unknown outcome counts as a difference. */
  private boolean checkDatabases(List<CheckoutLoad.Result> results) throws Exception {
    for (String name : services.keySet()) {
      Processes.waitUntil(
          "no undo record in " + name,
          () -> querySet(name, "SELECT 1 FROM quorate_undo WHERE payload IS NOT NULL").isEmpty());
    }
    Set<Long> committedIds =
        results.stream()
            .filter(CheckoutLoad.Result::isCommitted)
            .map(result -> Long.parseLong(result.body()))
            .collect(Collectors.toSet());
    Set<Long> commitCount = Set.of(countCommits(results));
    Map<String, Boolean> checks = new LinkedHashMap<>();
    checks.put("orders", querySet("order", "SELECT id FROM purchase_order").equals(committedIds));
    checks.put("paid", querySet("order", "SELECT id FROM purchase_order WHERE status <> 'PAID'").isEmpty());
    checks.put("lines", querySet("order", "SELECT count(*) FROM order_line").equals(commitCount));
    checks.put("ledger", querySet("wallet", "SELECT order_id FROM ledger").equals(committedIds));
    checks.put("balances",
        querySet("wallet", "SELECT sum(%d - balance) FROM wallet WHERE customer_id > 1".formatted(INITIAL_AMOUNT))
            .equals(querySet("order", "SELECT sum(total) FROM purchase_order")));
    checks.put("stock",
        querySet("stock", "SELECT sum(%d - quantity) FROM stock WHERE sku LIKE 'product-%%'".formatted(INITIAL_AMOUNT))
            .equals(commitCount));
    System.out.println("The databases agree with the responses: " + checks);
    return !checks.containsValue(false);
  }

  private void executeSql(String serviceName, String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection(services.get(serviceName).jdbcUrl());
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private Set<Long> querySet(String serviceName, String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection(services.get(serviceName).jdbcUrl());
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      Set<Long> values = new TreeSet<>();
      while (rows.next()) {
        values.add(rows.getLong(1));
      }
      return values;
    }
  }

  private static String getNodeFile(int nodeId) {
    return "cluster/node-" + nodeId + ".toml";
  }
}
