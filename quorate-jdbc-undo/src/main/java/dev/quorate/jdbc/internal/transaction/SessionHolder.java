package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.core.CatalogReader;
import dev.quorate.jdbc.internal.dialect.CodeGuard;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.reads.ResultUsage;
import dev.quorate.jdbc.internal.session.Diagnostics;
import dev.quorate.jdbc.internal.session.ReplanException;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SessionSupplier;
import dev.quorate.jdbc.internal.sql.SessionEffects;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLNonTransientConnectionException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The physical connection behind one logical connection. It is borrowed at first use, and returned
 * before a wait for global locks unless the application depends on its state.
 */
public final class SessionHolder implements SessionSupplier, CatalogReader {
  /** A property that the application set, applied to every physical connection. */
  public interface Setting {
    void applyTo(Connection connection) throws SQLException;

    /** Returns whether it sets the value that the pool's connections are known to have. */
    boolean isPoolDefault() throws SQLException;

    /** Precedes {@link #applyTo}. Returns null if the property cannot be restored. */
    Dialect.@Nullable SessionReset createReset(Connection connection) throws SQLException;
  }

  /** A statement or result that lives on the physical connection. */
  public interface Cursor {
    /** Returns whether the application may still read it and a replay would not reopen it. */
    boolean pinsSession();

    /** Returns whether it pins the session and has unread rows. */
    boolean keepsSnapshot();

    /** Precedes a rollback after which a replay may reopen it. */
    void prepareReplay();

    void closeCursor() throws SQLException;
  }

  private static final Pattern READ_UNCOMMITTED = Pattern.compile("(?i)READ[\\s-]+UNCOMMITTED");
  private static final Pattern ISOLATION = Pattern.compile("(?i)ISOLATION");

  private final Participant participant;
  private final BooleanSupplier readOnlyAutoCommitCheck;
  private final Map<String, Setting> settings = new LinkedHashMap<>();
  private final List<Cursor> cursors = new ArrayList<>(0);
  private final LastGeneratedKey lastKey = new LastGeneratedKey();
  private final ReadScope readScope;
  private @Nullable SnapshotValidation snapshotValidation;
  private volatile @Nullable Session session;
  private @Nullable Diagnostics lastDiagnostics;

  /** That of the last query, until the application needs the session again. */
  private @Nullable ResultUsage observedUsage;

  private String namespace;
  private int isolationLevel;
  private Snapshot snapshot;
  private @Nullable ServerState server;
  private boolean isSessionModified;
  private boolean hasSetReadUncommitted;
  private boolean readsGeneratedKey;
  private boolean hasRunStatement;
  private boolean hasLostState;
  private boolean hasChangedOpenIsolation;

  /** Whether the next borrower of each physical connection must check its isolation level. */
  private boolean mayChangeIsolation;

  /** Whether a failed statement may have changed the level, although the session is unmodified. */
  private boolean hasFailedIsolationChange;

  /** Whether a statement of the open transaction may have set the last generated key. */
  private boolean mayHaveGeneratedKey;

  /** The namespace of the first physical connection, which the pool may choose by tenant. */
  private @Nullable String initialNamespace;

  /** Whether the current statement assumes the pool's default namespace, if that is unknown. */
  private boolean isPredicting;

  /** The namespace in which the current physical connection was borrowed. */
  private String borrowedNamespace = "";

  /** Whether the current physical connection is known to have had that namespace. */
  private boolean isNamespaceVerified;

  /** Whether the open transaction has an insert that a replay repeats with an explicit key. */
  private boolean hasReturnedKey;

  public SessionHolder(Participant participant) {
    this(participant, () -> false);
  }

  /** {@code readOnlyAutoCommitCheck} answers {@link #isReadOnlyAutoCommit}. */
  public SessionHolder(Participant participant, BooleanSupplier readOnlyAutoCommitCheck) {
    this.readOnlyAutoCommitCheck = readOnlyAutoCommitCheck;
    this.participant = participant;
    namespace = participant.poolDefaults().namespace();
    isolationLevel = participant.poolDefaults().isolationLevel();
    recordPooledIsolation(isolationLevel);
    snapshot = createSnapshot();
    readScope = participant.recentQueries().createConnectionScope();
  }

  public SnapshotValidation getSnapshotValidation() {
    if (snapshotValidation == null) {
      snapshotValidation = new SnapshotValidation(this);
    }
    return snapshotValidation;
  }

