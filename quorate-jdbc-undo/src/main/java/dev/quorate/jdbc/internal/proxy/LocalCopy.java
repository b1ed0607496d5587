package dev.quorate.jdbc.internal.proxy;

import dev.quorate.client.ReadKey;
import dev.quorate.client.ReadStatus;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.core.WriteScopes;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.reads.QueryKeys;
import dev.quorate.jdbc.internal.reads.ReadPlan;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.sql.CopyStatement;
import dev.quorate.jdbc.internal.sql.ParsedStatement;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.sql.StatementParser;
import dev.quorate.jdbc.internal.sql.TransactionControl;
import dev.quorate.jdbc.internal.transaction.CopyValidator;
import dev.quorate.jdbc.internal.transaction.Participant;
import dev.quorate.jdbc.internal.transaction.ReadPause;
import dev.quorate.jdbc.internal.transaction.RecordedRead;
import dev.quorate.jdbc.internal.transaction.SchemaClaimCheck;
import dev.quorate.jdbc.internal.transaction.SessionHolder;
import dev.quorate.protocol.MarkHashes;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;

/**
 * One {@code COPY} through pgJDBC's own API. An export is validated before its first row, and an
 * import before it ends. See journal/bugs/jdbc/copy-manager-bypasses-locks.md.
 */
final class LocalCopy {
  /** Returns whether the driver has no open transaction. */
  @FunctionalInterface
  interface IdleCheck {
    boolean isIdle() throws SQLException;
  }

  /** Sends the statement, and returns the driver's {@code CopyOperation}. */
  @FunctionalInterface
  interface CopyStarter {
    Object startCopy(boolean suppressesBegin) throws SQLException;
  }

  private static final int MAX_EXPORT_ATTEMPT_COUNT = 5;

  private final LogicalConnection connection;
  private final Participant participant;
  private final SessionHolder holder;
  private final Dialect dialect;
  private final IdleCheck idleCheck;
  private final CopyStarter starter;
  private final Connection physical;
  private final CopyValidator validator;
  private final ReadPause pause;

  /** Whether the application controls the transaction through the driver's connection. */
  private final boolean hasDriverTransaction;

  private boolean ownsTransaction;
  private boolean isImportActive;

  LocalCopy(LogicalConnection connection, IdleCheck idleCheck, CopyStarter starter)
      throws SQLException {
    this.connection = connection;
    this.idleCheck = idleCheck;
    this.starter = starter;
    participant = connection.getParticipant();
    holder = connection.getHolder();
    dialect = participant.sessions().getDialect();
    if (!holder.isSessionModified()) {
      holder.markSessionModified(); // The driver's connection was reached through a result.
    }
    Session session = holder.getSession();
    physical = session.getConnection();
    hasDriverTransaction =
        !session.isInTransaction() && !(physical.getAutoCommit() && idleCheck.isIdle());
    pause = new ReadPause(participant);
    validator = new CopyValidator(participant, holder, connection.getTransaction());
  }

  /** Returns the {@code CopyOperation} of {@code sql} for the application. */
  Object startCopy(String sql) throws SQLException {
    CopyStatement statement = CopyStatement.parseStatement(sql, dialect.getSyntax());
    return statement.isImport()
        ? startImport(statement.equivalentSql())
        : startExport(statement.equivalentSql());
  }

  private Object startExport(String sql) throws SQLException {
    try (pause) {
      for (int attemptCount = 1; ; attemptCount++) {
        ReadPlan plan = planExport(sql);
        QueryKeys queryKeys = QueryKeys.computeForParameters(plan, Parameters.NONE, holder);
        Set<ReadKey> keys = queryKeys.withKeys(verifyPlan(plan)).keys();
        if (keys.isEmpty()) {
          return sendStatement();
        }
        checkNoContext();
        boolean isFirstStatement = idleCheck.isIdle();
        boolean takesSnapshot = isFirstStatement || isReadCommitted();
        RecordedRead read = validator.beginRead(plan, takesSnapshot);
        read.addRelatedKeys(queryKeys.debitKeys());
        Object operation;
        try {
          operation = sendStatement();
        } catch (SQLException failure) {
          throw validateFailure(failure, read, keys);
        }
        ReadStatus status;
        try {
          status = validator.validateRead(read, keys);
        } catch (SQLException | RuntimeException failure) {
          discardRows(operation);
          abortTransaction(failure);
          throw failure;
        }
        if (status == ReadStatus.VALID && !plan.isOutdated()) {
          return operation;
        }
        discardRows(operation);
        if (status == ReadStatus.UNDECIDED
            || !takesSnapshot
            || attemptCount == MAX_EXPORT_ATTEMPT_COUNT) {
          SQLException failure = createFailure(status);
          abortTransaction(failure);
          throw failure;
        } else if (isFirstStatement && !physical.getAutoCommit()) {
          physical.rollback(); // It renews the snapshot at every isolation level.
        }
        validator.awaitPause(pause, keys);
      }
    }
  }

