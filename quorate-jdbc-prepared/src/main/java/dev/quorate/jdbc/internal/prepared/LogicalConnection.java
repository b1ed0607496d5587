package dev.quorate.jdbc.internal.prepared;

import dev.quorate.client.QuorateException;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.internal.participant.OpenBranches;
import dev.quorate.jdbc.QuorateConnection;
import dev.quorate.jdbc.internal.core.EventRow;
import dev.quorate.jdbc.internal.core.LastValueGuard;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.SqlStates;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The application's connection. Inside a global transaction it uses the connection of that
 * context's branch, and otherwise one of its own. One thread at a time uses it.
 */
public final class LogicalConnection implements InvocationHandler {
  private static final Object[] NO_ARGUMENTS = {};

  private final PreparedResource resource;
  private final PreparedConnection proxy;
  private final Map<String, DriverCall> settings = new LinkedHashMap<>();
  private final Set<StatementHandler> statements = new HashSet<>();
  private final PendingEvents events = new PendingEvents();
  private final LastValueGuard lastValueGuard = new LastValueGuard();
  private @Nullable LocalTarget localTarget;
  private @Nullable LocalTransaction transaction;
  private boolean isAutoCommit;
  private boolean isReadOnly;
  private int isolation;
  private volatile boolean isClosed;

  /** Whose driver connection the application has unwrapped, and may use at any time. */
  private @Nullable Target exposedTarget;

  private LogicalConnection(PreparedResource resource) {
    this.resource = resource;
    isAutoCommit = resource.database().isAutoCommitDefault;
    isReadOnly = resource.database().isReadOnlyDefault;
    isolation = resource.database().defaultIsolation;
    proxy =
        (PreparedConnection)
            Proxy.newProxyInstance(
                PreparedConnection.class.getClassLoader(),
                new Class<?>[] {PreparedConnection.class},
                this);
  }

