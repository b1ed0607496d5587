import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.QuorateException;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.tcc.TccParticipant;
import dev.quorate.client.tcc.TccStoreException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Runs random transactions, and records every request and reply. It is thread-safe. */
final class Workload {
  /** Every write has an amount of its own, which identifies it in the audit table. */
  static final long FIRST_AMOUNT = 100_000_000;

  private static final int HOT_ROW_COUNT = 10;
  private static final double HOT_SHARE = 0.05;
  private static final double PAYMENT_SHARE = 0.1;
  private static final long BEGIN_RETRY_DELAY_MS = 50;
  private static final long MAX_BEGIN_US = 2_500_000;

  enum Script {
    COMMIT,
    ROLL_BACK,
    /** Never requests a decision, and queries the outcome a second after the timeout. */
    ABANDON,
    /** Requests a commit within 50 ms of the timeout, before or after it. */
    COMMIT_AT_TIMEOUT,
    /** Requests a rollback while the last branch runs. */
    RACE_ROLLBACK
  }

  enum WriteKind {
    EXCLUSIVE,
    DEBIT,
    CREDIT
  }

  record Begin(long startUs, long endUs, String result) {}

  record Write(
      String database, int itemId, WriteKind kind, long amount, long endUs, String result) {}

  record Reply(String request, long startUs, long endUs, String result) {}

  record Transaction(
      Long id,
      long arrivalUs,
      long timeoutMs,
      Script script,
      List<Begin> begins,
      List<Write> writes,
      List<Reply> replies) {}

  private final List<Database> databases;
  private final QuorateClient initiator;
  private final Supplier<Instance> instanceSelector;
  private final TccParticipant participant;
  private final PaymentAction payment;
  private final History history;
  private final AtomicLong nextAmount = new AtomicLong(FIRST_AMOUNT);
  private final Queue<Long> transactionIds = new ConcurrentLinkedQueue<>();

  Workload(
      List<Database> databases,
      QuorateClient initiator,
      Supplier<Instance> instanceSelector,
      TccParticipant participant,
      PaymentAction payment) {
    this.databases = databases;
    this.initiator = initiator;
    this.instanceSelector = instanceSelector;
    this.participant = participant;
    this.payment = payment;
    history = payment.history();
  }

  List<Long> listTransactionIds() {
    return List.copyOf(transactionIds);
  }

  void runTransaction(long arrivalUs) throws InterruptedException {
    Script script = drawScript();
    long timeoutMs = script == Script.ABANDON || script == Script.COMMIT_AT_TIMEOUT ? 500 : 5000;
    List<Begin> begins = new ArrayList<>();
    List<Write> writes = new ArrayList<>();
    List<Reply> replies = new ArrayList<>();
    Long id = null;
    try (GlobalTransaction transaction = retryBegin(arrivalUs, timeoutMs, begins)) {
      if (transaction != null) {
        id = transaction.getId();
        transactionIds.add(id);
        runBranches(transaction, script, writes, replies);
        long deadlineUs = begins.getLast().endUs() + timeoutMs * 1000;
        replies.add(finishTransaction(transaction, script, deadlineUs));
      }
    }
    history.appendEvent(new Transaction(id, arrivalUs, timeoutMs, script, begins, writes, replies));
  }

  private static Script drawScript() {
    return switch (ThreadLocalRandom.current().nextInt(50)) {
      case 0 -> Script.ABANDON;
      case 1 -> Script.COMMIT_AT_TIMEOUT;
      case 2, 3 -> Script.RACE_ROLLBACK;
      case 4, 5, 6 -> Script.ROLL_BACK;
      default -> Script.COMMIT;
    };
  }

  private GlobalTransaction retryBegin(long arrivalUs, long timeoutMs, List<Begin> begins)
      throws InterruptedException {
    do {
      long startUs = History.getTimeUs();
      try {
        GlobalTransaction transaction = initiator.begin(Duration.ofMillis(timeoutMs));
        begins.add(new Begin(startUs, History.getTimeUs(), "OK"));
        return transaction;
      } catch (QuorateException e) {
        begins.add(new Begin(startUs, History.getTimeUs(), e.getCode().name()));
        Thread.sleep(BEGIN_RETRY_DELAY_MS);
      }
    } while (History.getTimeUs() - arrivalUs < MAX_BEGIN_US);
    return null;
  }

