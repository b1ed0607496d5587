package dev.quorate.spring.internal.jdbc;

import static java.util.Objects.requireNonNull;

import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.tcc.TccStore;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.DataSourceOptions.VersionColumn;
import dev.quorate.jdbc.QuorateDataSource;
import dev.quorate.jdbc.QuorateSchema;
import dev.quorate.jdbc.internal.core.PoolWrapper;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.prepared.PreparedRepair;
import dev.quorate.jdbc.internal.proxy.MigrationConnection;
import dev.quorate.jdbc.outbox.Outbox;
import dev.quorate.jdbc.prepared.PreparedDataSource;
import dev.quorate.jdbc.tcc.JdbcTccStore;
import dev.quorate.protocol.ResourceName;
import dev.quorate.spring.internal.context.Invocation;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.springframework.jdbc.datasource.DelegatingDataSource;
import org.springframework.util.StringUtils;

/**
 * The bean that replaces a pool. It creates the wrapper of its mode after schema migration, because
 * Flyway refuses a new schema that has Quorate's tables, and because migrations may use any SQL.
 * Its target is the pool, where Spring Boot looks for metrics and connection details.
 */
public final class ManagedDataSource extends DelegatingDataSource {
  private static final ThreadLocal<Boolean> IS_UNWRAPPED = ThreadLocal.withInitial(() -> false);
  private static final ThreadLocal<Boolean> IS_SCHEMA_TOOL = ThreadLocal.withInitial(() -> false);
  private static final String BUILDER_CLASS_NAME =
      "org.springframework.boot.jdbc.DataSourceBuilder";
  private static final StackWalker STACK_WALKER =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  @FunctionalInterface
  private interface ConnectionFactory {
    Connection openConnection(DataSource source) throws SQLException;
  }

  private final QuorateClient client;
  private final ResourceName resourceName;
  private final DataSourceProperties.Mode mode;
  private final DataSourceOptions options;
  private final BooleanSupplier isMigrationPending;
  private final BooleanSupplier isMigrationRunning;
  private final Lock creationLock = new ReentrantLock();
  private final List<VersionColumn> mappedVersions = new ArrayList<>();
  private final UnaryOperator<Connection> wall;
  private volatile @Nullable DataSource wrapper;
  private volatile @Nullable ActionStorePool storePool;

  ManagedDataSource(
      DataSource pool,
      QuorateClient client,
      ResourceName resourceName,
      DataSourceProperties.Mode mode,
      DataSourceOptions options,
      BooleanSupplier isMigrationPending,
      BooleanSupplier isMigrationRunning) {
    super(pool);
    wall = DruidWall.takeFilter(pool);
    this.client = client;
    this.resourceName = resourceName;
    this.mode = mode;
    this.options = options;
    this.isMigrationPending = isMigrationPending;
    this.isMigrationRunning = isMigrationRunning;
  }

  /**
   * Runs {@code work} outside any global transaction, with connections straight from the pools. It
   * is for tables that no global transaction writes, and is permitted in strict mode too.
   */
  public static @Nullable Object callUnwrapped(Invocation work) throws Throwable {
    boolean wasUnwrapped = IS_UNWRAPPED.get();
    IS_UNWRAPPED.set(true);
    try (TransactionContext.Scope ignored = TransactionContext.join(null)) {
      return work.proceed();
    } finally {
      IS_UNWRAPPED.set(wasUnwrapped);
    }
  }

  /** Like {@link #callUnwrapped}, but changes wait for global transactions, as a migration's do. */
  public static @Nullable Object callSchemaTool(Invocation work) throws Throwable {
    boolean wasSchemaTool = IS_SCHEMA_TOOL.get();
    IS_SCHEMA_TOOL.set(true);
    try {
      return callUnwrapped(work);
    } finally {
      IS_SCHEMA_TOOL.set(wasSchemaTool);
    }
  }

  static boolean isCallUnwrapped() {
    return IS_UNWRAPPED.get();
  }

  @Override
  public Connection getConnection() throws SQLException {
    return wall.apply(openConnection(DataSource::getConnection));
  }

