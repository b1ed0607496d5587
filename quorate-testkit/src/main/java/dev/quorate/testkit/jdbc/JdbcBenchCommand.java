package dev.quorate.testkit.jdbc;

import static java.util.Objects.requireNonNull;

import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.client.ClientConfig;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.QuorateDataSource;
import dev.quorate.server.EmbeddedCluster;
import dev.quorate.testdatabases.DatabaseProduct;
import dev.quorate.testdatabases.DatabaseServer;
import dev.quorate.testkit.cluster.Workspace;
import dev.quorate.testkit.jdbc.JdbcWorkload.Scope;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.function.ToDoubleFunction;
import java.util.regex.Pattern;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The program behind {@code scripts/bench-jdbc}. */
@Command(
    name = "bench-jdbc",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description =
        "Times JDBC workloads on one thread, with the bare driver and through the wrapper.")
public final class JdbcBenchCommand implements Callable<Integer> {
  private static final int WARMUP_RUN_COUNT = 2;
  private static final List<String> AUDIT_QUERIES =
      List.of(
          "SELECT * FROM account ORDER BY id",
          "SELECT account_id, cents, note FROM ledger ORDER BY id",
          "SELECT * FROM stock ORDER BY 1, 2",
          "SELECT * FROM order_line ORDER BY 1, 2, 3, 4");

  @Option(names = "--databases", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  private List<DatabaseProduct> products =
      List.of(DatabaseProduct.POSTGRESQL, DatabaseProduct.MYSQL);

  @Option(
      names = "--workloads",
      description = "A regular expression that selects workloads by name.")
  private Pattern workloadPattern = Pattern.compile(".*");

  @Option(names = "--repeats", description = "Timed runs of each workload and driver.")
  private int repeatCount = 5;

  @Option(
      names = "--rewrite-batches",
      description = "Lets the drivers combine the inserts of a batch.")
  private boolean rewritesBatches;

  @Option(names = "--provisional-results", description = "Sets the wrapper's option of that name.")
  private boolean returnsProvisionalResults;

  /** Milliseconds per operation. */
  private record Timing(double bareMs, double wrappedMs) {
    double computeRatio() {
      return wrappedMs / bareMs;
    }
  }

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new JdbcBenchCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    if (repeatCount < 1) {
      System.err.println("bench-jdbc: --repeats must be positive: " + repeatCount);
      return CommandLine.ExitCode.USAGE;
    }
    try (Workspace workspace = Workspace.open(null);
        EmbeddedCluster cluster =
            EmbeddedCluster.start(workspace.getDirectory().resolve("cluster"), 3, 3);
        QuorateClient client =
            QuorateClient.connect(ClientConfig.builder().setSeeds(cluster.getSeeds()).build())) {
      for (DatabaseProduct product : products) {
        measureProduct(product, client);
      }
    }
    return CommandLine.ExitCode.OK;
  }

  private void measureProduct(DatabaseProduct product, QuorateClient client) throws Exception {
    String name = product.name().toLowerCase(Locale.ROOT);
    try (DatabaseServer server = DatabaseServer.start(product);
        HikariDataSource bare = createDatabase(server, "bare");
        HikariDataSource pool = createDatabase(server, "wrapped");
        QuorateDataSource wrapped = QuorateDataSource.wrap(client, name, pool, createOptions())) {
      System.out.printf(
          "%n| %s | Bare (ms) | Wrapped (ms) | Ratio (worst) |%n|---|---|---|---|%n", name);
      for (JdbcWorkload workload : JdbcWorkload.listWorkloads()) {
        if (workloadPattern.matcher(workload.name()).find()) {
          printTimings(workload, measureWorkload(workload, bare, wrapped, client));
        }
      }
      PhaseTwoTimings phaseTwo = new PhaseTwoTimings(client, workloadPattern, repeatCount);
      phaseTwo.printUndoTimings(wrapped);
      phaseTwo.printTccTimings(name + "-tcc", pool);
      checkEqual("the final rows", hashRows(bare), hashRows(pool));
    }
  }

  private DataSourceOptions createOptions() {
    return returnsProvisionalResults
        ? DataSourceOptions.builder().returnProvisionalResults().build()
        : DataSourceOptions.DEFAULTS;
  }