  ReadScope getReadScope() {
    return readScope;
  }

  @Override
  public Session getSession() throws SQLException {
    if (observedUsage != null) {
      observedUsage.recordUnsupportedUse();
      observedUsage = null;
    }
    Session current = session;
    if (current == null) {
      if (hasLostState) {
        throw new SQLNonTransientConnectionException(
            "The physical connection has failed, and with it the session's settings and variables",
            "08003");
      }
      TransactionContext context = TransactionContext.getCurrent();
      current = participant.poolQueue().borrowSession(context);
      session = current;
      current.setOwner(this);
      if (lastDiagnostics != null) {
        current.getDiagnostics().copyLaterStatements(lastDiagnostics);
      }
      lastDiagnostics = current.getDiagnostics();
      initializeSession(current);
      if (context != null) {
        PoolQueue.checkDeadline(context);
      }
    } else if (needsNamespace() && !current.isInTransaction()) {
      inspectSession(current); // The statement that was to verify the prediction has failed.
    }
    lastKey.eraseIfLost(current);
    return current;
  }

  /** Gives {@code borrowed} the state of the logical connection, or returns it to the pool. */
  private void initializeSession(Session borrowed) throws SQLException {
    borrowedNamespace = namespace;
    try {
      participant.queryValidator().getIsolationCheck().checkSession(participant, borrowed);
      String returnedNamespace = borrowed.findReturnedNamespace();
      if (initialNamespace == null && isPredicting) {
        if (namespace.equals(returnedNamespace)) {
          recordPrediction(true);
        } else {
          borrowed.expectNamespace(namespace, this::recordPrediction);
        }
      } else {
        adoptNamespace(
            borrowed, returnedNamespace != null ? returnedNamespace : readNamespace(borrowed));
      }
      for (Map.Entry<String, Setting> entry : settings.entrySet()) {
        applySetting(borrowed, entry.getKey(), entry.getValue());
      }
    } catch (SQLException failure) {
      participant.sessions().recordFailure(failure);
      discardSession(failure);
      throw failure;
    }
  }

  private void inspectSession(Session current) throws SQLException {
    current.getDiagnostics().recordInternalQuery();
    adoptNamespace(current, readNamespace(current));
  }

  private static String readNamespace(Session current) throws SQLException {
    return current.getDialect().inspectBorrowedConnection(getNamespaceConnection(current));
  }

  /** MySQL's query begins no transaction, whereas a change of its mode takes a round trip. */
  private static Connection getNamespaceConnection(Session current) throws SQLException {
    return current.getDialect().locksBeyondSnapshot()
        ? current.getConnectionForSettings()
        : current.getConnection();
  }

  /**
   * Takes over the {@code found} namespace of the first physical connection, and keeps it later.
   */
  private void adoptNamespace(Session current, String found) throws SQLException {
    borrowedNamespace = found;
    isNamespaceVerified = true;
    participant
        .sessions()
        .getNamespacePredictor()
        .recordBorrow(found.equals(participant.poolDefaults().namespace()));
    if (initialNamespace == null) {
      initialNamespace = found;
      namespace = found;
    } else if (!namespace.equals(found)) {
      current.getDialect().restoreNamespace(getNamespaceConnection(current), namespace);
    }
  }

  private void recordPrediction(boolean isCorrect) {
    if (isCorrect) {
      isNamespaceVerified = true;
      initialNamespace = namespace;
    } else {
      participant.sessions().getNamespacePredictor().recordBorrow(false);
    }
  }

  /**
   * Lets the next statement be planned for the pool's default namespace, which its first round trip
   * verifies. A {@link ReplanException} tells that it was another.
   */
  public void beginPrediction() {
    isPredicting =
        needsNamespace() && participant.sessions().getNamespacePredictor().isPredictable();
    Session current = session;
    if (isPredicting && current != null) {
      current.expectNamespace(namespace, this::recordPrediction);
    }
  }

  /** Follows that statement. */
  public void endPrediction() {
    Session current = session;
    if (isPredicting && current != null) {
      current.cancelExpectedNamespace();
    }
    isPredicting = false;
  }

  /** Returns whether the current statement relies on a namespace that is not verified yet. */
  public boolean hasOpenPrediction() {
    return isPredicting && initialNamespace == null;
  }

