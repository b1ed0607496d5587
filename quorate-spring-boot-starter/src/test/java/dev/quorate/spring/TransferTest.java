package dev.quorate.spring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.spring.BankService.Style;
import dev.quorate.spring.Transactions.IntendedFailure;
import dev.quorate.testdatabases.DatabaseProduct;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.awaitility.Awaitility;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.jdbc.core.JdbcTemplate;

/**
 * Concurrent read-modify-write transfers between two services, with rollbacks, retries and a killed
 * leader. Each style has ten accounts of its own, which alternate between the services.
 */
class TransferTest {
  private static final int ACCOUNT_COUNT = 10;
  private static final int CLIENTS_PER_STYLE = 4;
  private static final int ROLLBACK_PERCENT = 10;

  /** For each style, both before and after the kill. */
  private static final int TRANSFER_COUNT = Integer.getInteger("quorate.test.transfers", 60);

  private volatile boolean isStopped;

  @ParameterizedTest
  @MethodSource(DatabaseServers.PRODUCTS)
  void everyBalanceIsExact(DatabaseProduct product) throws Exception {
    ExecutorService executor = Executors.newCachedThreadPool();
    try (DevelopmentCluster cluster = DevelopmentCluster.startCluster(3);
        ConfigurableApplicationContext first = startBank(cluster, product, "first_bank");
        ConfigurableApplicationContext second = startBank(cluster, product, "second_bank")) {
      List<Ledger> ledgers =
          Stream.of(Style.values())
              .map(style -> new Ledger(style, List.of(first, second)))
              .toList();
      ledgers.forEach(Ledger::insertAccounts);
      List<Future<?>> clients = new ArrayList<>();
      long startNanos = System.nanoTime();
      for (int index = 0; index < ledgers.size() * CLIENTS_PER_STYLE; index++) {
        Ledger ledger = ledgers.get(index / CLIENTS_PER_STYLE);
        Random random = new Random(index);
        clients.add(executor.submit(() -> runClient(ledger, random)));
      }

      try {
        waitForTransfers(ledgers, clients);
        cluster.killLeader("first_bank");
        waitForTransfers(ledgers, clients);
      } finally {
        isStopped = true;
      }
      for (Future<?> client : clients) {
        client.get();
      }

      System.out.printf(
          "%s, %.1f s: %s%n", product, (System.nanoTime() - startNanos) / 1e9, ledgers);
      Applications.waitForPhaseTwo(first.getBean(DataSource.class));
      Applications.waitForPhaseTwo(second.getBean(DataSource.class));
      assertThat(ledgers).allSatisfy(Ledger::assertBalances);
    } finally {
      executor.shutdownNow();
    }
  }

  private void runClient(Ledger ledger, Random random) {
    while (!isStopped) {
      ledger.runTransfer(random);
    }
  }

  /** Also returns if a client has failed. */
  private static void waitForTransfers(List<Ledger> ledgers, List<Future<?>> clients) {
    Map<Ledger, Integer> targetCounts =
        ledgers.stream()
            .collect(
                Collectors.toMap(
                    ledger -> ledger, ledger -> ledger.commitCount.get() + TRANSFER_COUNT));
    Awaitility.await()
        .atMost(Duration.ofMinutes(3))
        .untilAsserted(
            () -> {
              if (clients.stream().noneMatch(Future::isDone)) {
                assertThat(ledgers)
                    .allMatch(ledger -> ledger.commitCount.get() >= targetCounts.get(ledger));
              }
            });
  }

  private static ConfigurableApplicationContext startBank(
      DevelopmentCluster cluster, DatabaseProduct product, String name) throws Exception {
    return Applications.startApplication(
        BankService.class,
        "spring.autoconfigure.exclude=",
        "spring.main.web-application-type=servlet",
        "spring.datasource.url=" + DatabaseServers.createDatabase(product, name),
        "spring.jpa.hibernate.ddl-auto=update",
        "quorate.seeds=" + cluster.seed(),
        "quorate.participant-hosts=127.0.0.1",
        "quorate.resource-name=" + name);
  }

  /** The accounts of one style, and their balances according to the results that clients got. */
  private static final class Ledger {
    final AtomicInteger commitCount = new AtomicInteger();
    private final AtomicInteger rollbackCount = new AtomicInteger();
    private final AtomicInteger attemptCount = new AtomicInteger();
    private final AtomicLongArray expectedBalances = new AtomicLongArray(ACCOUNT_COUNT);
    private final Style style;
    private final List<ConfigurableApplicationContext> banks;

    Ledger(Style style, List<ConfigurableApplicationContext> banks) {
      this.style = style;
      this.banks = banks;
    }

    void insertAccounts() {
      String sql =
          isVersioned()
              ? "INSERT INTO versioned_account (id, balance, version) VALUES (?, 0, 0)"
              : "INSERT INTO account (id, balance) VALUES (?, 0)";
      for (int index = 0; index < ACCOUNT_COUNT; index++) {
        getBank(index).getBean(JdbcTemplate.class).update(sql, getId(index));
      }
    }

    /** It visits the accounts in ascending order, so that application locks cannot deadlock. */
    void runTransfer(Random random) {
      int[] indexes = random.ints(0, ACCOUNT_COUNT).distinct().limit(2).sorted().toArray();
      long amount = random.nextLong(-1_000_000, 1_000_000);
      try {
        getBank(indexes[0])
            .getBean(BankService.class)
            .transferAmount(
                List.of(formatUrl(indexes[0], -amount), formatUrl(indexes[1], amount)),
                random.nextInt(100) < ROLLBACK_PERCENT,
                attemptCount::incrementAndGet);
        expectedBalances.addAndGet(indexes[0], -amount);
        expectedBalances.addAndGet(indexes[1], amount);
        commitCount.incrementAndGet();
      } catch (IntendedFailure expected) {
        rollbackCount.incrementAndGet();
      }
    }

    void assertBalances() {
      String sql =
          "SELECT balance FROM %s WHERE id = ?"
              .formatted(isVersioned() ? "versioned_account" : "account");
      long[] balances =
          IntStream.range(0, ACCOUNT_COUNT)
              .mapToLong(
                  index ->
                      getBank(index)
                          .getBean(JdbcTemplate.class)
                          .queryForObject(sql, Long.class, getId(index)))
              .toArray();
      assertThat(balances)
          .containsExactly(
              IntStream.range(0, ACCOUNT_COUNT).mapToLong(expectedBalances::get).toArray());
      assertThat(rollbackCount).hasPositiveValue();
    }

    @Override
    public String toString() {
      return "%s: %s commits and %s rollbacks in %s attempts"
          .formatted(style, commitCount, rollbackCount, attemptCount);
    }

    private boolean isVersioned() {
      return style == Style.JPA_VERSION || style == Style.JPA_VERSION_OF_DETACHED_ENTITY;
    }

    private ConfigurableApplicationContext getBank(int index) {
      return banks.get(index % banks.size());
    }

    private int getId(int index) {
      return List.of(Style.values()).indexOf(style) * ACCOUNT_COUNT + index;
    }

    private String formatUrl(int index, long amount) {
      return "%s/%s/%d/%d"
          .formatted(Applications.getBaseUrl(getBank(index)), style, getId(index), amount);
    }
  }
}
