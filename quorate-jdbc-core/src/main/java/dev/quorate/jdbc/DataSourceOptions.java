package dev.quorate.jdbc;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@code QuorateDataSource}; {@link Builder} describes each. The reservable
 * columns, version columns, modification times and excluded tables apply to all instances of the
 * database; see docs/guides/declarations.md.
 *
 * <p>A table is named {@code table} or {@code schema.table}, without quotes. Names of tables and
 * columns match regardless of case, and an unqualified table name matches in every schema.
 */
public record DataSourceOptions(
    List<ReservableColumn> reservableColumns,
    List<VersionColumn> versionColumns,
    @Nullable List<String> unversionedTables,
    List<String> excludedTables,
    List<String> tablesWithSafeTriggers,
    List<String> tablesWithCombinableTriggers,
    List<String> safeFunctions,
    List<String> safeChecks,
    List<ModificationTime> modificationTimes,
    boolean isStrict,
    boolean checksDurability,
    boolean createsTables,
    boolean returnsProvisionalResults,
    Duration lockWaitTimeout,
    Duration idleTransactionTimeout,
    @Nullable DataSource phaseTwoDataSource,
    boolean retainsPhaseTwoConnection,
    @Nullable Executor phaseTwoExecutor) {

  public static final DataSourceOptions DEFAULTS = builder().build();

  /** A counter that transactions change concurrently. It has at most one of the upper bounds. */
  public record ReservableColumn(
      String table,
      String column,
      BigDecimal lowerBound,
      @Nullable BigDecimal upperBound,
      @Nullable String upperBoundColumn) {
    public ReservableColumn {
      if (upperBound != null && upperBoundColumn != null) {
        throw new IllegalArgumentException(
            table + "." + column + " has both an upperBound and an upperBoundColumn");
      } else if (upperBound != null && upperBound.compareTo(lowerBound) < 0) {
        throw new IllegalArgumentException(
            "upperBound "
                + upperBound
                + " of "
                + table
                + "."
                + column
                + " is below lowerBound "
                + lowerBound);
      }
    }

    /** Creates one whose only upper bound is that of its type. */
    public ReservableColumn(String table, String column, BigDecimal lowerBound) {
      this(table, column, lowerBound, null, null);
    }
  }

  /** A column for optimistic locking. */
  public record VersionColumn(String table, String column, List<String> secondaryTables) {}

  /** A column that holds the time of its row's last write. */
  public record ModificationTime(String table, String column) {}

  public DataSourceOptions {
    safeChecks = List.copyOf(safeChecks);
    modificationTimes = List.copyOf(modificationTimes);
    versionColumns = List.copyOf(versionColumns);
    unversionedTables = unversionedTables == null ? null : List.copyOf(unversionedTables);
    reservableColumns = List.copyOf(reservableColumns);
    excludedTables = List.copyOf(excludedTables);
    tablesWithSafeTriggers = List.copyOf(tablesWithSafeTriggers);
    tablesWithCombinableTriggers = List.copyOf(tablesWithCombinableTriggers);
    safeFunctions = List.copyOf(safeFunctions);
    checkTimeout("lockWaitTimeout", lockWaitTimeout);
    checkTimeout("idleTransactionTimeout", idleTransactionTimeout);
  }

  public static Builder builder() {
    return new Builder();
  }

  private static void checkTimeout(String name, Duration timeout) {
    if (timeout.compareTo(Duration.ofMillis(1)) < 0 || timeout.compareTo(Duration.ofHours(1)) > 0) {
      throw new IllegalArgumentException(name + " " + timeout + " is not between 1 ms and 1 hour");
    }
  }

  /** Starts from the defaults. */
  public static final class Builder {
    private final List<ReservableColumn> reservableColumns = new ArrayList<>();
    private final List<VersionColumn> versionColumns = new ArrayList<>();
    private List<String> unversionedTables = List.of();
    private final List<String> excludedTables = new ArrayList<>();
    private final List<String> tablesWithSafeTriggers = new ArrayList<>();
    private final List<String> tablesWithCombinableTriggers = new ArrayList<>();
    private final List<String> safeFunctions = new ArrayList<>();
    private final List<String> safeChecks = new ArrayList<>();
    private final List<ModificationTime> modificationTimes = new ArrayList<>();
    private boolean isStrict = true;
    private boolean checksDurability = true;
    private boolean createsTables = true;
    private boolean returnsProvisionalResults;
    private Duration lockWaitTimeout = Duration.ofSeconds(10);
    private Duration idleTransactionTimeout = Duration.ofSeconds(10);
    private @Nullable DataSource phaseTwoDataSource;
    private boolean retainsPhaseTwoConnection = true;
    private @Nullable Executor phaseTwoExecutor;

    private Builder() {}

    /**
     * Lets {@code SET column = column - ?} and {@code + ?} on one row take a shared reservation
     * instead of the row's write lock. A debit below {@code lowerBound} fails with SQLSTATE 23514.
     *
     * <p>It lifts a hot row's limit of one commit per lock hold time. It is off by default because
     * other writes of the row, and transactions that read the column, wait for every undecided
     * addition; declare it for counters with over a hundred writes per second. See
     * journal/decisions/hot-rows/reservable-columns.md.
     */
    public Builder addReservableColumn(String table, String column, long lowerBound) {
      reservableColumns.add(new ReservableColumn(table, column, BigDecimal.valueOf(lowerBound)));
      return this;
    }

    /**
     * Like {@link #addReservableColumn(String, String, long)}; a credit above {@code upperBound}
     * fails too.
     */
    public Builder addReservableColumn(
        String table, String column, long lowerBound, long upperBound) {
      reservableColumns.add(
          new ReservableColumn(
              table, column, BigDecimal.valueOf(lowerBound), BigDecimal.valueOf(upperBound), null));
      return this;
    }

    /**
     * Like {@link #addReservableColumn(String, String, long, long)}, with the bound in another
     * column of the row, which must not be reservable. NULL there means no bound.
     */
    public Builder addReservableColumn(
        String table, String column, long lowerBound, String upperBoundColumn) {
      reservableColumns.add(
          new ReservableColumn(
              table, column, BigDecimal.valueOf(lowerBound), null, upperBoundColumn));
      return this;
    }

    /**
     * Declares an integer column that optimistic locking compares. An undo or a reservation then
     * advances it, so that a write based on an earlier read of the row matches nothing. Global
     * transactions cannot write a table whose version column has another type.
     *
     * @param secondaryTables tables whose rows have the key of a row of {@code table} and share its
     *     version, as with joined inheritance
     */
    public Builder addVersionColumn(String table, String column, String... secondaryTables) {
      versionColumns.add(new VersionColumn(table, column, List.of(secondaryTables)));
      return this;
    }

    /**
     * Lists the tables without optimistic locking. In any other, a global transaction cannot update
     * an undeclared numeric column with a name such as {@code version}, because a missing {@link
     * #addVersionColumn} can lose an update. See journal/decisions/undo/version-columns.md.
     */
    public Builder requireVersionDeclarations(List<String> unversionedTables) {
      this.unversionedTables = unversionedTables;
      return this;
    }

    /**
     * Declares that no global transaction writes {@code table}. Local writes to it then skip the
     * lock check and work without the coordinator, and a global transaction's writes are refused.
     */
    public Builder excludeTable(String table) {
      excludedTables.add(table);
      return this;
    }

    /**
     * Declares that the triggers of {@code table} need no undo and may fire again during undo.
     * Global transactions cannot write a table with triggers otherwise.
     */
    public Builder declareTriggersSafe(String table) {
      tablesWithSafeTriggers.add(table);
      return this;
    }

    /**
     * Declares that the {@link #declareTriggersSafe safe} triggers of {@code table} may fire on the
     * connection of another transaction, so that additions to its reservable columns can share a
     * commit.
     *
     * <p>That raises one row's rate about tenfold. It is off by default because a trigger that
     * reads a session setting, such as an audit's user, would see that of the other transaction.
     * See journal/decisions/hot-rows/combined-debits.md.
     */
    public Builder declareTriggersCombinable(String table) {
      tablesWithCombinableTriggers.add(table);
      return this;
    }

    /**
     * Declares that the stored functions with the unqualified {@code name} change nothing that
     * needs undo. Global transactions cannot otherwise call one that its definition permits to
     * write.
     */
    public Builder declareFunctionSafe(String name) {
      safeFunctions.add(name);
      return this;
    }

    /**
     * Declares that the PostgreSQL {@code CHECK} constraints named {@code constraintName} keep
     * accepting a row that they have accepted. Global transactions cannot otherwise update or
     * delete rows under a check that is not immutable, because it could reject their undo.
     */
    public Builder declareCheckSafe(String constraintName) {
      safeChecks.add(constraintName);
      return this;
    }

    /**
     * Declares that {@code column} holds the time of its row's last write, so an undo may leave a
     * later time in it. A debit that assigns it then remains a reservation, and a trigger may
     * assign it any value. {@code ON UPDATE CURRENT_TIMESTAMP}, or a trigger that assigns the
     * current time whenever the row changes, needs no declaration.
     */
    public Builder addModificationTime(String table, String column) {
      modificationTimes.add(new ModificationTime(table, column));
      return this;
    }

    /**
     * Lets a write commit by itself if it is neither in a global transaction nor in {@link
     * dev.quorate.client.TransactionContext#openLocalScope a local scope}. By default it is
     * refused, except to an excluded table, because a write that has lost its transaction would
     * survive the rollback. Use it only until a service's local writes are declared. See
     * journal/decisions/jdbc/scopes.md.
     */
    public Builder disableStrictMode() {
      isStrict = false;
      return this;
    }

    /**
     * Lets a branch return positive counts, and rows that it locks by primary key, before it has
     * their global locks. It then waits for the coordinator only before a write by primary key, and
     * at its commit. It is off by default because a conflict then fails with SQLSTATE 40001 where
     * the statement would have waited. Turn it on for long transactions over rows that are rarely
     * contended, if the caller retries. See journal/decisions/jdbc/provisional-results.md.
     */
    public Builder returnProvisionalResults() {
      returnsProvisionalResults = true;
      return this;
    }

    /** Accepts a database whose settings can lose committed transactions in a power loss. */
    public Builder skipDurabilityCheck() {
      checksDurability = false;
      return this;
    }

    /** Never runs DDL; the tables of {@code QuorateSchema} must exist. */
    public Builder skipTableCreation() {
      createsTables = false;
      return this;
    }

    /** Limits one statement's wait for global locks; 10 s by default. */
    public Builder setLockWaitTimeout(Duration timeout) {
      lockWaitTimeout = timeout;
      return this;
    }

    /**
     * Sets the time after which the database ends an idle transaction of phase two, so that a
     * paused instance cannot block the others; 10 s by default. That of a branch is the remaining
     * time of its global transaction. SQLite has no such timeout. Phase two also ends a session
     * that blocks an undo and is idle for this long.
     */
    public Builder setIdleTransactionTimeout(Duration timeout) {
      idleTransactionTimeout = timeout;
      return this;
    }

    /** Takes the connection that phase two retains from {@code source}, not from the main pool. */
    public Builder setPhaseTwoDataSource(DataSource source) {
      phaseTwoDataSource = source;
      return this;
    }

    /**
     * Makes phase two borrow a connection for each batch instead of retaining one, so a pool of one
     * connection suffices. A statement that would hold its connection through a wait for global
     * locks then fails with SQLSTATE 40001, because it could block the undo that it waits for.
     *
     * <p>Use it with SQLite, where a write on a second connection empties the page cache of the
     * first. It is off by default because an undo then queues for the pool, and a database server
     * configures the session for every batch. See
     * journal/decisions/verification/service-event-loops.md.
     */
    public Builder borrowPhaseTwoConnectionPerBatch() {
      retainsPhaseTwoConnection = false;
      return this;
    }

    /**
     * Runs phase two on {@code executor} instead of the library's own threads. Its tasks block, and
     * must not queue behind branches that wait for global locks.
     */
    public Builder setPhaseTwoExecutor(Executor executor) {
      phaseTwoExecutor = executor;
      return this;
    }

    public DataSourceOptions build() {
      return new DataSourceOptions(
          reservableColumns,
          versionColumns,
          unversionedTables,
          excludedTables,
          tablesWithSafeTriggers,
          tablesWithCombinableTriggers,
          safeFunctions,
          safeChecks,
          modificationTimes,
          isStrict,
          checksDurability,
          createsTables,
          returnsProvisionalResults,
          lockWaitTimeout,
          idleTransactionTimeout,
          phaseTwoDataSource,
          retainsPhaseTwoConnection,
          phaseTwoExecutor);
    }
  }
}