  /** Precedes a use of the predicted namespace that no round trip would verify in time. */
  public void confirmPrediction(boolean releasesSession) throws SQLException {
    if (hasOpenPrediction()) {
      String predicted = namespace;
      endPrediction();
      resolveNamespace(releasesSession);
      if (!namespace.equals(predicted)) {
        throw new ReplanException("The pool's connection has another default schema or role", null);
      }
    }
  }

  /**
   * Precedes the planning of a statement. With {@code releasesSession}, a connection that is
   * borrowed for it is not kept for the request of global locks.
   */
  public void resolveNamespace(boolean releasesSession) throws SQLException {
    if (!needsNamespace()) {
      return;
    }
    if (releasesSession) {
      checkBranchCanBorrow();
    }
    Session current = getSession();
    if (current.isInTransaction()) {
      if (needsNamespace()) {
        inspectSession(current);
      }
    } else if (releasesSession && !isPinned()) {
      releaseSession();
    }
  }

  /**
   * Returns whether {@link #getNamespace} is a guess that nothing verifies. SQLite has only one.
   */
  public boolean needsNamespace() {
    return initialNamespace == null
        && !isPredicting
        && participant.sessions().getDialect().getSingleWriter().isEmpty();
  }

  /** Fails at once if the global transaction has expired or the database is unreachable. */
  public void checkBranchCanBorrow() throws SQLException {
    TransactionContext context = TransactionContext.getCurrent();
    if (context != null && session == null) {
      PoolQueue.checkDeadline(context);
      participant.sessions().checkAvailable();
    }
  }

  /** Follows a query, and tells {@code usage} whether the session is needed after it. */
  public void observeUsage(ResultUsage usage) {
    observedUsage = usage;
  }

  /** Follows the close of the logical connection. */
  public void recordClose() {
    if (observedUsage != null) {
      observedUsage.recordClose();
      observedUsage = null;
    }
  }

  /** Returns false for an embedded database. */
  public boolean hasServer() {
    return participant.sessions().getDialect().getSingleWriter().isEmpty();
  }

  public LastGeneratedKey getLastKey() {
    return lastKey;
  }

  /** Precedes the insert of events, which generates keys. */
  void saveGeneratedKey() throws SQLException {
    if (hasRunStatement) {
      lastKey.saveKey(getSession());
    }
  }

  /** Returns whether the current statement depends on the last generated key. */
  public boolean readsGeneratedKey() {
    return readsGeneratedKey;
  }

  /** Returns the session if one is borrowed. Any thread may call it. */
  public @Nullable Session findSession() {
    return session;
  }

  public String getNamespace() {
    return namespace;
  }

  @Override
  public @Nullable String findSelectedNamespace() {
    return isSessionModified ? namespace : null;
  }

  public int getIsolationLevel() {
    return isolationLevel;
  }

  /** Returns whether SQL or an unwrapped connection may have changed the session's settings. */
  public boolean isSessionModified() {
    return isSessionModified;
  }

  /** Follows a statement that changes the session. */
  public void recordSessionStatement(String sql) throws SQLException {
    hasSetReadUncommitted |= READ_UNCOMMITTED.matcher(sql).find();
    if (ISOLATION.matcher(sql).find()) {
      participant.hasSqlSetIsolation().set(true);
    }
    markSessionModified();
  }

  @Override
  public boolean isReadOnlyAutoCommit() {
    return readOnlyAutoCommitCheck.getAsBoolean();
  }

  @Override
  public boolean isIsolationUncertain() {
    return hasChangedOpenIsolation
        || hasFailedIsolationChange
        || (isSessionModified && participant.hasSqlSetIsolation().get());
  }

  /** Precedes a statement or an unwrap that may change the session's isolation level. */
  public void prepareIsolationChange() {
    mayChangeIsolation = true;
  }

  /**
   * Follows a failed statement. Only PostgreSQL reverts its changes of settings, unless a procedure
   * has committed them, which it can outside a transaction.
   */
  public void recordStatementFailure(SessionEffects effects) {
    hasFailedIsolationChange |=
        effects.mayChangeIsolation()
            && session != null
            && !(participant.sessions().getDialect().hasTransactionalSettings()
                && isInTransaction());
  }

  private boolean isIsolationTrusted() {
    return !hasFailedIsolationChange && !participant.hasSqlSetIsolation().get();
  }

  /** Returns whether a query can see a write whose marks have not been granted. */
  public boolean mayReadUncommitted() {
    return (hasSetReadUncommitted || isolationLevel == Connection.TRANSACTION_READ_UNCOMMITTED)
        && participant.sessions().getDialect().canReadUncommitted();
  }