  /** Returns a connection that borrows from the pool at its first use. */
  public static Connection openConnection(PreparedResource resource) {
    return new LogicalConnection(resource).proxy;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // It implements equals of the proxy.
  public @Nullable Object invoke(
      Object self, Method method, @Nullable Object @Nullable [] arguments) throws SQLException {
    DriverCall call = new DriverCall(method, arguments == null ? NO_ARGUMENTS : arguments);
    return switch (method.getName()) {
      case "equals" -> self == call.arguments()[0];
      case "hashCode" -> System.identityHashCode(self);
      case "toString" -> "a connection to resource " + resource.handle().getName();
      case "createOutboxDatabase" -> new PreparedOutboxDatabase(resource);
      case "isClosed" -> isClosed;
      case "close", "abort" -> {
        closeConnection();
        yield null;
      }
      case "isValid" -> !isClosed && Boolean.TRUE.equals(callTarget(call));
      default -> invokeOpen(call);
    };
  }

  /** Returns null unless {@code connection} is one of these, or delegates to one. */
  static @Nullable LogicalConnection findConnection(Connection connection) throws SQLException {
    return connection.isWrapperFor(PreparedConnection.class)
        ? (LogicalConnection)
            Proxy.getInvocationHandler(connection.unwrap(PreparedConnection.class))
        : null;
  }

  PreparedResource getResource() {
    return resource;
  }

  void addEvent(EventRow row) throws SQLException {
    checkOpen();
    if (!isAutoCommit) {
      // It begins the local transaction in the caller's scope.
      executeCall(DriverCall.BORROW, StatementEffects.WRITE);
    }
    events.addEvent(row);
    if (isAutoCommit) {
      insertEvents();
    }
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Returns the latest call of each setter of a session's setting, by the setter's name. */
  Map<String, DriverCall> getSettings() {
    return settings;
  }

  StatementEffects scanSql(String sql) {
    return resource.database().dialect.scanSql(sql);
  }

  /** Precedes each execution of {@code sql}, or its addition to a batch. */
  void checkExecution(Target target, String sql) throws SQLException {
    if (!events.isEmpty()
        && (TransactionStatements.controlsTransaction(sql)
            || (!resource.database().dialect.abortsOnFailure()
                && TransactionStatements.commitsImplicitly(sql)))) {
      throw SqlStates.createRefusal(
          "a savepoint, commit or rollback as SQL, or a statement that commits implicitly, in a local transaction that has published an event; publish it afterwards");
    }
    if (lastValueGuard.hasEvent()
        && scanSql(sql).readsDiagnostics()
        && sql.toLowerCase(Locale.ROOT).contains("lastval")
        && lastValueGuard.mayReturnEventNumber(proxy)) {
      throw SqlStates.createRefusal(EventRow.LAST_VALUE_CONSTRUCT);
    }
    String savepoint = TransactionStatements.findRollbackSavepoint(sql);
    if (savepoint != null && !savepoint.equals(TransactionStatements.findNewSavepoint(sql))) {
      target.checkSavepointRollback(transaction, savepoint);
    }
    if (target instanceof LocalTarget local && TransactionStatements.beginsTransaction(sql)) {
      local.recordSqlTransaction();
    }
  }

  /** Like {@link #executeStatement}, for one whose text is {@code sql}. */
  @Nullable Object executeSql(
      Target target,
      String sql,
      StatementEffects effects,
      Statement statement,
      Target.Execution execution)
      throws SQLException {
    checkExecution(target, sql);
    Object result = executeStatement(target, effects, statement, execution);
    recordSavepoint(TransactionStatements.findNewSavepoint(sql));
    recordSavepointRollback(TransactionStatements.findRollbackSavepoint(sql));
    return result;
  }

  Connection getProxy() {
    return proxy;
  }

  void removeStatement(StatementHandler statement) {
    statements.remove(statement);
  }

  /** Runs a statement that was created on {@code target}. */
  @Nullable Object executeStatement(
      Target target,
      StatementEffects effects,
      @Nullable Statement statement,
      Target.Execution execution)
      throws SQLException {
    BranchTarget branch = findBranch();
    if (transaction != null && transaction.isImplicit && !transaction.target.equals(target)) {
      endTransaction(/* commits= */ false);
    }
    LocalTransaction current = transaction;
    if (!target.equals(branch != null ? branch : localTarget)
        || (current != null && !current.target.equals(target))) {
      String construct =
          "a statement or a local transaction that spans the start or the end of a global transaction. Begin the local transaction, and create its statements, inside the global one";
      throw branch != null ? branch.refuse(construct) : SqlStates.createRefusal(construct);
    }
    if (current == null) {
      current = new LocalTransaction(this, target, isAutoCommit, isolation, isReadOnly);
      transaction = isAutoCommit ? null : current;
    }
    current.isImplicit = false;
    if (effects.access().mayWrite()) {
      lastValueGuard.recordWrite();
    }
    try {
      return target.executeStatement(current, effects, statement, execution);
    } catch (SQLException failure) {
      if (!events.isEmpty()
          && target instanceof LocalTarget local
          && local.hasRolledBack(failure)) {
        events.clearEvents();
      }
      throw failure;
    }
  }

  private @Nullable Object invokeOpen(DriverCall call) throws SQLException {
    checkOpen();
    String name = call.method().getName();
    return switch (name) {
      case "getAutoCommit" -> isAutoCommit;
      case "isReadOnly" -> isReadOnly;
      case "getTransactionIsolation" -> isolation;
      case "getWarnings", "clearWarnings" -> transaction == null ? null : callTarget(call);
      case "beginRequest", "endRequest" -> null;
      case "createStatement", "prepareStatement", "prepareCall" -> createStatement(call);
      case "getMetaData" -> wrapMetadata(Objects.requireNonNull(callTarget(call)));
      case "isWrapperFor" -> isWrapperFor(call);
      case "unwrap" -> unwrapConnection(call);
      case "releaseSavepoint" -> executeCall(call, StatementEffects.SAVEPOINT);
      case "setSavepoint" -> {
        Object savepoint = Objects.requireNonNull(executeCall(call, StatementEffects.SAVEPOINT));
        recordSavepoint(savepoint);
        if (call.arguments().length > 0 && call.arguments()[0] instanceof String savepointName) {
          recordSavepoint(savepointName.toLowerCase(Locale.ROOT));
        }
        events.recordSavepoint(savepoint);
        yield savepoint;
      }
      case "setAutoCommit", "setReadOnly", "setTransactionIsolation", "commit", "rollback" -> {
        controlTransaction(call);
        beginImplicitTransaction();
        yield null;
      }
      case "setSchema", "setCatalog", "setNetworkTimeout", "setHoldability", "setTypeMap" -> {
        changeSetting(name, call);
        yield null;
      }
      default -> callTarget(call);
    };
  }

  private void controlTransaction(DriverCall call) throws SQLException {
    switch (call.method().getName()) {
      case "setAutoCommit" -> {
        boolean newValue = (Boolean) call.getArgument(0);
        if (newValue && !isAutoCommit) {
          endTransaction(/* commits= */ true);
        }
        isAutoCommit = newValue;
        if (newValue && localTarget != null) {
          localTarget.enableAutoCommit();
        }
        if (newValue
            && exposedTarget != null
            && exposedTarget.equals(localTarget)
            && findBranch() == null) {
          // It passes the mode on to the driver.
          executeCall(DriverCall.BORROW, StatementEffects.NONE);
        }
      }
      case "setReadOnly" -> isReadOnly = (Boolean) call.getArgument(0);
      case "setTransactionIsolation" -> isolation = (Integer) call.getArgument(0);
      default -> {
        if (isAutoCommit) {
          throw new SQLException("The connection is in autocommit mode", "25000");
        } else if (call.arguments().length == 0) {
          endTransaction(call.method().getName().equals("commit"));
        } else {
          selectTarget().checkSavepointRollback(transaction, call.getArgument(0));
          executeCall(call, StatementEffects.SAVEPOINT);
          recordSavepointRollback(call.getArgument(0));
          events.rollBackTo(call.getArgument(0));
        }
      }
    }
  }

  /** A setting takes effect before the next call, or at once if the driver may be used directly. */
  private void changeSetting(String setter, DriverCall call) throws SQLException {
    DriverCall previous = settings.put(setter, call);
    BranchTarget branch = findBranch();
    try {
      if (branch == null && localTarget != null) {
        localTarget.callConnection(DriverCall.BORROW, settings);
      } else if (branch != null && branch.equals(exposedTarget) && branch.isOpen()) {
        branch.callConnection(DriverCall.BORROW, settings);
      }
    } catch (SQLException failure) {
      settings.compute(setter, (unusedSetter, unusedCall) -> previous);
      throw failure;
    }
  }

  private void recordSavepoint(@Nullable Object savepoint) {
    if (savepoint != null && transaction != null) {
      transaction.savepoints.put(
          savepoint,
          new LocalTransaction.SavepointState(
              transaction.hasPartialWrite, transaction.target.getReadRowCount()));
    }
  }

  private void recordSavepointRollback(@Nullable Object savepoint) {
    if (savepoint != null && transaction != null) {
      LocalTransaction.SavepointState state = transaction.savepoints.get(savepoint);
      transaction.hasPartialWrite &= state == null || state.hasPartialWrite();
      transaction.target.recordSavepointRollback(state == null ? 0 : state.readRowCount());
    }
  }

  private void checkOpen() throws SQLException {
    if (isClosed) {
      throw new SQLException("The connection is closed", "08003");
    }
  }

  private void insertEvents() throws SQLException {
    HiddenEvents hiddenEvents = resource.database().hiddenEvents;
    String tableSql = new PreparedOutboxDatabase(resource).quoteTable(EventRow.TABLE_NAME);
    TransactionContext context = TransactionContext.getCurrent();
    boolean announces = hiddenEvents.usesLocks() && context != null;
    boolean isPostgresql = resource.database().dialect.abortsOnFailure();
    // Unlike LAST_INSERT_ID(), this is not refused after a statement of another connection.
    String savedKey = isPostgresql ? null : Queries.queryString(proxy, "SELECT @@last_insert_id");
    PendingEvents.SequenceNumbers numbers =
        events.insertEvents(proxy, tableSql, findTransactionId(context), isPostgresql);
    if (numbers != null) {
      lastValueGuard.recordEvent(numbers.lastNumber());
      if (announces) {
        hiddenEvents.announceEvents(proxy, numbers.firstByKeyHash());
      }
    }
    if (savedKey != null) {
      Queries.executeSql(proxy, "DO LAST_INSERT_ID(" + savedKey + ")");
    }
  }

  /**
   * Returns 0 for a local transaction, and after a refused begin, which the insert then reports.
   */
  private static long findTransactionId(@Nullable TransactionContext context) {
    try {
      return context == null ? 0 : context.getTransactionId();
    } catch (QuorateException refusal) {
      return 0;
    }
  }

  private void endTransaction(boolean commits) throws SQLException {
    if (commits && !events.isEmpty()) {
      if (transaction != null) {
        transaction.isCommitting = true;
      }
      try {
        insertEvents();
      } catch (SQLException failure) {
        endTransaction(/* commits= */ false);
        throw failure;
      }
    }
    events.clearEvents();
    LocalTransaction current = transaction;
    transaction = null;
    if (current != null && commits) {
      current.target.commitTransaction(current);
    } else if (current != null) {
      current.target.rollBackTransaction(current);
    }
  }

  private Statement createStatement(DriverCall call) throws SQLException {
    Target target = selectTarget();
    String sql =
        call.arguments().length > 0 && call.arguments()[0] instanceof String text ? text : "";
    TransactionStatements.checkStatement(target, sql);
    StatementHandler handler =
        new StatementHandler(
            this,
            target,
            sql,
            (Statement) Objects.requireNonNull(target.callConnection(call, settings)));
    statements.add(handler);
    return handler.createProxy(call.method().getReturnType());
  }

  /** Only its target may commit or close the pooled connection. */
  private Object wrapMetadata(Object metadata) throws SQLException {
    Target target = transaction != null ? transaction.target : selectTarget();
    return Proxy.newProxyInstance(
        PreparedConnection.class.getClassLoader(),
        new Class<?>[] {DatabaseMetaData.class},
        (self, method, arguments) ->
            method.getName().equals("getConnection")
                ? proxy
                : ResultSetHandler.wrapResult(
                    this,
                    target,
                    null,
                    new DriverCall(method, arguments == null ? NO_ARGUMENTS : arguments)
                        .invokeOn(metadata),
                    null));
  }

  private boolean isWrapperFor(DriverCall call) throws SQLException {
    Class<?> type = (Class<?>) call.getArgument(0);
    return type.isInstance(proxy)
        || (type != QuorateConnection.class && Boolean.TRUE.equals(callTarget(call)));
  }

  /** The driver's own API, such as COPY, needs an open transaction to take part in it. */
  private @Nullable Object unwrapConnection(DriverCall call) throws SQLException {
    if (((Class<?>) call.getArgument(0)).isInstance(proxy)) {
      return proxy;
    }
    Target target = selectTarget();
    return exposeDriver(target, () -> target.callConnection(call, settings));
  }

  /** Returns the result of {@code unwrapping}, which is one of the driver's own objects. */
  @Nullable Object exposeDriver(Target target, Target.Execution unwrapping) throws SQLException {
    Object driverObject = executeStatement(target, StatementEffects.DRIVER_CALL, null, unwrapping);
    target.recordExposure(this);
    exposedTarget = target;
    return driverObject;
  }

  /** Makes the next commit or rollback cover what the application does through the driver. */
  private void beginImplicitTransaction() throws SQLException {
    if (exposedTarget == null || transaction != null || isAutoCommit) {
      return;
    }
    BranchTarget branch = findBranch();
    if (exposedTarget.equals(branch != null ? branch : localTarget)
        && (branch == null || branch.isOpen())) {
      executeCall(DriverCall.BORROW, StatementEffects.DRIVER_CALL);
      Objects.requireNonNull(transaction).isImplicit = true;
    }
  }

  /** Precedes a call that writes without an execution. */
  void beginUnlessAutoCommit(Target target) throws SQLException {
    if (!isAutoCommit) {
      executeStatement(target, StatementEffects.DRIVER_CALL, null, () -> null);
    }
  }

  /** Runs a call of the connection as a statement of the local transaction. */
  private @Nullable Object executeCall(DriverCall call, StatementEffects effects)
      throws SQLException {
    if (isAutoCommit && call.method().getName().endsWith("Savepoint")) {
      throw new SQLException("A savepoint needs a connection without autocommit", "25000");
    }
    Target target = selectTarget();
    return executeStatement(target, effects, null, () -> target.callConnection(call, settings));
  }

  private @Nullable Object callTarget(DriverCall call) throws SQLException {
    Target target = transaction != null ? transaction.target : selectTarget();
    return target.callConnection(call, settings);
  }

  private Target selectTarget() throws SQLException {
    BranchTarget branch = findBranch();
    if (branch == null) {
      if (localTarget == null) {
        localTarget = new LocalTarget(resource);
      }
      return localTarget;
    }
    // A request that held two connections could exhaust the pool while it waits for the second.
    if (transaction == null && statements.isEmpty()) {
      releaseLocalTarget();
    }
    return branch;
  }

  private @Nullable BranchTarget findBranch() {
    TransactionContext context = TransactionContext.getCurrent();
    if (context == null) {
      return null;
    }
    return (BranchTarget)
        OpenBranches.getBranch(
            context, resource.handle(), () -> new BranchTarget(resource, context));
  }

  private void closeConnection() throws SQLException {
    if (isClosed) {
      return;
    }
    isClosed = true;
    try {
      for (StatementHandler statement : List.copyOf(statements)) {
        statement.closeStatement();
      }
    } finally {
      try {
        endTransaction(/* commits= */ false);
      } finally {
        releaseLocalTarget();
      }
    }
  }

  private void releaseLocalTarget() throws SQLException {
    LocalTarget target = localTarget;
    localTarget = null;
    if (target != null) {
      target.close();
    }
  }
}
