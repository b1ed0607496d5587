package dev.quorate.jdbc.tcc;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.tcc.BranchRecord;
import dev.quorate.client.tcc.CallbackFailure;
import dev.quorate.client.tcc.TccStore;
import dev.quorate.client.tcc.TccStoreException;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.QuorateConnection;
import dev.quorate.jdbc.internal.core.BranchPredicate;
import dev.quorate.jdbc.internal.core.DatabaseGuard;
import dev.quorate.jdbc.internal.core.DurabilityCheck;
import dev.quorate.jdbc.internal.product.CoreDialect;
import dev.quorate.jdbc.internal.product.DatabaseProduct;
import dev.quorate.jdbc.internal.product.FailureKind;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.Queries.RowMapper;
import dev.quorate.jdbc.internal.product.ServerInspector;
import dev.quorate.jdbc.internal.product.StandbyWaits;
import dev.quorate.protocol.ResourceName;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps branches in {@code quorate_tcc_branch} and the term in {@code quorate_tcc_resource}. Every
 * statement commits by itself, so no database lock is held while a callback runs.
 */
public final class JdbcTccStore implements TccStore {
  /** Ends the wait on a half-open connection. Every statement touches a few short rows. */
  private static final int NETWORK_TIMEOUT_MS = 5_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(JdbcTccStore.class);
  private static final String MISSING_FAILURE_TABLE_MESSAGE =
      "Without the table quorate_tcc_failure, a failing callback is retried every second and cannot be listed."
          + " Create it from `quorate schema`, and restart the instances";
  private static final long MAX_CLOCK_SAMPLE_AGE_MS = 1_000;
  private static final int MAX_EXECUTION_COUNT = 32;

  private static final Pattern TABLE_NAME = Pattern.compile("quorate_tcc_\\w+");
  private static final String DELETE_BARRIERS_SQL =
      "DELETE FROM quorate_tcc_branch WHERE resource_name = ? AND try_state = 'BARRIER' AND ";
  private static final String SELECT_SQL =
      "SELECT * FROM quorate_tcc_branch WHERE resource_name = ? AND ";
  private static final String VERSION_PREDICATE =
      " WHERE resource_name = ? AND transaction_id = ? AND branch_id = ? AND version = ?";
  private static final String TERM_SQL =
      "SELECT term FROM quorate_tcc_resource WHERE resource_name = ?";
  private static final String INSERT_SQL =
      "INSERT INTO quorate_tcc_branch (%s, resource_name, transaction_id,"
              .formatted(String.join(", ", TccTables.MUTABLE_COLUMNS))
          + " sequence_number, action_name, request, branch_id) VALUES ("
          + "?, ".repeat(12)
          + "?)";
  private static final String REPLACE_SQL =
      "UPDATE quorate_tcc_branch SET %s = ?%s AND (%s) <= ?"
          .formatted(String.join(" = ?, ", TccTables.MUTABLE_COLUMNS), VERSION_PREDICATE, TERM_SQL);

  /** The database's time, and {@link System#nanoTime} before the query. */
  private record ClockSample(long timeMs, long startNanos) {
    long getAgeMs() {
      return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }
  }

  private final ResourceName resourceName;
  private final String name;
  private final DataSource pool;
  private final CoreDialect dialect;
  private final Map<String, String> tableSqlByName;
  private final boolean checksDurability;
  private final String timeSql;
  private final @Nullable FailureTable failures;
  private volatile @Nullable DatabaseGuard guard;
  private volatile @Nullable ClockSample clockSample;

  private JdbcTccStore(
      ResourceName resourceName,
      DataSource pool,
      CoreDialect dialect,
      Map<String, String> tableSqlByName,
      ServerInspector inspector,
      boolean checksDurability) {
    this.checksDurability = checksDurability;
    this.timeSql = "SELECT " + inspector.getTimeSql();
    this.resourceName = resourceName;
    this.name = resourceName.value();
    this.pool = pool;
    this.dialect = dialect;
    this.tableSqlByName = tableSqlByName;
    failures =
        tableSqlByName.containsKey(TccTables.FAILURE_TABLE_NAME)
            ? new FailureTable(this, name)
            : null;
  }

  /** Opens the store with the default options. */
  public static JdbcTccStore open(String resourceName, DataSource pool) throws SQLException {
    return open(resourceName, pool, DataSourceOptions.DEFAULTS);
  }