  boolean isInTransaction() {
    Session current = session;
    return current != null && current.isInTransaction();
  }

  /** Returns the session for a statement that may begin a transaction, and with it a snapshot. */
  public Session prepareSnapshot() throws SQLException {
    Session current = getSession();
    // In SQLite, an open result keeps its snapshot for the connection's later transactions.
    boolean keepsSnapshot =
        current.isInTransaction()
            || (current.getDialect().getSingleWriter().isPresent()
                && !cursors.isEmpty()
                && cursors.stream().anyMatch(Cursor::keepsSnapshot));
    ServerState previousServer = server;
    server = participant.queryValidator().prepareServer(current, hasRunStatement);
    if (!keepsSnapshot || (server.isReplica() && !server.equals(previousServer))) {
      snapshot = createSnapshot();
    }
    return current;
  }

  /** Claims the server of the borrowed connection, and returns false if none is borrowed. */
  boolean tryClaimServer() throws SQLException {
    Session current = session;
    if (current != null) {
      participant.guard().verifySession(current);
    }
    return current != null;
  }

  /** Returns an instant before the snapshot that the next statement reads. */
  Snapshot getSnapshot() {
    return hasStatementSnapshots() ? createSnapshot() : snapshot;
  }

  /**
   * Precedes the replay of {@code steps}. An equal result is not validated again, so a later query
   * of the new snapshot must name its keys as related ones (V11).
   */
  void inheritSnapshotKeys(List<Step> steps) {
    if (!hasStatementSnapshots()) {
      steps.stream()
          .map(Step::getRead)
          .filter(Objects::nonNull)
          .map(read -> read.getSnapshot().usedKeys())
          .distinct()
          .forEach(snapshot.usedKeys()::addKeysOf);
    }
  }

  public boolean hasStatementSnapshots() {
    return isolationLevel <= Connection.TRANSACTION_READ_COMMITTED
        && !isSessionModified
        && isIsolationTrusted()
        && participant.sessions().getDialect().getSingleWriter().isEmpty();
  }

  /** Returns whether the queries of a transaction on a server certainly share one snapshot. */
  public boolean hasRepeatableReads() {
    return isolationLevel == Connection.TRANSACTION_REPEATABLE_READ
        && !isSessionModified
        && isIsolationTrusted()
        && hasServer();
  }

  /** Returns null unless {@code sql} runs no stored code, and a guard can verify that. */
  public @Nullable CodeGuard findCodeGuard(String sql, boolean isGlobal) throws SQLException {
    return hasStatementSnapshots() && isolationLevel != Connection.TRANSACTION_READ_UNCOMMITTED
        ? participant.catalog().getCodeGuards().findGuard(getSession(), namespace, sql, isGlobal)
        : null;
  }

  Snapshot createSnapshot() {
    return participant.queryValidator().createSnapshot(server);
  }

  /**
   * Follows a call that may have ended the database's snapshot. {@link #isSnapshotOpen} is then
   * false for all earlier reads, and the position still precedes the next snapshot.
   */
  void recordSnapshotEnd() {
    snapshot = snapshot.createCopy();
  }

  /** Returns whether the next query reads exactly the database snapshot of {@code earlier}. */
  @SuppressWarnings("ReferenceEquality") // Each transaction has its own instance.
  boolean isSnapshotOpen(Snapshot earlier) {
    Session current = session;
    return earlier == snapshot
        && current != null
        && current.isInTransaction()
        && !current.isWriting()
        && !isSessionModified
        && (current.getDialect().getSingleWriter().isPresent()
            || (isolationLevel == Connection.TRANSACTION_REPEATABLE_READ && isIsolationTrusted()));
  }

  /** Returns whether the next query reads the same database snapshot as {@code read}. */
  public boolean isSnapshotOf(RecordedRead read) {
    return isSnapshotOpen(read.getSnapshot());
  }

  /** Returns whether a transaction is open, which may have either level. */
  public boolean recordIsolationLevel(int level) throws SQLException {
    boolean isAmbiguous = level != isolationLevel && isInTransaction();
    if (isAmbiguous) {
      hasSetReadUncommitted |= isolationLevel == Connection.TRANSACTION_READ_UNCOMMITTED;
      hasChangedOpenIsolation = true;
      markSessionModified();
    }
    isolationLevel = level;
    recordPooledIsolation(level);
    return isAmbiguous;
  }