  private List<Timing> measureWorkload(
      JdbcWorkload workload, DataSource bare, DataSource wrapped, QuorateClient client)
      throws SQLException {
    List<Timing> timings = new ArrayList<>();
    for (int index = 0; index < WARMUP_RUN_COUNT + repeatCount; index++) {
      long seed = new Random().nextLong();
      long startNanos = System.nanoTime();
      long bareHash = runWorkload(workload, seed, bare, null);
      long middleNanos = System.nanoTime();
      long wrappedHash =
          runWorkload(workload, seed, wrapped, workload.scope() == Scope.GLOBAL ? client : null);
      double nanosPerMs = 1e6 * workload.operationCount();
      timings.add(
          new Timing(
              (middleNanos - startNanos) / nanosPerMs,
              (System.nanoTime() - middleNanos) / nanosPerMs));
      checkEqual(
          "the results of '" + workload.name() + "' with seed " + seed, bareHash, wrappedHash);
    }
    return timings.subList(WARMUP_RUN_COUNT, timings.size());
  }

  /**
   * Returns a hash of all results. With a {@code client}, each operation is a global transaction.
   */
  private static long runWorkload(
      JdbcWorkload workload, long seed, DataSource source, @Nullable QuorateClient client)
      throws SQLException {
    Random random = new Random(seed);
    long hash = 0;
    for (int index = 0; index < workload.operationCount(); index++) {
      try (TransactionContext.Scope ignored =
              client == null && source instanceof QuorateDataSource
                  ? TransactionContext.openLocalScope()
                  : null;
          GlobalTransaction transaction =
              client == null ? null : client.beginDeferred(Duration.ofMinutes(5));
          TransactionContext.Scope ignoredBinding =
              transaction == null ? null : transaction.getContext().bind()) {
        try (Connection connection = source.getConnection()) {
          SqlClient sqlClient = new SqlClient(connection);
          if (workload.scope() != Scope.AUTOCOMMIT) {
            connection.setAutoCommit(false);
          }
          workload.operation().runOperation(sqlClient, random);
          if (workload.scope() != Scope.AUTOCOMMIT) {
            connection.commit();
          }
          hash += sqlClient.getResultHash();
        }
        if (transaction != null) {
          transaction.commit();
        }
      }
    }
    return hash;
  }

  private HikariDataSource createDatabase(DatabaseServer server, String name)
      throws IOException, SQLException {
    String url = server.createDatabase(name);
    HikariDataSource pool = new HikariDataSource();
    pool.setJdbcUrl(
        switch (server.getProduct()) {
          case POSTGRESQL -> url + "&reWriteBatchedInserts=" + rewritesBatches;
          case MARIADB -> url;
          case MYSQL ->
              url.replace("jdbc:mariadb:", "jdbc:mysql:")
                  + "&sslMode=DISABLED&rewriteBatchedStatements="
                  + rewritesBatches;
        });
    pool.setMaximumPoolSize(4);
    try (Connection connection = pool.getConnection();
        Statement statement = connection.createStatement();
        InputStream script = requireNonNull(getClass().getResourceAsStream("schema.sql"))) {
      for (String sql :
          new String(script.readAllBytes(), StandardCharsets.UTF_8).strip().split(";\n", -1)) {
        statement.execute(sql);
      }
      if (server.getProduct() == DatabaseProduct.POSTGRESQL) {
        statement.execute("ANALYZE account, customer, item, stock");
      }
    }
    return pool;
  }

  private static long hashRows(DataSource source) throws SQLException {
    try (Connection connection = source.getConnection()) {
      SqlClient client = new SqlClient(connection);
      for (String sql : AUDIT_QUERIES) {
        client.executeQuery(sql);
      }
      return client.getResultHash();
    }
  }

  private static void checkEqual(String subject, long bareHash, long wrappedHash) {
    if (bareHash != wrappedHash) {
      throw new IllegalStateException("The wrapper and the bare driver differ in " + subject);
    }
  }

  private static void printTimings(JdbcWorkload workload, List<Timing> timings) {
    System.out.printf(
        Locale.ROOT,
        "| %s | %.3f | %.3f | %.2f (%.2f) |%n",
        workload.name(),
        computeMedian(timings, Timing::bareMs),
        computeMedian(timings, Timing::wrappedMs),
        computeMedian(timings, Timing::computeRatio),
        timings.stream().mapToDouble(Timing::computeRatio).max().orElseThrow());
  }

  private static double computeMedian(List<Timing> timings, ToDoubleFunction<Timing> figure) {
    return timings.stream().mapToDouble(figure).sorted().toArray()[timings.size() / 2];
  }
}