  /**
   * Opens the store in the default schema of {@code pool}.
   *
   * @param pool a plain connection pool, not a {@code QuorateDataSource}: a rollback must not undo
   *     the records that its cancels need
   * @param options only the durability check and the creation of tables apply
   */
  public static JdbcTccStore open(String resourceName, DataSource pool, DataSourceOptions options)
      throws SQLException {
    ResourceName validName = new ResourceName(resourceName);
    return runInAutocommit(
        pool,
        connection -> {
          CoreDialect dialect = prepareDatabase(connection, validName, options);
          return new JdbcTccStore(
              validName,
              pool,
              dialect,
              TccTables.resolveTables(connection, dialect),
              DatabaseProduct.findProduct(connection.getMetaData()).getServerInspector(),
              options.checksDurability());
        });
  }

  /** Returns the idempotent DDL of the store's tables, for a name that QuorateSchema lists. */
  public static List<String> getSchemaStatements(String dialectName) {
    return TccTables.getSchemaStatements(dialectName);
  }

  @Override
  public ResourceName getResourceName() {
    return resourceName;
  }

  @Override
  public void registerCluster(String clusterId) {
    insertRow(
        "INSERT INTO quorate_tcc_resource (resource_name, cluster_id, format_version, term)"
            + " VALUES (?, ?, ?, 0)",
        List.of(name, clusterId, TccTables.FORMAT_VERSION));
    String expected = describeIdentity(clusterId, TccTables.FORMAT_VERSION);
    String stored =
        queryResource(
            "SELECT cluster_id, format_version FROM quorate_tcc_resource WHERE resource_name = ?",
            row -> describeIdentity(row.getString(1), row.getInt(2)));
    if (!stored.equals(expected)) {
      throw new TccStoreException(
          "quorate_tcc_resource has %s for %s, but %s is expected"
              .formatted(stored, name, expected),
          null);
    }
  }

  @Override
  public @Nullable String findClusterId() {
    return queryRows(
            "SELECT cluster_id FROM quorate_tcc_resource WHERE resource_name = ?",
            List.of(name),
            row -> row.getString(1))
        .stream()
        .findAny()
        .orElse(null);
  }

  @Override
  public void claimDatabase(QuorateClient client) {
    if (failures == null) {
      LOGGER.warn(MISSING_FAILURE_TABLE_MESSAGE);
    }
    guard =
        useConnection(
            connection -> {
              DatabaseGuard created =
                  new DatabaseGuard(
                      client,
                      resourceName,
                      "quorate_tcc_branch",
                      "quorate_tcc_resource",
                      dialect,
                      connection.getMetaData(),
                      unused -> {});
              try {
                created.verifyConnection(connection);
              } catch (SQLTransientException failure) {
                created.deferClaim(connection, failure);
              }
              if (checksDurability) {
                created.monitorDurability(pool, dialect);
              }
              return created;
            });
  }

  @Override
  public void applyBinding(PhaseTwoBatch.Binding binding) {
    DatabaseGuard current = guard;
    if (current != null && !current.isCurrent(binding)) {
      useConnection(
          connection -> {
            current.applyBinding(connection, binding);
            return true;
          });
    }
  }

  @Override
  public void deleteBarriers(List<PhaseTwoBatch.EndedBranch> branches) {
    for (BranchPredicate predicate : BranchPredicate.splitBranches(branches)) {
      List<Object> parameters = new ArrayList<>(List.of(name));
      parameters.addAll(predicate.parameters());
      updateRow(DELETE_BARRIERS_SQL + predicate.sql(), parameters);
    }
  }

  @Override
  public long raiseTerm(long term) {
    long storedTerm = queryResource(TERM_SQL, row -> row.getLong(1));
    if (storedTerm >= term) {
      return storedTerm;
    }
    updateRow(
        makeDurable(
            "UPDATE quorate_tcc_resource SET term = ? WHERE resource_name = ? AND term < ?"),
        List.of(term, name, term));
    return queryResource(TERM_SQL, row -> row.getLong(1));
  }

  @Override
  public void checkDurability() {
    DatabaseGuard current = guard;
    if (current == null) {
      return;
    }
    try {
      current.checkDurability(null);
    } catch (SQLException refusal) {
      throw new TccStoreException(String.valueOf(refusal.getMessage()), refusal);
    }
  }

  @Override
  public boolean insertRecord(BranchRecord record) {
    List<@Nullable Object> parameters = new ArrayList<>(TccTables.listMutableValues(record));
    parameters.addAll(List.of(name, record.transactionId()));
    parameters.addAll(
        List.of(record.sequenceNumber(), record.actionName(), record.request().getBytes(UTF_8)));
    parameters.add(record.branchId());
    return insertRow(makeDurable(INSERT_SQL), parameters);
  }

