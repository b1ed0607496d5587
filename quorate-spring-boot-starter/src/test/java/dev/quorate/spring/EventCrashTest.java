package dev.quorate.spring;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.quorate.client.ClientConfig;
import dev.quorate.client.Outcome;
import dev.quorate.client.QuorateClient;
import dev.quorate.spring.OrderEventService.Mode;
import dev.quorate.testdatabases.DatabaseProduct;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DriverManagerDataSource;

/** Stored events survive SIGKILL of their services and of the coordinator's leader. */
class EventCrashTest {
  private static final long RANDOM_SEED = 30;

  private final List<Process> processes = new ArrayList<>();
  private String resourceName;
  private String url;
  private JdbcTemplate jdbc;

  @AfterEach
  void killProcesses() {
    processes.forEach(EventCrashTest::killProcess);
  }

  @Test
  void anotherProcessRepeatsTheListenerOfAKilledOne() throws Exception {
    createDatabase("killed_listener");
    Process first = startService(DevelopmentCluster.SEED, Mode.BLOCKED_LISTENER);
    waitUntil(() -> countRows("delivery") == 1);

    killProcess(first);
    deliverRemainingEvents(DevelopmentCluster.SEED);

    assertThat(jdbc.queryForList("SELECT branch_index FROM delivery ORDER BY id", Integer.class))
        .containsExactly(0, 0, 1);
    assertThat(jdbc.queryForList("SELECT DISTINCT event_id FROM delivery")).hasSize(2);
  }

  @Test
  void loadWithKilledServicesAndLeaderDeliversExactlyTheCommittedEvents() throws Exception {
    createDatabase("event_load");
    Random random = new Random(RANDOM_SEED);
    try (DevelopmentCluster cluster = DevelopmentCluster.startCluster(3)) {
      for (int index = 0; index < 3; index++) {
        startService(cluster.seed(), Mode.LOAD);
      }
      for (int index = 0; index < 3; index++) {
        waitForPurchases(150 + random.nextInt(100));
        if (index == 1) {
          cluster.killLeader(resourceName);
          waitForPurchases(150 + random.nextInt(100));
        }
        assertThat(processes.get(index).isAlive()).isTrue();
        killProcess(processes.get(index));
      }
      // The last service can be killed at a moment without a stored event, which tests no relay.
      for (int count = 0; count < 3 && countRows("quorate_outbox") == 0; count++) {
        Process service = startService(cluster.seed(), Mode.LOAD);
        waitForPurchases(50);
        killProcess(service);
      }
      assertThat(countRows("quorate_outbox")).isPositive();

      deliverRemainingEvents(cluster.seed());

      verifyDeliveries(cluster);
    }
  }

  private void verifyDeliveries(DevelopmentCluster cluster) {
    Map<Outcome, List<Long>> idsByOutcome;
    ClientConfig config =
        ClientConfig.builder().setSeeds(List.of(cluster.seed().split(",", -1))).build();
    try (QuorateClient client = QuorateClient.connect(config)) {
      List<Long> attemptIds = listTransactionIds("attempt");
      // An initiator that was killed before its branch leaves no row that the relay waits for, and
      // its transaction stays undecided until its timeout.
      attemptIds.forEach(id -> waitUntilDecided(client, id));
      idsByOutcome = attemptIds.stream().collect(groupingBy(client::queryOutcome));
    }
    assertThat(idsByOutcome.keySet()).containsOnly(Outcome.COMMITTED, Outcome.ROLLED_BACK);
    List<Long> committedIds = idsByOutcome.get(Outcome.COMMITTED);
    assertThat(listTransactionIds("purchase")).isEqualTo(committedIds);
    assertThat(listTransactionIds("publication")).as("the polling relay").isEqualTo(committedIds);
    assertThat(listTransactionIds("delivery WHERE branch_index = 0")).isEqualTo(committedIds);
    assertThat(listTransactionIds("delivery WHERE branch_index = 1")).isEqualTo(committedIds);
    assertThat(
            listTransactionIds(
                """
                delivery GROUP BY transaction_id HAVING count(DISTINCT event_id) <> 2
                  OR min(id) FILTER (WHERE branch_index = 0) > min(id) FILTER (WHERE branch_index = 1)
                """))
        .as("transactions with unstable event ids or reordered events")
        .isEmpty();
  }

  private void createDatabase(String name) throws Exception {
    resourceName = name;
    url = DatabaseServers.createDatabase(DatabaseProduct.POSTGRESQL, name);
    jdbc = new JdbcTemplate(new DriverManagerDataSource(url));
    jdbc.execute(
        """
        CREATE TABLE attempt (transaction_id bigint PRIMARY KEY);
        CREATE TABLE purchase (transaction_id bigint PRIMARY KEY);
        CREATE TABLE message (id bigint PRIMARY KEY);
        CREATE TABLE publication (transaction_id bigint);
        CREATE TABLE delivery (id serial PRIMARY KEY, transaction_id bigint, branch_index int, event_id uuid)
        """);
  }

  private Process startService(String seeds, Mode mode) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                OrderEventService.class.getName(),
                mode.name(),
                Long.toString(RANDOM_SEED + processes.size())));
    Applications.createProperties(listProperties(seeds, mode))
        .forEach((name, value) -> command.add("--" + name + "=" + value));
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(
                Path.of("target", resourceName + "-" + processes.size() + ".log").toFile())
            .start();
    processes.add(process);
    return process;
  }

  /** This instance is not killed, so it runs in the JVM of the test. */
  private void deliverRemainingEvents(String seeds) {
    try (var service =
        Applications.startApplication(OrderEventService.class, listProperties(seeds, Mode.RELAY))) {
      waitUntil(
          () -> {
            service.getBean(OrderEventService.class).pollMessages();
            return countRows("quorate_outbox") + countRows("message") == 0;
          });
    }
  }

  private String[] listProperties(String seeds, Mode mode) {
    return new String[] {
      "quorate.seeds=" + seeds,
      "quorate.resource-name=" + resourceName,
      // The transactions of a killed initiator end at their timeout.
      "quorate.timeout=" + (mode == Mode.LOAD ? "5s" : "60s"),
      "quorate.data-source.excluded-tables=attempt,delivery",
      "spring.datasource.url=" + url,
      "logging.level.root=warn"
    };
  }

  private void waitForPurchases(int purchaseCount) {
    int expectedCount = countRows("purchase") + purchaseCount;
    waitUntil(() -> countRows("purchase") >= expectedCount);
  }

  private List<Long> listTransactionIds(String source) {
    return jdbc.queryForList(
        "SELECT DISTINCT transaction_id FROM " + source + " ORDER BY 1", Long.class);
  }

  private int countRows(String table) {
    return jdbc.queryForObject("SELECT count(*) FROM " + table, Integer.class);
  }

  private static void waitUntilDecided(QuorateClient client, long transactionId) {
    if (client.queryOutcome(transactionId) == Outcome.UNDECIDED) {
      waitUntil(() -> client.queryOutcome(transactionId) != Outcome.UNDECIDED);
    }
  }

  private static void waitUntil(Callable<Boolean> condition) {
    await().atMost(Duration.ofMinutes(2)).until(condition);
  }

  private static void killProcess(Process process) {
    process.destroyForcibly().onExit().join();
  }
}
