import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.OutgoingCall;
import dev.quorate.client.TransactionContext;
import jakarta.persistence.EntityManagerFactory;
import jakarta.persistence.PersistenceConfiguration;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import javax.sql.DataSource;

/** Runs random transfers between two databases through Hibernate. It is thread-safe. */
final class JpaWorkload {
  private static final List<JpaBranch.Kind> TRANSFER_KINDS =
      List.of(
          JpaBranch.Kind.OPTIMISTIC,
          JpaBranch.Kind.DETACHED,
          JpaBranch.Kind.PESSIMISTIC,
          JpaBranch.Kind.UNVERSIONED);
  private static final int MAX_ATTEMPT_COUNT = 3;
  private static final int MAX_AMOUNT = 1_000_000;
  private static final int HOT_ACCOUNT_COUNT = 10;
  private static final double HOT_SHARE = 0.3;
  private static final double FEE_SHARE = 0.3;
  private static final double DELETE_SHARE = 0.1;
  private static final double CREDIT_SHARE = 0.4;
  private static final double SCARCE_SHARE = 0.3;

  /** Long enough for an undo, and for another transaction to write the restored row. */
  private static final int MAX_DELAY_AFTER_ROLLBACK_MS = 200;

  /** The instance that runs the current branch, if the initiator does not. */
  private static final ScopedValue<Instance> PARTICIPANT = ScopedValue.newInstance();

  private final Recording recording;
  private final List<EntityManagerFactory> factories = new ArrayList<>();

  /** Deletes a committed ledger entry. About two transactions compete for each. */
  private volatile JpaBranch.Step deletion;

  JpaWorkload(List<ServerDatabase> databases, Recording recording) {
    this.recording = recording;
    for (int index = 0; index < databases.size(); index++) {
      PersistenceConfiguration unit =
          new PersistenceConfiguration(databases.get(index).name())
              .property("jakarta.persistence.nonJtaDataSource", createRoutingDataSource(index));
      List.of(Entities.class.getDeclaredClasses()).forEach(unit::managedClass);
      factories.add(unit.createEntityManagerFactory());
    }
  }