  @Override
  public List<BranchRecord> readRecords(long transactionId) {
    return queryRows(
        SELECT_SQL + "transaction_id = ? ORDER BY sequence_number, branch_id",
        List.of(name, transactionId),
        TccTables::readRecord);
  }

  @Override
  public int readLastSequenceNumber(long transactionId) {
    return queryRows(
            "SELECT MAX(sequence_number) FROM quorate_tcc_branch WHERE resource_name = ? AND transaction_id = ?",
            List.of(name, transactionId),
            row -> row.getInt(1))
        .get(0);
  }

  @Override
  public long readTimeMs() {
    ClockSample sample = clockSample;
    if (sample != null && sample.getAgeMs() < MAX_CLOCK_SAMPLE_AGE_MS) {
      return sample.timeMs + sample.getAgeMs();
    }
    long startNanos = System.nanoTime();
    long timeMs = queryRows(timeSql, List.of(), row -> (long) (row.getDouble(1) * 1_000)).get(0);
    clockSample = new ClockSample(timeMs, startNanos);
    return timeMs;
  }

  @Override
  public List<BranchRecord> readDueRecords(long nowMs, int limit) {
    return readDueRecords(nowMs, limit, List.of());
  }

  @Override
  public List<BranchRecord> readDueRecords(long nowMs, int limit, List<String> busyActionNames) {
    List<Object> parameters = new ArrayList<>(List.of(name, nowMs, nowMs));
    parameters.addAll(busyActionNames);
    parameters.add(limit);
    return queryRows(
        SELECT_SQL
            + "repeat_time_ms <= ? AND lease_expiry_ms <= ?"
            + " AND action_name <> ?".repeat(busyActionNames.size())
            + " ORDER BY repeat_time_ms LIMIT ?",
        parameters,
        TccTables::readRecord);
  }

  @Override
  public boolean replaceRecord(BranchRecord record, long term) {
    List<@Nullable Object> parameters = new ArrayList<>(TccTables.listMutableValues(record));
    parameters.addAll(
        List.of(name, record.transactionId(), record.branchId(), record.version() - 1, name, term));
    return updateRow(makeDurable(REPLACE_SQL), parameters);
  }

  @Override
  public boolean deleteRecord(BranchRecord record) {
    return updateRow(
        "DELETE FROM quorate_tcc_branch" + VERSION_PREDICATE,
        List.of(name, record.transactionId(), record.branchId(), record.version()));
  }

  @Override
  public @Nullable CallbackFailure findFailure(BranchRecord record) {
    return failures == null ? null : failures.findFailure(record);
  }

  @Override
  public void saveFailure(BranchRecord record, CallbackFailure failure) {
    if (failures != null) {
      failures.saveFailure(record, failure);
    }
  }

  @Override
  public void deleteFailure(BranchRecord record) {
    if (failures != null) {
      failures.deleteFailure(record);
    }
  }

  /** Returns the operator's view of the failing callbacks. It fails if their table is missing. */
  public FailureTable getFailures() {
    if (failures == null) {
      throw new TccStoreException(MISSING_FAILURE_TABLE_MESSAGE, null);
    }
    return failures;
  }

  private static CoreDialect prepareDatabase(
      Connection connection, ResourceName name, DataSourceOptions options) throws SQLException {
    if (connection.isWrapperFor(QuorateConnection.class)) {
      throw new IllegalArgumentException("pool must be the pool itself, not a QuorateDataSource");
    }
    DatabaseProduct product = DatabaseProduct.findProduct(connection.getMetaData());
    CoreDialect dialect = product.readDialect(connection);
    if (options.checksDurability()) {
      DurabilityCheck.checkDatabase(connection, dialect, name);
    }
    TccTables.ensureTables(connection, dialect, product.getName(), options.createsTables());
    return dialect;
  }

  private static String describeIdentity(String clusterId, int formatVersion) {
    return "cluster " + clusterId + " and format version " + formatVersion;
  }

  private <T> T queryResource(String sql, RowMapper<T> mapper) {
    return queryRows(sql, List.of(name), mapper).stream()
        .findAny()
        .orElseThrow(() -> new TccStoreException("quorate_tcc_resource lacks " + name, null));
  }

  boolean insertRow(String sql, List<? extends @Nullable Object> parameters) {
    try {
      return updateRow(sql, parameters);
    } catch (TccStoreException failure) {
      if (failure.getCause() instanceof SQLException cause
          && dialect.classifyFailure(cause) == FailureKind.DUPLICATE_KEY) {
        return false;
      }
      throw failure;
    }
  }

