import dev.quorate.testdatabases.DatabaseProduct;
import dev.quorate.testdatabases.DatabaseServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The processes of the checkout example with its shipping service, each with a log file. */
final class ShippingDeployment {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final int FIRST_PORT = 21_000;

  final DatabaseServer postgresql = DatabaseServer.start(DatabaseProduct.POSTGRESQL);
  final DatabaseServer mysql = DatabaseServer.start(DatabaseProduct.MYSQL);
  final DatabaseServer shippingServer = DatabaseServer.start(DatabaseProduct.POSTGRESQL);
  final String ordersUrl = postgresql.createDatabase("orders");
  final String walletUrl = postgresql.createDatabase("wallet");
  final String stockUrl = mysql.createDatabase("stock");
  final String shippingUrl = shippingServer.createDatabase("shipping");
  final SilentProxy serviceToDatabase = new SilentProxy(shippingServer.getPort());
  final SilentProxy gatewayToDatabase = new SilentProxy(shippingServer.getPort());
  final SilentProxy serviceToGateway;

  private final Path directory;
  private final Map<String, ProcessBuilder> builders = new HashMap<>();
  private final Map<String, Process> processes = new ConcurrentHashMap<>();
  private final Map<String, Integer> ports = new HashMap<>();
  private int nextPort = FIRST_PORT;

  ShippingDeployment(Path root, Path directory, String mode) throws Exception {
    this.directory = directory;
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> processes.values().forEach(Process::destroyForcibly)));
    String quorate = root.resolve("bin/quorate").toString();
    List<String> nodeNames = List.of("node-1", "node-2", "node-3");
    String seeds = String.join(",", nodeNames.stream().map(this::getAddress).toList());
    runCommand(quorate, "init", "--nodes", seeds);
    for (String name : nodeNames) {
      runCommand(quorate, "init", "cluster/" + name + ".toml");
      addProcess(name, Map.of(), List.of(quorate, "server", "cluster/" + name + ".toml"));
    }
    waitUntilListening();
    Files.writeString(
        directory.resolve("gateway.toml"),
        """
        listen = "%s"
        client_file = "cluster/client.toml"
        database = { jdbc_url = "%s" }
        prepared = { resource_name = "shipping" }
        """
            .formatted(
                getAddress("gateway"),
                shippingUrl.replaceFirst(":\\d+/", ":" + gatewayToDatabase.getPort() + "/")));
    addProcess("gateway", Map.of(), List.of(quorate, "gateway", "--config", "gateway.toml"));
    serviceToGateway = new SilentProxy(getPort("gateway"));
    addProcess(
        "shipping",
        Map.of(
            "PORT", "" + getPort("shipping"),
            "GATEWAY_URL", "http://127.0.0.1:" + serviceToGateway.getPort(),
            "STOCK_URL", getUrl("stock"),
            "PGHOST", "127.0.0.1",
            "PGPORT", "" + serviceToDatabase.getPort(),
            "PGUSER", shippingUrl.replaceFirst(".*user=(\\w+).*", "$1"),
            "PGPASSWORD", shippingUrl.replaceFirst(".*password=(\\w+).*", "$1")),
        List.of("node", root.resolve("examples/checkout/shipping/server.js").toString()));
    for (var service : Map.of("order", ordersUrl, "stock", stockUrl, "wallet", walletUrl).entrySet()) {
      addProcess(
          service.getKey(),
          Map.of(),
          List.of(
              System.getProperty("java.home") + "/bin/java",
              "-Xmx512m",
              "-jar",
              root.resolve("examples/checkout/target/checkout.jar").toString(),
              service.getKey(),
              "--server.port=" + getPort(service.getKey()),
              "--spring.datasource.url=" + service.getValue(),
              "--spring.datasource.hikari.maximum-pool-size=48",
              "--quorate.seeds=",
              "--quorate.client-file=cluster/client.toml",
              "--quorate.data-source.mode=" + mode,
              "--checkout.stock-url=" + getUrl("stock"),
              "--checkout.wallet-url=" + getUrl("wallet"),
              "--checkout.shipping-url=" + getUrl("shipping")));
    }
    waitUntilListening();
  }

  String getUrl(String name) {
    return "http://" + getAddress(name);
  }

  void killProcess(String name) throws InterruptedException {
    processes.get(name).destroyForcibly().waitFor();
  }

  void startProcess(String name) throws IOException {
    processes.put(name, builders.get(name).start());
  }

  void sendSignal(String name, String signal) throws Exception {
    runCommand("sh", "-c", "kill -s " + signal + " " + processes.get(name).pid());
  }

  /** Like a supervisor, it restarts a process that has exited. */
  void waitUntilListening() throws Exception {
    for (String name : builders.keySet()) {
      for (int attemptCount = 0; !isListening(getPort(name)); attemptCount++) {
        if (attemptCount == 1_200) {
          throw new IOException(name + " does not listen; see its log in " + directory);
        } else if (!processes.get(name).isAlive()) {
          startProcess(name);
        }
        Thread.sleep(100);
      }
    }
  }

  private void addProcess(String name, Map<String, String> variables, List<String> command)
      throws IOException {
    ProcessBuilder builder = createBuilder(name, command);
    builder.environment().putAll(variables);
    builders.put(name, builder);
    startProcess(name);
  }

  private void runCommand(String... command) throws Exception {
    if (createBuilder("commands", List.of(command)).start().waitFor() != 0) {
      throw new IOException(List.of(command) + " failed; see commands.log in " + directory);
    }
  }

  private ProcessBuilder createBuilder(String name, List<String> command) {
    return new ProcessBuilder(new ArrayList<>(command))
        .directory(directory.toFile())
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(directory.resolve(name + ".log").toFile()));
  }

  private String getAddress(String name) {
    return "127.0.0.1:" + getPort(name);
  }

  /** The ports are below the ephemeral range, so that no connection takes one during a restart. */
  private synchronized int getPort(String name) {
    while (!ports.containsKey(name)) {
      try (ServerSocket probe = new ServerSocket(nextPort++, 1, LOOPBACK)) {
        ports.put(name, probe.getLocalPort());
      } catch (IOException inUse) {
        // The next one may be free.
      }
    }
    return ports.get(name);
  }

  private static boolean isListening(int port) {
    try (Socket _ = new Socket(LOOPBACK, port)) {
      return true;
    } catch (IOException refused) {
      return false;
    }
  }
}