  /** Refuses an export that could use a table after its validation. */
  private ReadPlan planExport(String sql) throws SQLException {
    boolean isQuery =
        StatementParser.parseStatement(sql, dialect.getSyntax()) instanceof ParsedStatement.Direct;
    ReadPlan plan =
        isQuery
            ? participant.readAnalyzer().planReads(holder, holder.getNamespace(), sql)
            : participant.readAnalyzer().planUncapturedWrite(holder, holder.getNamespace(), sql);
    plan.checkResource();
    if (plan.hasUncapturedWrites()
        || (!plan.isEmpty() && (!isQuery || plan.accessesTablesDuringFetch()))) {
      throw SqlErrors.createRefusal(
          "COPY TO of a statement that writes or locks rows, or calls a VOLATILE routine that uses a table; declare a routine that only reads STABLE, or run the statement without COPY");
    }
    return plan;
  }

  /** A cancel request could reach a later statement, and would abort an open transaction. */
  private static void discardRows(Object operation) {
    Class<?> type = CopyInterceptor.loadOperationType(operation, "CopyOut");
    try {
      Object row;
      do {
        row = CopyInterceptor.callMethod(operation, type, "readFromCopy");
      } while (row != null);
    } catch (SQLException ignored) {
      // The error has ended the copy, and may depend on the discarded snapshot.
    }
  }

  private Object startImport(String sql) throws SQLException {
    ReadPlan plan =
        participant.readAnalyzer().planUncapturedWrite(holder, holder.getNamespace(), sql);
    if (plan.isEmpty() && !plan.hasUncapturedWrites()) {
      verifyPlan(plan);
      return sendStatement();
    }
    checkNoContext();
    plan.checkResource();
    StatementAdmission.checkCounterWrites(participant, plan);
    if (plan.hasUncapturedWrites()) {
      WriteScopes.checkLocalWrite(participant.isStrict(), () -> "COPY FROM");
    }
    Set<ReadKey> writeKeys = plan.computeUncapturedWriteKeys(holder, Parameters.NONE).getKeys();
    Set<ReadKey> readKeys = plan.includeUsedDebits(plan.computeTableKeys()).getKeys();
    Set<ReadKey> allKeys = new HashSet<>(writeKeys);
    allKeys.addAll(readKeys);
    RecordedRead read;
    try {
      awaitWriters(plan, allKeys); // The imported rows would block their undos.
      if (writeKeys.stream().filter(LocalCopy::matchesWholeTable).count() > 1) {
        // A new writer could wait for the import's lock on a parent row, and so never end.
        validator.awaitPause(pause, writeKeys);
      }
      read = validator.beginRead(plan, idleCheck.isIdle() || isReadCommitted());
      if (!hasDriverTransaction) {
        ownsTransaction = connection.isAutoCommit();
        if (ownsTransaction) {
          connection.applyControl(TransactionControl.Kind.BEGIN);
        }
        connection.getTransaction().prepareDriverWrite();
      }
    } catch (SQLException | RuntimeException failure) {
      abortTransaction(failure);
      throw failure;
    }
    Object operation;
    try {
      operation = sendStatement();
    } catch (SQLException | RuntimeException failure) {
      endOwnTransaction(failure);
      throw failure;
    }
    Class<?> type = CopyInterceptor.loadOperationType(operation, "CopyIn");
    isImportActive = true;
    connection.setCopyCancellation(
        () -> {
          isImportActive = false;
          CopyInterceptor.callMethod(operation, type, "cancelCopy");
        });
    return CopyInterceptor.createProxy(
        type,
        (proxy, method, arguments) -> {
          Object result;
          try {
            result = CopyInterceptor.invokeMethod(operation, method, arguments);
          } catch (SQLException failure) {
            if (isActive(operation, type) || !tryEndImport()) {
              throw failure;
            }
            endOwnTransaction(failure);
            throw validateFailure(failure, read, allKeys);
          }
          if (method.getName().equals("endCopy") && tryEndImport()) {
            finishImport(plan, read, readKeys, writeKeys);
          } else if (method.getName().equals("cancelCopy") && tryEndImport()) {
            pause.close();
            if (ownsTransaction) {
              connection.rollback();
            }
          }
          return result;
        });
  }