  /** Repeats the transfer in a new global transaction after a branch has failed. */
  void runTransfer(long arrivalUs) throws InterruptedException {
    List<JpaBranch.Step> steps = drawSteps();
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      List<JpaBranch> branches =
          steps.stream()
              .map(step -> new JpaBranch(step, factories.get(step.databaseIndex())))
              .toList();
      long readStartUs = History.getTimeUs();
      if (!branches.stream().allMatch(JpaBranch::readDetachedAccount)) {
        return;
      }
      // The time bound of a begin does not cover the wait for a database.
      long beginUs = arrivalUs + History.getTimeUs() - readStartUs;
      Initiator.Transaction<JpaBranch.Write> result =
          recording
              .getInitiator()
              .runTransaction(
                  beginUs,
                  (transaction, script, writes, _) ->
                      runBranches(transaction, script, branches, writes));
      if (result.writes().stream().allMatch(write -> write.result().equals("OK"))) {
        offerForDeletion(result);
        return;
      }
      arrivalUs = History.getTimeUs();
    }
  }

  private List<JpaBranch.Step> drawSteps() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    JpaBranch.Kind kind = TRANSFER_KINDS.get(random.nextInt(TRANSFER_KINDS.size()));
    int sourceIndex = random.nextInt(factories.size());
    long sourceId = drawAccountId();
    long amount = random.nextInt(1, MAX_AMOUNT);
    List<JpaBranch.Step> steps = new ArrayList<>();
    steps.add(new JpaBranch.Step(kind, sourceIndex, sourceId, -amount).addLedgerEntry());
    steps.add(
        new JpaBranch.Step(kind, (sourceIndex + 1) % factories.size(), drawAccountId(), amount)
            .addLedgerEntry());
    if (random.nextDouble() < FEE_SHARE) {
      // A second branch on the source account, which needs no new lock. A detached copy would be
      // stale.
      JpaBranch.Kind feeKind = kind == JpaBranch.Kind.DETACHED ? JpaBranch.Kind.OPTIMISTIC : kind;
      steps.add(new JpaBranch.Step(feeKind, sourceIndex, sourceId, -random.nextInt(1, MAX_AMOUNT)));
    }
    if (deletion != null && random.nextDouble() < DELETE_SHARE) {
      steps.add(deletion);
    }
    steps.add(drawStockStep());
    return steps;
  }

  private static long drawAccountId() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    return random.nextInt(
        random.nextDouble() < HOT_SHARE ? HOT_ACCOUNT_COUNT : ServerDatabase.ACCOUNT_COUNT);
  }

  private JpaBranch.Step drawStockStep() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    int databaseIndex = random.nextInt(factories.size());
    boolean isScarce = random.nextDouble() < SCARCE_SHARE;
    long rowId = isScarce ? ServerDatabase.SCARCE_STOCK_ID : ServerDatabase.AMPLE_STOCK_ID;
    long amount = random.nextInt(1, MAX_AMOUNT);
    if (isScarce && random.nextDouble() < CREDIT_SHARE) {
      return new JpaBranch.Step(JpaBranch.Kind.CREDIT, databaseIndex, rowId, amount);
    }
    JpaBranch.Kind kind =
        random.nextBoolean() ? JpaBranch.Kind.DEBIT : JpaBranch.Kind.GUARDED_DEBIT;
    return new JpaBranch.Step(kind, databaseIndex, rowId, -amount);
  }

  /** In half of the transactions, the initiator runs every branch itself. */
  private void runBranches(
      GlobalTransaction transaction,
      Initiator.Script script,
      List<JpaBranch> branches,
      List<JpaBranch.Write> writes)
      throws InterruptedException {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    boolean hasParticipants = random.nextBoolean();
    int rollbackIndex =
        script == Initiator.Script.RACE_ROLLBACK ? random.nextInt(1, branches.size()) : -1;
    for (JpaBranch branch : branches) {
      if (writes.size() == rollbackIndex) {
        recording.getInitiator().startRollback(transaction);
        Thread.sleep(random.nextBoolean() ? 0 : random.nextInt(MAX_DELAY_AFTER_ROLLBACK_MS));
      }
      writes.add(hasParticipants ? runInParticipant(transaction, branch) : branch.runBranch());
      if (!writes.getLast().result().equals("OK")) {
        // Hibernate can fail before its first write, which the wrapper does not see.
        transaction.getContext().markRollbackOnly();
        return;
      }
    }
  }

  private JpaBranch.Write runInParticipant(GlobalTransaction transaction, JpaBranch branch) {
    try (OutgoingCall call = transaction.getContext().beginCall();
        TransactionContext.Scope scope = TransactionContext.join(call.getHeaderValue())) {
      JpaBranch.Write write =
          ScopedValue.where(PARTICIPANT, recording.selectInstance()).call(branch::runBranch);
      call.recordReceipt(scope.createReceipt());
      return write;
    }
  }

  private void offerForDeletion(Initiator.Transaction<JpaBranch.Write> transaction) {
    if (transaction.id() != null
        && transaction.replies().getLast().result().equals("COMMITTED")
        && ThreadLocalRandom.current().nextDouble() < DELETE_SHARE / 2) {
      JpaBranch.Write write = transaction.writes().getFirst();
      int databaseIndex =
          factories.stream().map(EntityManagerFactory::getName).toList().indexOf(write.database());
      deletion = new JpaBranch.Step(JpaBranch.Kind.DELETE, databaseIndex, write.entryId(), 0);
    }
  }

  /** Lets all instances share one factory per database. */
  private DataSource createRoutingDataSource(int databaseIndex) {
    InvocationHandler router =
        (_, method, arguments) -> {
          Instance instance = PARTICIPANT.orElse(recording.getInitiatorInstance());
          try {
            return method.invoke(instance.getDataSource(databaseIndex), arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    return (DataSource)
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {DataSource.class}, router);
  }
}
