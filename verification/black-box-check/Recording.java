import dev.quorate.client.ClientConfig;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.Outcome;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.QuorateException;
import dev.quorate.jdbc.QuorateConnection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import javax.net.SocketFactory;

/** The instances, probes and arrivals of one run against a cluster, and its history. */
final class Recording implements AutoCloseable {
  record Options(ClientConfig config, Path outputDirectory, int ratePerS, int durationS) {
    /** Also creates the output directory. */
    static Options parseArguments(String[] arguments) throws IOException {
      if (arguments.length != 4) {
        System.err.println(
            "usage: record [--jpa] CLIENT.toml OUTPUT_DIRECTORY RATE_PER_S DURATION_S");
        System.exit(2);
      }
      return new Options(
          ClientConfig.load(Path.of(arguments[0])),
          Files.createDirectory(Path.of(arguments[1])),
          Integer.parseInt(arguments[2]),
          Integer.parseInt(arguments[3]));
    }

    /** Returns a resource name that a recorder with another directory name does not use. */
    String getResourceName(Object suffix) {
      return outputDirectory.getFileName() + "-" + suffix;
    }
  }

  interface ArrivalHandler {
    void handleArrival(long arrivalUs) throws InterruptedException;
  }

  record Load(long startUs, long endUs, long initialQuantity) {}

  record FinalOutcome(long transactionId, Outcome outcome) {}

  record FinalLockProbe(String database, String result) {}

  private static final int PROBED_GROUP_COUNT = 3;
  private static final int QUERY_BATCH_SIZE = 2000;
  private static final int WARM_UP_S = 10;
  private static final Duration BATCH_DELAY = Duration.ofSeconds(4);
  private static final Duration INSTANCE_LIFETIME = Duration.ofSeconds(7);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(30);

  private final Options options;
  private final List<Database> databases;
  private final History history;
  private final Initiator initiator;

  /** The first is never killed, and is also the initiator. The second is killed periodically. */
  private final List<Instance> instances = new CopyOnWriteArrayList<>();

  Recording(Options options, List<? extends Database> databases) throws IOException, SQLException {
    // A partial history proves nothing, so any unexpected exception ends the process.
    Thread.setDefaultUncaughtExceptionHandler(
        (_, failure) -> {
          failure.printStackTrace();
          System.exit(1);
        });
    this.options = options;
    this.databases = List.copyOf(databases);
    history = new History(options.outputDirectory().resolve("history.jsonl"));
    instances.add(new Instance(options.config(), this.databases, history, Duration.ZERO));
    instances.add(new Instance(options.config(), this.databases, history, Duration.ZERO));
    // It runs no branch, and only receives orders.
    new Instance(options.config(), this.databases, history, BATCH_DELAY);
    initiator = new Initiator(getClient(), history);
  }

  History getHistory() {
    return history;
  }

  Initiator getInitiator() {
    return initiator;
  }

  Instance getInitiatorInstance() {
    return instances.getFirst();
  }

  QuorateClient getClient() {
    return getInitiatorInstance().getClient();
  }

  Instance selectInstance() {
    return instances.get(ThreadLocalRandom.current().nextInt(instances.size()));
  }

  /** The load is open-loop, and its rate rises linearly during the warm-up. */
  void runLoad(long initialQuantity, ArrivalHandler handler)
      throws IOException, InterruptedException {
    long startUs = History.getTimeUs();
    long endUs = startUs + options.durationS() * 1_000_000L;
    history.appendEvent(new Load(startUs + WARM_UP_S * 1_000_000L, endUs, initialQuantity));
    System.out.println("The load has started");
    ClientConfig config = options.config();
    SocketFactory socketFactory = BeginProbe.createSocketFactory(config.tls());
    // Idle threads never expire: an outage leaves thousands, whose exits would stall this process.
    try (ExecutorService threads =
        new ThreadPoolExecutor(
            0, Integer.MAX_VALUE, Long.MAX_VALUE, TimeUnit.NANOSECONDS, new SynchronousQueue<>())) {
      for (int nodeIndex = 0; nodeIndex < config.seeds().size(); nodeIndex++) {
        for (int groupId = 0; groupId < PROBED_GROUP_COUNT; groupId++) {
          BeginProbe probe =
              new BeginProbe(
                  socketFactory, config.seeds().get(nodeIndex), nodeIndex + 1, groupId, history);
          startTask(threads, () -> probe.probeUntil(endUs));
        }
      }
      startTask(threads, () -> killInstancesUntil(endUs));
      for (long timeUs = startUs; timeUs < endUs; ) {
        long arrivalUs = timeUs;
        Initiator.sleepUntil(arrivalUs);
        startTask(threads, () -> handler.handleArrival(arrivalUs));
        double rateShare = Math.clamp((timeUs - startUs) / 1e6 / WARM_UP_S, 0.05, 1);
        timeUs +=
            (long)
                (ThreadLocalRandom.current().nextExponential()
                    * 1e6
                    / (options.ratePerS() * rateShare));
      }
    }
  }