  @Override
  public Connection getConnection(String username, String password) throws SQLException {
    return wall.apply(openConnection(source -> source.getConnection(username, password)));
  }

  /**
   * Spring Boot 3 copies the URL for a migration's own user from {@code unwrap(DataSource.class)}.
   * Any other caller gets this bean, because it could write through the pool without an undo.
   */
  @Override
  public <T> T unwrap(Class<T> type) throws SQLException {
    return type == DataSource.class
            && STACK_WALKER.getCallerClass().getName().equals(BUILDER_CLASS_NAME)
        ? type.cast(getPool())
        : super.unwrap(type);
  }

  /** ShardingSphere reads this property of a shard by reflection. */
  public String getUrl() throws SQLException {
    try (Connection connection = getPool().getConnection()) {
      return connection.getMetaData().getURL();
    }
  }

  /** Like {@link #getUrl}. */
  public String getUsername() throws SQLException {
    try (Connection connection = getPool().getConnection()) {
      return connection.getMetaData().getUserName();
    }
  }

  /** Opens a store in this database, named {@code storeName} or else after this resource. */
  public TccStore openTccStore(@Nullable String storeName) throws SQLException {
    if (resourceName.value().equals(storeName)) {
      throw new IllegalArgumentException(
          "quorate.tcc.resource-name must differ from the data source's name " + resourceName);
    }
    return JdbcTccStore.open(
        storeName == null ? resourceName + "-tcc" : storeName, obtainStorePool(), options);
  }

  /** A copy of a subclass or of a wrapped pool would lack its behavior. */
  private synchronized DataSource obtainStorePool() {
    if (storePool == null
        && getPool().getClass().getName().equals("com.zaxxer.hikari.HikariDataSource")) {
      storePool = new ActionStorePool(getPool(), resourceName.value());
    }
    return storePool == null ? getPool() : storePool;
  }

  public Outbox openOutbox() throws SQLException {
    return options.createsTables()
        ? Outbox.open(obtainWrapper())
        : Outbox.openExisting(obtainWrapper());
  }

  /** Returns null unless the mode is prepared. It is zero until the wrapper exists. */
  public @Nullable Duration findOldestPreparedAge() {
    if (wrapper instanceof PreparedDataSource prepared) {
      return prepared.getOldestPreparedAge();
    }
    return mode == DataSourceProperties.Mode.PREPARED ? Duration.ZERO : null;
  }

  public ResourceName getResourceName() {
    return resourceName;
  }

  /** Returns whether {@code table}, which may be qualified, is declared as excluded. */
  boolean isExcluded(String table) {
    String unqualifiedName = StringUtils.unqualify(table);
    return options.excludedTables().stream()
        .anyMatch(name -> name.equalsIgnoreCase(table) || name.equalsIgnoreCase(unqualifiedName));
  }

  void addVersionColumn(VersionColumn version) {
    creationLock.lock();
    try {
      mappedVersions.add(version);
      if (wrapper instanceof QuorateDataSource undoWrapper) {
        declareVersion(undoWrapper, version);
      }
    } finally {
      creationLock.unlock();
    }
  }

  /** Returns the columns that are named like versions, and are neither configured nor mapped. */
  List<VersionColumn> listUndeclaredVersions() throws SQLException {
    creationLock.lock();
    try (Connection connection = getPool().getConnection()) {
      return QuorateSchema.listUndeclaredVersions(connection, options).stream()
          .filter(column -> !hasMappedVersion(column.table()))
          .toList();
    } finally {
      creationLock.unlock();
    }
  }

  private boolean hasMappedVersion(String table) {
    return mappedVersions.stream()
        .flatMap(
            version ->
                Stream.concat(Stream.of(version.table()), version.secondaryTables().stream()))
        .map(StringUtils::unqualify)
        .anyMatch(table::equalsIgnoreCase);
  }

  static void declareVersion(QuorateDataSource target, VersionColumn version) {
    target.addVersionColumn(
        version.table(), version.column(), version.secondaryTables().toArray(String[]::new));
  }