  /**
   * Precedes a statement that reads rows. Another client of a pooler may have left a higher level
   * on the server session, whose later statements would read the first one's snapshot.
   */
  void verifyPooledIsolation() {
    Session current = session;
    if (participant.poolDefaults().hasPooler() && current != null && hasStatementSnapshots()) {
      current.scheduleIsolationQuery(
          level -> {
            if (!level.endsWith("committed")) {
              participant.hasSqlSetIsolation().set(true);
            }
          });
    }
  }

  /** Behind a pooler, {@code level} stays on a server session that any transaction may get. */
  private void recordPooledIsolation(int level) {
    if (level > Connection.TRANSACTION_READ_COMMITTED && participant.poolDefaults().hasPooler()) {
      participant.hasSqlSetIsolation().set(true);
    }
  }

  @Override
  public <T> T readCatalog(CatalogQuery<T> query) throws SQLException {
    CatalogReader outsideReader = findOutsideReader();
    return outsideReader != null
        ? outsideReader.readCatalog(query)
        : query.runQuery(getSession().getConnection());
  }

  @Override
  public @Nullable CatalogReader findOutsideReader() throws SQLException {
    Session current = getSession();
    boolean isHidden =
        current.isInTransaction()
            && current
                .getDialect()
                .hidesNewDefinitions(
                    current.getConnectionForSettings(), isSessionModified ? null : isolationLevel);
    return isHidden ? participant.outsideReader() : null;
  }

  public void applySetting(String name, Setting setting) throws SQLException {
    Session current = session;
    if (current != null) {
      applySetting(current, name, setting);
    }
    recordSetting(name, setting);
  }

  /** Applies {@code setting} only to later physical connections. */
  public void recordSetting(String name, Setting setting) {
    settings.put(name, setting);
  }

  private static void applySetting(Session target, String name, Setting setting)
      throws SQLException {
    Connection connection = target.getConnectionForSettings();
    Dialect.SessionReset reset = setting.createReset(connection);
    setting.applyTo(connection);
    if (setting.isPoolDefault()) {
      target.getResets().remove(name);
    } else if (reset != null) {
      target.getResets().putIfAbsent(name, reset);
    }
  }

  /** Keeps the physical connection until the logical one closes, and reads its namespace again. */
  public void markSessionModified() throws SQLException {
    isSessionModified = true;
    Session current = session;
    if (current != null) {
      initialNamespace = Objects.requireNonNullElse(initialNamespace, namespace);
      current.requireExplicitCommit();
    }
    refreshNamespace();
  }

  /** Follows the end of a transaction, which can revert a change of the namespace. */
  void recordTransactionEnd() throws SQLException {
    recordSnapshotEnd();
    mayHaveGeneratedKey = false;
    hasReturnedKey = false;
    refreshNamespace();
  }

  /** Also follows a rollback to a savepoint, which can revert a change of the namespace. */
  void refreshNamespace() throws SQLException {
    Session current = session;
    if (isSessionModified && current != null) {
      namespace = current.getDialect().readNamespace(current.getConnection());
      current.getDiagnostics().recordInternalQuery();
    }
  }

  /** Precedes every statement of the application. */
  public void prepareStatementUse(SessionEffects effects) throws SQLException {
    readsGeneratedKey = effects.hasKind(SessionEffects.Kind.READS_GENERATED_KEY);
    mayChangeIsolation |= effects.mayChangeIsolation();
    lastKey.checkRead(effects, this);
    mayHaveGeneratedKey =
        (mayHaveGeneratedKey && isInTransaction())
            || effects.hasKind(SessionEffects.Kind.GENERATES_KEY);
  }

  /** Returns whether a replay would give the current statement another last generated key. */
  public boolean readsUnrepeatableKey(boolean isWrite) {
    Session current = session;
    boolean hasGeneratedKey = current != null && current.getDiagnostics().hasGeneratedKey();
    return readsGeneratedKey && (hasReturnedKey || (isWrite && !hasGeneratedKey));
  }

  /** Returns whether the current statement or its transaction may set the last generated key. */
  public boolean mayHaveGeneratedKey() {
    return mayHaveGeneratedKey;
  }

  /** Follows a rollback for a replay, after which the last generated key may have no row. */
  void recordReplayRollback() {
    if (mayHaveGeneratedKey) {
      lastKey.recordLoss();
    }
  }

  /** Follows a replay. PostgreSQL's sequences have not given the returned values again. */
  void recordReplay() {
    if (hasReturnedKey && participant.sessions().getDialect().getGeneratedKeyQuery() == null) {
      lastKey.recordLoss();
    }
  }

