import dev.quorate.testdatabases.DatabaseProduct;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Loads a running cluster through JPA, and leaves a history for {@code check_jpa_history.py}. */
final class JpaRecorder {
  record DatabaseCrash(String database, long startUs, long endUs) {}

  public static void main(String[] arguments) throws Exception {
    // Hibernate finds the entities through this loader, which the source launcher does not set.
    Thread.currentThread().setContextClassLoader(JpaRecorder.class.getClassLoader());
    Recording.Options options = Recording.Options.parseArguments(arguments);
    List<ServerDatabase> databases =
        List.of(
            ServerDatabase.startServer(
                options.getResourceName("postgresql"), DatabaseProduct.POSTGRESQL),
            ServerDatabase.startServer(options.getResourceName("mysql"), DatabaseProduct.MYSQL));
    try (Recording recording = new Recording(options, databases)) {
      History history = recording.getHistory();
      JpaWorkload workload = new JpaWorkload(databases, recording);
      Duration crashInterval =
          Duration.ofSeconds(options.durationS()).dividedBy(databases.size() + 1);
      try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
        Recording.startTask(thread, () -> crashDatabases(databases, crashInterval, history));
        recording.runLoad(ServerDatabase.INITIAL_BALANCE, workload::runTransfer);
      }
      recording.recordFinalState(() -> false);
      for (ServerDatabase database : databases) {
        database.recordFinalRows(history);
      }
    }
    System.exit(0);
  }

  /** Kills and restarts each server once, so that some local commits have an unknown result. */
  private static void crashDatabases(
      List<ServerDatabase> databases, Duration interval, History history)
      throws IOException, InterruptedException {
    for (ServerDatabase database : databases) {
      Thread.sleep(interval);
      long startUs = History.getTimeUs();
      database.server().restart();
      history.appendEvent(new DatabaseCrash(database.name(), startUs, History.getTimeUs()));
    }
  }
}
