import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.tcc.TccParticipant;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/** Runs random transactions of plain JDBC statements on SQLite. It is thread-safe. */
final class Workload {
  /** Every write has an amount of its own, which identifies it in the audit table. */
  static final long FIRST_AMOUNT = 100_000_000;

  private static final int HOT_ROW_COUNT = 10;
  private static final double HOT_SHARE = 0.05;
  private static final double PAYMENT_SHARE = 0.1;

  enum WriteKind {
    EXCLUSIVE,
    DEBIT,
    CREDIT
  }

  record Write(
      String database, int itemId, WriteKind kind, long amount, long endUs, String result) {}

  private final List<SqliteDatabase> databases;
  private final Recording recording;
  private final TccParticipant participant;
  private final PaymentAction payment;
  private final AtomicLong nextAmount = new AtomicLong(FIRST_AMOUNT);

  Workload(
      List<SqliteDatabase> databases,
      Recording recording,
      TccParticipant participant,
      PaymentAction payment) {
    this.databases = databases;
    this.recording = recording;
    this.participant = participant;
    this.payment = payment;
  }

  void runTransaction(long arrivalUs) throws InterruptedException {
    recording.getInitiator().runTransaction(arrivalUs, this::runBranches);
  }

  /** Stops at the first failure and swallows it: the commit request that follows must fail. */
  private void runBranches(
      GlobalTransaction transaction,
      Initiator.Script script,
      List<Write> writes,
      List<Initiator.Reply> replies) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    int branchCount = random.nextInt(2, 5);
    int firstDatabaseIndex = random.nextInt(databases.size());
    for (int branchIndex = 0; branchIndex < branchCount; branchIndex++) {
      if (script == Initiator.Script.RACE_ROLLBACK && branchIndex == branchCount - 1) {
        recording.getInitiator().startRollback(transaction);
      }
      writes.add(executeWrite((firstDatabaseIndex + branchIndex) % databases.size()));
      if (!writes.getLast().result().equals("OK")) {
        return;
      }
    }
    if (random.nextDouble() < PAYMENT_SHARE) {
      replies.add(
          Initiator.sendRequest(
              "try", "OK", () -> participant.executeTry(payment, transaction.getId())));
    }
  }

  private Write executeWrite(int databaseIndex) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    int itemId =
        random.nextInt(random.nextDouble() < HOT_SHARE ? HOT_ROW_COUNT : SqliteDatabase.ROW_COUNT);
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
            recording.selectInstance().getDataSource(databaseIndex).getConnection();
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
}
