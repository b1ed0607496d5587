import dev.quorate.client.tcc.TccOptions;
import dev.quorate.client.tcc.TccParticipant;
import dev.quorate.jdbc.tcc.JdbcTccStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;

/** Loads a running cluster, and leaves a history and databases for {@code check_history.py}. */
final class Recorder {
  private static final int DATABASE_COUNT = 6;

  public static void main(String[] arguments) throws Exception {
    Recording.Options options = Recording.Options.parseArguments(arguments);
    Path outputDirectory = options.outputDirectory();
    List<SqliteDatabase> databases = new ArrayList<>();
    for (int index = 0; index < DATABASE_COUNT; index++) {
      String name = options.getResourceName(index);
      databases.add(new SqliteDatabase(name, outputDirectory.resolve(name + ".db"), "NORMAL"));
      databases.getLast().createTables();
    }
    Database payments =
        new SqliteDatabase(
            options.getResourceName("tcc"), outputDirectory.resolve("payments.sqlite"), "FULL");
    try (Recording recording = new Recording(options, databases)) {
      PaymentAction payment =
          new PaymentAction(recording.getHistory(), ConcurrentHashMap.newKeySet());
      TccParticipant participant =
          TccParticipant.start(
              recording.getClient(),
              JdbcTccStore.open(payments.name(), payments.openPool()),
              List.of(payment),
              TccOptions.DEFAULTS);
      Workload workload = new Workload(databases, recording, participant, payment);
      recording.runLoad(SqliteDatabase.INITIAL_QUANTITY, workload::runTransaction);
      recording.recordFinalState(() -> !payment.pendingIds().isEmpty());
    }
    System.exit(0);
  }
}
