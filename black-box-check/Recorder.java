import dev.quorate.client.ClientConfig;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.Outcome;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.QuorateException;
import dev.quorate.client.tcc.TccOptions;
import dev.quorate.client.tcc.TccParticipant;
import dev.quorate.jdbc.QuorateConnection;
import dev.quorate.jdbc.RowKey;
import dev.quorate.jdbc.tcc.JdbcTccStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import javax.net.SocketFactory;

/** Loads a running cluster, and leaves a history and databases for {@code check_history.py}. */
final class Recorder {
  record Load(long startUs, long endUs, long initialQuantity) {}

  record FinalOutcome(long transactionId, Outcome outcome) {}

  record FinalLockProbe(String database, String result) {}

  private static final int DATABASE_COUNT = 6;
  private static final int PROBED_GROUP_COUNT = 3;
  private static final int QUERY_BATCH_SIZE = 2000;
  private static final int WARM_UP_S = 10;
  private static final Duration BATCH_DELAY = Duration.ofSeconds(4);
  private static final Duration INSTANCE_LIFETIME = Duration.ofSeconds(7);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(30);

  private final ClientConfig config;
  private final History history;
  private final List<Database> databases = new ArrayList<>();

  /** The first is never killed, and is also the initiator. The second is killed periodically. */
  private final List<Instance> instances = new CopyOnWriteArrayList<>();

  private final PaymentAction payment;
  private final Workload workload;

  private Recorder(ClientConfig config, Path outputDirectory, History history) throws SQLException {
    this.config = config;
    this.history = history;
    String prefix = outputDirectory.getFileName().toString();
    for (int index = 0; index < DATABASE_COUNT; index++) {
      String name = prefix + "-" + index;
      databases.add(new Database(name, outputDirectory.resolve(name + ".db"), "NORMAL"));
      databases.getLast().createTables();
    }
    instances.add(new Instance(config, databases, history, Duration.ZERO));
    instances.add(new Instance(config, databases, history, Duration.ZERO));
    // It runs no branch, and only receives orders.
    new Instance(config, databases, history, BATCH_DELAY);

    Database payments =
        new Database(prefix + "-tcc", outputDirectory.resolve("payments.sqlite"), "FULL");
    payment = new PaymentAction(history, ConcurrentHashMap.newKeySet());
    TccParticipant participant =
        TccParticipant.start(
            getInitiator(),
            JdbcTccStore.open(payments.name(), payments.openPool()),
            List.of(payment),
            TccOptions.DEFAULTS);
    workload = new Workload(databases, getInitiator(), this::selectInstance, participant, payment);
  }

  public static void main(String[] arguments) throws Exception {
    if (arguments.length != 4) {
      System.err.println("usage: record CLIENT.toml OUTPUT_DIRECTORY RATE_PER_S DURATION_S");
      System.exit(2);
    }
    // A partial history proves nothing, so any unexpected exception ends the process.
    Thread.setDefaultUncaughtExceptionHandler(
        (_, failure) -> {
          failure.printStackTrace();
          System.exit(1);
        });
    Path outputDirectory = Files.createDirectory(Path.of(arguments[1]));
    try (History history = new History(outputDirectory.resolve("history.jsonl"))) {
      Recorder recorder =
          new Recorder(ClientConfig.load(Path.of(arguments[0])), outputDirectory, history);
      recorder.runLoad(Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3]));
      recorder.waitUntilDrained();
      recorder.queryOutcomes();
      recorder.probeLocks();
    }
    System.exit(0);
  }

  private QuorateClient getInitiator() {
    return instances.getFirst().getClient();
  }

  private Instance selectInstance() {
    return instances.get(ThreadLocalRandom.current().nextInt(instances.size()));
  }

  /** The load is open-loop, and its rate rises linearly during the warm-up. */
  private void runLoad(int ratePerS, int durationS) throws IOException, InterruptedException {
    long startUs = History.getTimeUs();
    long endUs = startUs + durationS * 1_000_000L;
    history.appendEvent(
        new Load(startUs + WARM_UP_S * 1_000_000L, endUs, Database.INITIAL_QUANTITY));
    System.out.println("The load has started");
    SocketFactory socketFactory = BeginProbe.createSocketFactory(config.tls());
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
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
        Workload.sleepUntil(arrivalUs);
        startTask(threads, () -> workload.runTransaction(arrivalUs));
        double rateShare = Math.clamp((timeUs - startUs) / 1e6 / WARM_UP_S, 0.05, 1);
        timeUs +=
            (long) (ThreadLocalRandom.current().nextExponential() * 1e6 / (ratePerS * rateShare));
      }
    }
  }

  private void killInstancesUntil(long endUs) throws SQLException, InterruptedException {
    while (History.getTimeUs() + INSTANCE_LIFETIME.toNanos() / 1000 < endUs) {
      Thread.sleep(INSTANCE_LIFETIME);
      try {
        instances.set(1, new Instance(config, databases, history, Duration.ZERO)).killInstance();
      } catch (QuorateException e) {
        System.out.println("No replacement instance could connect: " + e.getMessage());
      }
    }
  }

  /** Returns at the timeout too; the checker then reports the records and actions that remain. */
  private void waitUntilDrained() throws SQLException, InterruptedException {
    long deadlineUs = History.getTimeUs() + DRAIN_TIMEOUT.toNanos() / 1000;
    // Locks of branches without an undo record are freed by orders that may be delayed.
    Thread.sleep(BATCH_DELAY);
    for (Database database : databases) {
      while (database.countUndoRecords() > 0 && History.getTimeUs() < deadlineUs) {
        Thread.sleep(100);
      }
    }
    while (!payment.pendingIds().isEmpty() && History.getTimeUs() < deadlineUs) {
      Thread.sleep(100);
    }
  }

  private void queryOutcomes() {
    List<Long> ids = workload.listTransactionIds();
    for (int start = 0; start < ids.size(); start += QUERY_BATCH_SIZE) {
      ids.subList(start, Math.min(ids.size(), start + QUERY_BATCH_SIZE)).stream()
          .map(
              id ->
                  getInitiator()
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
    List<RowKey> rows =
        IntStream.range(0, Database.ROW_COUNT).mapToObj(id -> RowKey.of("item", id)).toList();
    for (int index = 0; index < databases.size(); index++) {
      String result = "OK";
      try (GlobalTransaction _ = getInitiator().begin(Duration.ofSeconds(10));
          QuorateConnection connection =
              instances.getFirst().getDataSource(index).getConnection()) {
        connection.setAutoCommit(false);
        connection.lockRows(rows);
      } catch (SQLException e) {
        result = e.getMessage();
      }
      history.appendEvent(new FinalLockProbe(databases.get(index).name(), result));
    }
  }

  private interface Task {
    void runTask() throws Exception;
  }

  private static void startTask(ExecutorService threads, Task task) {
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
