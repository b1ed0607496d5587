import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.client.ClientConfig;
import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoBatch.EndedBranch;
import dev.quorate.client.PhaseTwoHandler;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.client.QuorateClient;
import dev.quorate.jdbc.QuorateDataSource;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;

/** A service instance: a client, and a wrapped data source for every database. */
final class Instance {
  /** A batch of phase-two orders, from its delivery to the database until the report. */
  record Batch(String database, long term, long startUs, long endUs, String result) {}

  /** A conflict in the report of the batch that started at {@code startUs}. */
  record Conflict(
      String database, long transactionId, long startUs, long delayMs, String description) {}

  /** The transactions whose branches a batch has applied, recorded before the batch is reported. */
  record AppliedOrders(String database, long startUs, long endUs, List<Long> transactionIds) {}

  private final History history;
  private final Duration batchDelay;
  private final QuorateClient client;
  private final List<HikariDataSource> pools = new ArrayList<>();
  private final List<QuorateDataSource> dataSources = new ArrayList<>();

  /**
   * A {@code batchDelay} longer than an election makes orders reach the database after their leader
   * was replaced.
   */
  Instance(ClientConfig config, List<Database> databases, History history, Duration batchDelay)
      throws SQLException {
    this.history = history;
    this.batchDelay = batchDelay;
    client = QuorateClient.connect(config);
    try {
      for (Database database : databases) {
        pools.add(database.openPool());
        dataSources.add(
            QuorateDataSource.wrap(
                interceptBatches(database.name()),
                database.name(),
                pools.getLast(),
                database.getOptions()));
      }
    } catch (SQLException | RuntimeException e) {
      killInstance();
      throw e;
    }
  }

  QuorateClient getClient() {
    return client;
  }

  QuorateDataSource getDataSource(int databaseIndex) {
    return dataSources.get(databaseIndex);
  }

  /** Drops unsent votes and reports, and then interrupts the local transactions in progress. */
  void killInstance() {
    client.abort();
    dataSources.forEach(QuorateDataSource::close);
    pools.forEach(HikariDataSource::close);
  }

  private QuorateClient interceptBatches(String databaseName) {
    InvocationHandler interceptor =
        (_, method, arguments) -> {
          if (method.getName().equals("openResource")) {
            PhaseTwoHandler handler = (PhaseTwoHandler) arguments[1];
            arguments[1] = (PhaseTwoHandler) batch -> delayBatch(databaseName, handler, batch);
          }
          try {
            return method.invoke(client, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    return (QuorateClient)
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {QuorateClient.class}, interceptor);
  }

  private CompletionStage<PhaseTwoReport> delayBatch(
      String databaseName, PhaseTwoHandler handler, PhaseTwoBatch batch) {
    if (batchDelay.isZero()) {
      return applyBatch(databaseName, handler, batch);
    }
    return new CompletableFuture<PhaseTwoBatch>()
        .completeOnTimeout(batch, batchDelay.toMillis(), TimeUnit.MILLISECONDS)
        .thenCompose(_ -> applyBatch(databaseName, handler, batch));
  }

  private CompletionStage<PhaseTwoReport> applyBatch(
      String databaseName, PhaseTwoHandler handler, PhaseTwoBatch batch) {
    long startUs = History.getTimeUs();
    return handler
        .applyBatch(batch)
        .whenComplete(
            (report, failure) -> {
              String result = report == null ? "Failed" : describeReport(report);
              history.appendEvent(
                  new Batch(databaseName, batch.term(), startUs, History.getTimeUs(), result));
              if (report instanceof PhaseTwoReport.Applied applied) {
                List<Long> transactionIds =
                    applied.appliedBranches().stream().map(EndedBranch::transactionId).toList();
                history.appendEvent(
                    new AppliedOrders(databaseName, startUs, History.getTimeUs(), transactionIds));
                applied.conflicts().forEach(entry -> recordConflict(databaseName, startUs, entry));
              }
            });
  }

  private void recordConflict(String databaseName, long startUs, PhaseTwoReport.Conflict conflict) {
    history.appendEvent(
        new Conflict(
            databaseName,
            conflict.transactionId(),
            startUs,
            batchDelay.toMillis(),
            conflict.description()));
  }

  private static String describeReport(PhaseTwoReport report) {
    return switch (report) {
      case PhaseTwoReport.Applied applied when !applied.conflicts().isEmpty() -> "Conflict";
      default -> report.getClass().getSimpleName();
    };
  }
}