  /** Waits for phase two, and then records every outcome and whether a lock remains. */
  void recordFinalState(BooleanSupplier hasPendingActions)
      throws SQLException, InterruptedException {
    waitUntilDrained(hasPendingActions);
    queryOutcomes();
    long recordCount = 0;
    for (Database database : databases) {
      recordCount += database.countUndoRecords();
    }
    probeLocks();
    // The probes' row locks commit undo records too. The records of the load get no more time.
    if (recordCount == 0) {
      waitUntilDrained(() -> false);
    }
  }

  @Override
  public void close() throws IOException {
    history.close();
  }

  private void killInstancesUntil(long endUs) throws InterruptedException {
    while (History.getTimeUs() + INSTANCE_LIFETIME.toNanos() / 1000 < endUs) {
      Thread.sleep(INSTANCE_LIFETIME);
      try {
        instances
            .set(1, new Instance(options.config(), databases, history, Duration.ZERO))
            .killInstance();
      } catch (QuorateException | SQLException e) {
        System.out.println("No replacement instance could connect: " + e.getMessage());
      }
    }
  }

  /** Returns at the timeout too; the checker then reports the records and actions that remain. */
  private void waitUntilDrained(BooleanSupplier hasPendingActions)
      throws SQLException, InterruptedException {
    long deadlineUs = History.getTimeUs() + DRAIN_TIMEOUT.toNanos() / 1000;
    // Locks of branches without an undo record are freed by orders that may be delayed.
    Thread.sleep(BATCH_DELAY);
    for (Database database : databases) {
      while (database.countUndoRecords() > 0 && History.getTimeUs() < deadlineUs) {
        Thread.sleep(100);
      }
    }
    while (hasPendingActions.getAsBoolean() && History.getTimeUs() < deadlineUs) {
      Thread.sleep(100);
    }
  }

  private void queryOutcomes() {
    List<Long> ids = initiator.listTransactionIds();
    for (int start = 0; start < ids.size(); start += QUERY_BATCH_SIZE) {
      ids.subList(start, Math.min(ids.size(), start + QUERY_BATCH_SIZE)).stream()
          .map(
              id ->
                  getClient()
                      .queryOutcomeAsync(id)
                      .thenApply(outcome -> new FinalOutcome(id, outcome)))
          .toList()
          .stream()
          .map(CompletableFuture::join)
          .forEach(history::appendEvent);
    }
  }

  /** Locks every row of each database, which fails if a finished transaction still holds one. */
  private void probeLocks() {
    for (int index = 0; index < databases.size(); index++) {
      String result = "OK";
      try (GlobalTransaction _ = getClient().begin(Duration.ofSeconds(10));
          QuorateConnection connection =
              instances.getFirst().getDataSource(index).getConnection()) {
        connection.setAutoCommit(false);
        connection.lockRows(databases.get(index).listRowKeys());
      } catch (SQLException e) {
        result = e.getMessage();
      }
      history.appendEvent(new FinalLockProbe(databases.get(index).name(), result));
    }
  }

  interface Task {
    void runTask() throws Exception;
  }

  static void startTask(ExecutorService threads, Task task) {
    threads.execute(
        () -> {
          try {
            task.runTask();
          } catch (Exception e) {
            throw new IllegalStateException(e);
          }
        });
  }
}