  private boolean updateRow(String sql, List<? extends @Nullable Object> parameters) {
    return updateRows(sql, parameters) == 1;
  }

  int updateRows(String sql, List<? extends @Nullable Object> parameters) {
    return runStatement(sql, parameters, PreparedStatement::executeUpdate);
  }

  <T> List<T> queryRows(
      String sql, List<? extends @Nullable Object> parameters, RowMapper<T> mapper) {
    return runStatement(
        sql,
        parameters,
        statement -> {
          try (ResultSet rows = statement.executeQuery()) {
            List<T> results = new ArrayList<>();
            while (rows.next()) {
              results.add(mapper.mapRow(rows));
            }
            return results;
          }
        });
  }

  private <T> T runStatement(
      String sql,
      List<? extends @Nullable Object> parameters,
      SqlFunction<PreparedStatement, T> execution) {
    return useConnection(
        connection -> {
          DatabaseGuard current = guard;
          if (current != null) {
            current.verifyConnection(connection);
          }
          T result;
          try (PreparedStatement statement = connection.prepareStatement(qualifyTables(sql))) {
            for (int index = 0; index < parameters.size(); index++) {
              statement.setObject(index + 1, parameters.get(index));
            }
            result = executeWithRetries(statement, execution);
            StandbyWaits.checkStatement(statement);
          }
          // A pooler may have changed the server since the first verification.
          if (current != null) {
            current.verifyConnection(connection);
          }
          return result;
        });
  }

  /** An autocommit statement has no effect after 40001, which a SERIALIZABLE pool can cause. */
  private static <T> T executeWithRetries(
      PreparedStatement statement, SqlFunction<PreparedStatement, T> execution)
      throws SQLException {
    for (int executionCount = 1; ; executionCount++) {
      try {
        return execution.apply(statement);
      } catch (SQLException failure) {
        if (!Objects.equals(failure.getSQLState(), "40001")
            || executionCount == MAX_EXECUTION_COUNT) {
          throw failure;
        }
      }
      // The failure can repeat until the conflicting transaction has finished its commit.
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(executionCount));
    }
  }

  /** Makes the last parameter of {@code sql} override a session's asynchronous commit. */
  private String makeDurable(String sql) {
    int index = sql.lastIndexOf('?');
    return sql.substring(0, index) + dialect.formatDurableValue("?") + sql.substring(index + 1);
  }

  /** The pool may select another default schema on each borrow. */
  private String qualifyTables(String sql) {
    return TABLE_NAME
        .matcher(sql)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(
                    Objects.requireNonNull(tableSqlByName.get(match.group()))));
  }

  private <T> T useConnection(SqlFunction<Connection, T> work) {
    try {
      return runInAutocommit(
          pool,
          connection -> {
            int poolTimeoutMs = connection.getNetworkTimeout();
            connection.setNetworkTimeout(Runnable::run, NETWORK_TIMEOUT_MS);
            try {
              return work.apply(connection);
            } catch (SQLException failure) {
              closeIfOnWrongServer(connection, failure);
              throw failure;
            } finally {
              if (!connection.isClosed()) {
                connection.setNetworkTimeout(Runnable::run, poolTimeoutMs);
              }
            }
          });
    } catch (SQLException failure) {
      throw new TccStoreException(
          "The store of " + name + " failed: " + failure.getMessage(), failure);
    }
  }

  /** After a switchover the pool would lend a connection to the old primary again and again. */
  private void closeIfOnWrongServer(Connection connection, SQLException failure) {
    DatabaseGuard current = guard;
    try {
      if (current != null
          && !dialect.hasSingleWriter()
          && (current.isReadOnlyFailure(failure) || current.isOnFormerServer(connection))) {
        connection.unwrap(Connection.class).close();
        Queries.executeSql(
            connection, "SELECT 1"); // Its failure makes the pool evict the connection.
      }
    } catch (SQLException closed) {
      failure.addSuppressed(closed);
    }
  }

  private static <T> T runInAutocommit(DataSource pool, SqlFunction<Connection, T> work)
      throws SQLException {
    try (Connection connection = pool.getConnection()) {
      if (connection.getAutoCommit()) {
        return work.apply(connection);
      }
      connection.setAutoCommit(true);
      try {
        return work.apply(connection);
      } finally {
        connection.setAutoCommit(false);
      }
    }
  }

  @FunctionalInterface
  private interface SqlFunction<A, T> {
    T apply(A argument) throws SQLException;
  }
}