  private static boolean matchesWholeTable(ReadKey key) {
    return key instanceof ReadKey.MarkPattern mark && MarkHashes.matchesWholeTable(mark.pattern());
  }

  private static boolean isActive(Object operation, Class<?> type) throws SQLException {
    return Objects.equals(CopyInterceptor.callMethod(operation, type, "isActive"), true);
  }

  /** Returns false if the import had already ended. */
  private boolean tryEndImport() {
    if (!isImportActive) {
      return false;
    }
    isImportActive = false;
    connection.setCopyCancellation(null);
    return true;
  }

  /**
   * The imported rows now have their database locks. An undo that they obstruct cannot complete, so
   * it is enough that each current writer of {@code writeKeys} ends, with either outcome.
   */
  private void finishImport(
      ReadPlan plan, RecordedRead read, Set<ReadKey> readKeys, Set<ReadKey> writeKeys)
      throws SQLException {
    try (pause) {
      Set<ReadKey> keys = new HashSet<>(readKeys);
      keys.addAll(verifyPlan(plan));
      ReadStatus status = validator.validateRead(read, keys);
      if (status != ReadStatus.VALID) {
        throw createFailure(status);
      }
      awaitWriters(plan, writeKeys);
      if (plan.isOutdated()) {
        throw SqlErrors.createSerializationFailure(
            "the resource's declarations changed during its COPY", null);
      }
    } catch (SQLException | RuntimeException failure) {
      abortTransaction(failure);
      throw failure;
    }
    if (ownsTransaction) {
      connection.commit();
    }
  }

  private void awaitWriters(ReadPlan plan, Set<ReadKey> keys) throws SQLException {
    if (!validator.tryAwaitCurrentWriters(plan, keys)) {
      throw createFailure(ReadStatus.UNDECIDED);
    }
  }

  /** Returns the key of every writer if a view or a routine of {@code plan} has been replaced. */
  private Set<ReadKey> verifyPlan(ReadPlan plan) throws SQLException {
    participant
        .exclusionLease()
        .verifyExclusions(participant, holder, plan, /* mayBeAborted= */ false);
    SchemaClaimCheck.verifyClaims(
        participant, holder, plan.getSecondSchemas(), /* mayBeAborted= */ false);
    return plan.usesStoredCode() ? plan.readRedefinitionKeys(holder).getKeys() : Set.of();
  }

  /** Returns {@code failure}, unless a write that is undone may have caused it. */
  private SQLException validateFailure(SQLException failure, RecordedRead read, Set<ReadKey> keys)
      throws SQLException {
    ReadStatus status =
        validator.dependsOnRows(failure) ? validator.validateRead(read, keys) : ReadStatus.VALID;
    if (status == ReadStatus.VALID) {
      return failure;
    }
    SQLException replacement = createFailure(status);
    replacement.addSuppressed(failure);
    abortTransaction(replacement);
    return replacement;
  }

  private Object sendStatement() throws SQLException {
    if (!hasDriverTransaction) {
      var unused = connection.beginPhysicalUse("it ran COPY through the driver");
    }
    return starter.startCopy(physical.getAutoCommit());
  }

  /** SQL and the driver's connection can set a level that the wrapper does not know. */
  private boolean isReadCommitted() throws SQLException {
    return String.valueOf(Queries.queryString(physical, "SHOW transaction_isolation"))
        .endsWith("committed");
  }

  private static void checkNoContext() throws SQLException {
    if (TransactionContext.getCurrent() != null) {
      throw SqlErrors.createRefusal("COPY in a global transaction");
    }
  }

  private static SQLException createFailure(ReadStatus status) {
    return SqlErrors.createSerializationFailure(
        status == ReadStatus.UNDECIDED
            ? "the tables of its COPY were not free of undecided global transactions within the timeout"
            : "its COPY may have read a write that was undone",
        null);
  }

  private void abortTransaction(Exception failure) {
    pause.close();
    if (hasDriverTransaction) {
      try {
        Queries.executeSql(physical, "ROLLBACK");
      } catch (SQLException rollbackFailure) {
        failure.addSuppressed(rollbackFailure);
      }
    } else if (!connection.isAutoCommit()) {
      connection.getTransaction().abort(failure);
      endOwnTransaction(failure);
    }
  }

  private void endOwnTransaction(Exception failure) {
    pause.close();
    try {
      if (ownsTransaction) {
        connection.rollback();
      }
    } catch (SQLException rollbackFailure) {
      failure.addSuppressed(rollbackFailure);
    }
  }
}