  /** Returns the wrapper. Its creation starts phase two. */
  DataSource obtainWrapper() throws SQLException {
    DataSource existing = wrapper;
    if (existing != null) {
      return existing;
    }
    creationLock.lock();
    try {
      if (wrapper == null && mode == DataSourceProperties.Mode.PREPARED) {
        wrapper = PreparedDataSource.wrap(client, resourceName.value(), getPool(), options);
      } else if (wrapper == null) {
        QuorateDataSource created =
            QuorateDataSource.wrap(client, resourceName.value(), getPool(), options);
        mappedVersions.forEach(version -> declareVersion(created, version));
        wrapper = created;
      }
      return wrapper;
    } finally {
      creationLock.unlock();
    }
  }

  /**
   * Precedes a migration, whose DDL would wait for the branches that a former instance prepared.
   */
  void startPhaseTwoIfPrepared() throws SQLException {
    if (mode == DataSourceProperties.Mode.PREPARED && wrapper == null && hasPreparedBranches()) {
      obtainWrapper();
    }
  }

  /**
   * The migration may create the account or the schema. The later start repeats any other failure.
   */
  private boolean hasPreparedBranches() {
    try {
      return PreparedRepair.hasPreparedBranches(getPool(), resourceName.value());
    } catch (SQLException failure) {
      LoggerFactory.getLogger(ManagedDataSource.class)
          .debug("Phase two of {} starts after the migration", resourceName, failure);
      return false;
    }
  }

  /** Precedes a migration that waits for undo records, which no other instance may be applying. */
  void startPendingPhaseTwo() throws SQLException {
    if (wrapper == null
        && MigrationConnection.findResourceDialect(getPool()) != null
        && MigrationConnection.hasUndoRecords(getPool())) {
      obtainWrapper();
    }
  }

  int getFormatVersion() {
    return client.getFormatVersion();
  }

  Duration getLockWaitTimeout() {
    return options.lockWaitTimeout();
  }

  void closeWrapper() {
    if (wrapper instanceof QuorateDataSource undoWrapper) {
      undoWrapper.close();
    } else if (wrapper instanceof PreparedDataSource prepared) {
      prepared.close();
    }
    if (storePool != null) {
      storePool.closeOverflowPool();
    }
    if (options.phaseTwoDataSource() != null) {
      PhaseTwoPools.closePool(options.phaseTwoDataSource());
    }
  }

  /** Returns the pool or the wrapper, whichever the calling thread must use. */
  DataSource selectSource() throws SQLException {
    return (IS_UNWRAPPED.get() || isMigrationPending.getAsBoolean())
            && TransactionContext.getCurrent() == null
        ? getPool()
        : obtainWrapper();
  }

  /** Makes a migration wait for the global transactions of other instances and of earlier runs. */
  private Connection openConnection(ConnectionFactory factory) throws SQLException {
    DataSource source = selectSource();
    startPhaseTwoIfPrepared();
    Dialect dialect =
        (source instanceof PoolWrapper || (IS_UNWRAPPED.get() && !IS_SCHEMA_TOOL.get()))
            ? null
            : MigrationConnection.findResourceDialect(source);
    if (dialect == null) {
      return openSourceConnection(factory, source);
    } else if (!IS_SCHEMA_TOOL.get() && !isMigrationRunning.getAsBoolean()) {
      return factory.openConnection(obtainWrapper()); // Another bean precedes the migration.
    }
    startPendingPhaseTwo();
    Connection pooled = openSourceConnection(factory, source);
    Connection migration =
        MigrationConnection.wrapConnection(
            source, pooled, dialect, options.lockWaitTimeout(), getFormatVersion());
    return IS_SCHEMA_TOOL.get()
        ? SchemaToolConnection.wrapConnection(pooled, migration)
        : migration;
  }

  private Connection openSourceConnection(ConnectionFactory factory, DataSource source)
      throws SQLException {
    Connection connection = factory.openConnection(source);
    return !(source instanceof PoolWrapper) && isMigrationPending.getAsBoolean()
        ? ConnectionEviction.wrapForEviction(connection, source)
        : connection;
  }

  private DataSource getPool() {
    return requireNonNull(getTargetDataSource());
  }
}
