import jakarta.persistence.EntityManager;
import jakarta.persistence.EntityManagerFactory;
import jakarta.persistence.FindOption;
import jakarta.persistence.LockModeType;
import jakarta.persistence.PersistenceException;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicLong;
import org.hibernate.StaleStateException;

/** One execution of a local transaction through JPA, and the values that it received. */
final class JpaBranch {
  enum Kind {
    OPTIMISTIC("versioned_account"),
    /** Merges an entity that was read before the global transaction. */
    DETACHED("versioned_account"),
    PESSIMISTIC("locked_account"),
    UNVERSIONED("plain_account"),
    DEBIT("stock"),
    /** Updates no row, instead of failing, if the quantity is too low. */
    GUARDED_DEBIT("stock"),
    CREDIT("stock"),
    DELETE("ledger_entry");

    private final String table;

    Kind(String table) {
      this.table = table;
    }
  }

  /** {@code delta} is the change of the row's balance or quantity. */
  record Step(Kind kind, int databaseIndex, long rowId, long delta, boolean insertsEntry) {
    Step(Kind kind, int databaseIndex, long rowId, long delta) {
      this(kind, databaseIndex, rowId, delta, false);
    }

    Step addLedgerEntry() {
      return new Step(kind, databaseIndex, rowId, delta, true);
    }
  }

  record AccountState(long balance, long writeId, Long version) {}

  /** Only a write of an account has a {@code readState}. */
  record Write(
      long id,
      String database,
      String table,
      long rowId,
      Kind kind,
      long delta,
      long startUs,
      long endUs,
      String result,
      int rowCount,
      AccountState readState,
      Long entryId) {}

  private static final String DEBIT_QUERY =
      "update Stock set quantity = quantity - :amount where id = :id";
  private static final String CREDIT_QUERY =
      "update Stock set quantity = quantity + :amount where id = :id";
  private static final AtomicLong LAST_WRITE_ID = new AtomicLong();

  private final long writeId = LAST_WRITE_ID.incrementAndGet();
  private final Step step;
  private final EntityManagerFactory factory;
  private Entities.Account detachedAccount;
  private AccountState readState;
  private Long entryId;

  /** The name of {@code factory} is the resource name. */
  JpaBranch(Step step, EntityManagerFactory factory) {
    this.step = step;
    this.factory = factory;
  }

  /** Must precede the global transaction. Returns false if the database is unreachable. */
  boolean readDetachedAccount() {
    if (step.kind() != Kind.DETACHED) {
      return true;
    }
    try (EntityManager entities = factory.createEntityManager()) {
      detachedAccount = entities.find(Entities.VersionedAccount.class, step.rowId());
      return true;
    } catch (PersistenceException _) {
      return false;
    }
  }

  Write runBranch() {
    long startUs = History.getTimeUs();
    String result = "OK";
    int rowCount = 0;
    try {
      rowCount = factory.callInTransaction(this::executeStep);
    } catch (PersistenceException e) {
      result = describeFailure(e);
    }
    return new Write(
        writeId,
        factory.getName(),
        step.kind().table,
        step.rowId(),
        step.kind(),
        step.delta(),
        startUs,
        History.getTimeUs(),
        result,
        rowCount,
        readState,
        entryId);
  }

  private int executeStep(EntityManager entities) {
    long id = step.rowId();
    return switch (step.kind()) {
      case OPTIMISTIC ->
          updateAccount(entities, findEntity(entities, Entities.VersionedAccount.class, id));
      case DETACHED -> updateAccount(entities, detachedAccount);
      case PESSIMISTIC ->
          updateAccount(
              entities,
              findEntity(
                  entities, Entities.LockedAccount.class, id, LockModeType.PESSIMISTIC_WRITE));
      case UNVERSIONED ->
          updateAccount(entities, findEntity(entities, Entities.PlainAccount.class, id));
      case DEBIT -> updateStock(entities, DEBIT_QUERY);
      case GUARDED_DEBIT -> updateStock(entities, DEBIT_QUERY + " and quantity >= :amount");
      case CREDIT -> updateStock(entities, CREDIT_QUERY);
      case DELETE -> deleteEntry(entities);
    };
  }

  private int updateAccount(EntityManager entities, Entities.Account account) {
    Long version =
        account instanceof Entities.VersionedAccount versioned ? versioned.version : null;
    readState = new AccountState(account.balance, account.writeId, version);
    account.balance += step.delta();
    account.writeId = writeId;
    entities.merge(account);
    if (step.insertsEntry()) {
      Entities.LedgerEntry entry = new Entities.LedgerEntry();
      entry.writeId = writeId;
      entities.persist(entry);
      entryId = entry.id;
    }
    return 1;
  }

  private int updateStock(EntityManager entities, String query) {
    return entities
        .createQuery(query)
        .setParameter("amount", Math.abs(step.delta()))
        .setParameter("id", step.rowId())
        .executeUpdate();
  }

  private int deleteEntry(EntityManager entities) {
    Entities.LedgerEntry entry = findEntity(entities, Entities.LedgerEntry.class, step.rowId());
    if (entry == null) {
      return 0;
    }
    entities.remove(entry);
    return 1;
  }

  /** After an SQL error on PostgreSQL, Hibernate can mark the rollback and return null. */
  private static <T> T findEntity(
      EntityManager entities, Class<T> type, long id, FindOption... options) {
    T entity = entities.find(type, id, options);
    if (entity == null && entities.getTransaction().getRollbackOnly()) {
      throw new PersistenceException("find returned null after an SQL error");
    }
    return entity;
  }

  private static String describeFailure(PersistenceException failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof SQLException e) {
        return "SQLSTATE_" + e.getSQLState();
      }
      if (cause instanceof StaleStateException) {
        return "OPTIMISTIC_LOCK_FAILURE";
      }
    }
    return failure.toString();
  }
}
