import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.OutgoingCall;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.QuorateException;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.tcc.TccStoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;

/** Begins and decides transactions, and records every request and reply. It is thread-safe. */
final class Initiator {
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

  record Begin(long startUs, long endUs, String result) {}

  record Reply(String request, long startUs, long endUs, String result) {}

  record Transaction<W>(
      Long id,
      long arrivalUs,
      long timeoutMs,
      Script script,
      List<Begin> begins,
      List<W> writes,
      List<Reply> replies) {}

  interface BranchRunner<W> {
    /** Appends the result of each branch to {@code writes}, or for a try to {@code replies}. */
    void runBranches(
        GlobalTransaction transaction, Script script, List<W> writes, List<Reply> replies)
        throws InterruptedException;
  }

  private final QuorateClient client;
  private final History history;
  private final Queue<Long> transactionIds = new ConcurrentLinkedQueue<>();

  Initiator(QuorateClient client, History history) {
    this.client = client;
    this.history = history;
  }

  List<Long> listTransactionIds() {
    return List.copyOf(transactionIds);
  }

  <W> Transaction<W> runTransaction(long arrivalUs, BranchRunner<W> runner)
      throws InterruptedException {
    Script script = drawScript();
    long timeoutMs = script == Script.ABANDON || script == Script.COMMIT_AT_TIMEOUT ? 500 : 5000;
    List<Begin> begins = new ArrayList<>();
    List<W> writes = new ArrayList<>();
    List<Reply> replies = new ArrayList<>();
    Long id = null;
    try (GlobalTransaction transaction = retryBegin(arrivalUs, timeoutMs, begins)) {
      if (transaction != null) {
        id = transaction.getId();
        transactionIds.add(id);
        runner.runBranches(transaction, script, writes, replies);
        long deadlineUs = begins.getLast().endUs() + timeoutMs * 1000;
        replies.add(finishTransaction(transaction, script, deadlineUs));
      }
    }
    Transaction<W> event =
        new Transaction<>(id, arrivalUs, timeoutMs, script, begins, writes, replies);
    history.appendEvent(event);
    return event;
  }

  /** Uses a second context, since a rollback marks the first one and no branch would start. */
  void startRollback(GlobalTransaction transaction) {
    try (OutgoingCall call = transaction.getContext().beginCall()) {
      TransactionContext participant = TransactionContext.fromHeader(call.getHeaderValue());
      call.recordReceipt(participant.createReceipt());
      client.abortTransactionAsync(participant);
    }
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
        GlobalTransaction transaction = client.begin(Duration.ofMillis(timeoutMs));
        begins.add(new Begin(startUs, History.getTimeUs(), "OK"));
        return transaction;
      } catch (QuorateException e) {
        begins.add(new Begin(startUs, History.getTimeUs(), e.getCode().name()));
        Thread.sleep(BEGIN_RETRY_DELAY_MS);
      }
    } while (History.getTimeUs() - arrivalUs < MAX_BEGIN_US);
    return null;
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
      result = client.queryOutcome(transactionId).name();
    } catch (QuorateException e) {
      result = e.getCode().name();
    }
    return new Reply("query", startUs, History.getTimeUs(), result);
  }

  static Reply sendRequest(String request, String successResult, Runnable action) {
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