  /** Stops at the first failure and swallows it: the commit request that follows must fail. */
  private void runBranches(
      GlobalTransaction transaction, Script script, List<Write> writes, List<Reply> replies) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    int branchCount = random.nextInt(2, 5);
    int firstDatabaseIndex = random.nextInt(databases.size());
    for (int branchIndex = 0; branchIndex < branchCount; branchIndex++) {
      if (script == Script.RACE_ROLLBACK && branchIndex == branchCount - 1) {
        // A second context, since the rollback marks the first one and no branch would start.
        initiator.abortTransactionAsync(TransactionContext.forTransaction(transaction.getId()));
      }
      writes.add(executeWrite((firstDatabaseIndex + branchIndex) % databases.size()));
      if (!writes.getLast().result().equals("OK")) {
        return;
      }
    }
    if (random.nextDouble() < PAYMENT_SHARE) {
      replies.add(
          sendRequest("try", "OK", () -> participant.executeTry(payment, transaction.getId())));
    }
  }

  private Write executeWrite(int databaseIndex) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    int itemId =
        random.nextInt(random.nextDouble() < HOT_SHARE ? HOT_ROW_COUNT : Database.ROW_COUNT);
    // Half of the writes are debits, so quantities have no trend.
    WriteKind kind =
        random.nextBoolean()
            ? WriteKind.DEBIT
            : random.nextBoolean() ? WriteKind.CREDIT : WriteKind.EXCLUSIVE;
    String assignments =
        switch (kind) {
          case EXCLUSIVE -> "quantity = quantity + ?, version = version + 1";
          case DEBIT -> "quantity = quantity - ?";
          case CREDIT -> "quantity = quantity + ?";
        };
    long amount = nextAmount.getAndIncrement();
    String result;
    try (Connection connection =
            instanceSelector.get().getDataSource(databaseIndex).getConnection();
        PreparedStatement statement =
            connection.prepareStatement("UPDATE item SET " + assignments + " WHERE id = ?")) {
      statement.setLong(1, amount);
      statement.setInt(2, itemId);
      result = statement.executeUpdate() == 1 ? "OK" : "NO_ROW";
    } catch (SQLException e) {
      result = "SQLSTATE_" + e.getSQLState();
      // What a service does with a failure outside any branch, such as a closed data source.
      if ("08003".equals(e.getSQLState())) {
        TransactionContext.getCurrent().markRollbackOnly();
      }
    }
    return new Write(
        databases.get(databaseIndex).name(), itemId, kind, amount, History.getTimeUs(), result);
  }

  private Reply finishTransaction(GlobalTransaction transaction, Script script, long deadlineUs)
      throws InterruptedException {
    switch (script) {
      case ROLL_BACK, RACE_ROLLBACK -> {
        return sendRequest("rollback", "ROLLED_BACK", transaction::rollback);
      }
      case ABANDON -> {
        sleepUntil(deadlineUs + 1_000_000);
        return queryOutcome(transaction.getId());
      }
      case COMMIT_AT_TIMEOUT ->
          sleepUntil(deadlineUs + ThreadLocalRandom.current().nextLong(-50_000, 50_000));
      case COMMIT -> {}
    }
    return sendRequest("commit", "COMMITTED", transaction::commit);
  }

  private Reply queryOutcome(long transactionId) {
    long startUs = History.getTimeUs();
    String result;
    try {
      result = initiator.queryOutcome(transactionId).name();
    } catch (QuorateException e) {
      result = e.getCode().name();
    }
    return new Reply("query", startUs, History.getTimeUs(), result);
  }

  private static Reply sendRequest(String request, String successResult, Runnable action) {
    long startUs = History.getTimeUs();
    String result = successResult;
    try {
      action.run();
    } catch (QuorateException e) {
      result = e.getCode().name();
    } catch (TccStoreException e) {
      result = "STORE_FAILED";
    }
    return new Reply(request, startUs, History.getTimeUs(), result);
  }

  static void sleepUntil(long timeUs) throws InterruptedException {
    Thread.sleep(Duration.ofNanos(1000 * (timeUs - History.getTimeUs())));
  }
}