  /** Follows every successful statement of the application. */
  public void recordStatementUse(SessionEffects effects, boolean hasReturnedRows)
      throws SQLException {
    hasRunStatement = true;
    lastKey.recordStatement(effects);
    hasReturnedKey |=
        hasReturnedRows && effects.hasKind(SessionEffects.Kind.GENERATES_KEY) && isInTransaction();
    if (effects.hasKind(SessionEffects.Kind.CHANGES_STATE)
        || effects.hasKind(SessionEffects.Kind.CALLS_UNKNOWN_CODE)) {
      markSessionModified();
    }
  }

  /** Follows a query of {@code DatabaseMetaData}, whose result lives on the session. */
  public void recordMetadataResult() {
    hasRunStatement |= session != null;
  }

  public void addCursor(Cursor cursor) {
    cursors.add(cursor);
  }

  public boolean hasCursors() {
    return !cursors.isEmpty();
  }

  public void removeCursor(Cursor cursor) {
    cursors.remove(cursor);
  }

  /**
   * Returns whether the application has used the session, so that it is kept if there is no wait.
   */
  public boolean isInUse() {
    return session != null && (hasRunStatement || isSessionModified);
  }

  @Override
  public boolean isPinned() {
    return isPinnedWithout(null);
  }

  /** Like {@link #isPinned}, if {@code ignored} were closed. */
  public boolean isPinnedWithout(@Nullable Cursor ignored) {
    return session != null
        && (isSessionModified
            || readsGeneratedKey
            || (!cursors.isEmpty()
                && cursors.stream()
                    .anyMatch(cursor -> !cursor.equals(ignored) && cursor.pinsSession())));
  }

  void prepareReplay() {
    cursors.forEach(Cursor::prepareReplay);
  }

  /** Rolls back for good. After a failure the connection is given up. */
  void rollBackSession() throws SQLException {
    Session current = session;
    try {
      if (current != null) {
        current.rollback();
      }
    } catch (SQLException failure) {
      participant.sessions().recordFailure(failure);
      try {
        releaseSession();
      } catch (SQLException closeFailure) {
        failure.addSuppressed(closeFailure);
      }
      throw failure;
    }
  }

  /** Rolls back, and gives up the connection if that fails. */
  void rollBackForRetry() throws SQLException {
    Session current = session;
    try {
      if (current != null) {
        current.rollback();
      }
    } catch (SQLException closed) {
      // The rollback aborted the connection, or the pool had evicted it, as HikariCP does when
      // PostgreSQL reports that a schema change invalidated a prepared statement.
      discardSession(closed);
    }
  }

  /**
   * Gives up a connection that failed with {@code failure}, and rethrows that if the application
   * depends on the connection's state.
   */
  private void discardSession(SQLException failure) throws SQLException {
    boolean wasPinned = isPinned();
    try {
      releaseSession();
    } catch (SQLException closeFailure) {
      failure.addSuppressed(closeFailure);
    }
    if (wasPinned) {
      throw failure;
    }
  }

  /** Rolls back and returns the physical connection, if one is borrowed. */
  public void releaseSession() throws SQLException {
    Session current = session;
    if (current == null) {
      return;
    }
    participant.poolQueue().recordReturn();
    try (current) {
      if (mayChangeIsolation && hasServer()) {
        participant.queryValidator().getIsolationCheck().invalidateSession(current);
      }
      while (!cursors.isEmpty()) {
        cursors.remove(cursors.size() - 1).closeCursor();
      }
      current.rollback();
      if (hasSetReadUncommitted) {
        IsolationCheck.restorePoolLevel(participant, current);
      }
      if (!namespace.equals(borrowedNamespace)) {
        current.getDialect().restoreNamespace(current.getConnection(), borrowedNamespace);
      } else if (isNamespaceVerified && !isSessionModified) {
        current.retainNamespace(namespace);
      }
    } finally {
      cursors.clear();
      session = null;
      server = null;
      if (hasRunStatement || lastKey.wasLost()) {
        lastKey.recordLoss();
      }
      hasLostState |= isSessionModified;
      hasRunStatement = false;
      isNamespaceVerified = false;
      namespace = Objects.requireNonNullElse(initialNamespace, namespace);
      isSessionModified = false;
      hasSetReadUncommitted = false;
      hasFailedIsolationChange = false;
    }
  }
}
