package dev.quorate.jdbc.internal.undo;

import dev.quorate.jdbc.internal.core.CheckpointTable;
import dev.quorate.jdbc.internal.dialect.ConstraintControl;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.protocol.Digests;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Advisory locks of the database server. While a {@link MigrationLock} holds one, no branch that
 * checks it commits an undo record. Unlike a table lock, it lets phase two proceed.
 */
public final class MigrationKeys {
  /** A null {@code table} stands for all tables. */
  private record Subject(String homeSchema, @Nullable TableName table) {}

  private static final int MAX_CACHED_KEY_COUNT = 10_000;

  /** Each commit needs the keys of its tables, and each key takes a digest. */
  private static final Map<Subject, Long> KEYS_BY_SUBJECT = new ConcurrentHashMap<>();

  private final Dialect dialect;
  private final SortedSet<Long> keys = new TreeSet<>();
  private final List<String> otherHomeSchemas = new ArrayList<>(0);

  /** {@code includesAnyTable} adds the key that stands for all tables of the resource. */
  public MigrationKeys(Dialect dialect, Collection<TableName> tables, boolean includesAnyTable) {
    this.dialect = dialect;
    for (TableName table : tables) {
      keys.add(getKey(new Subject(dialect.getHomeSchema(), table)));
    }
    if (includesAnyTable) {
      keys.add(getKey(new Subject(dialect.getHomeSchema(), null)));
    }
  }

  private static Long getKey(Subject subject) {
    Long key = KEYS_BY_SUBJECT.get(subject);
    if (key == null) {
      TableName table = subject.table;
      String suffix = table == null ? "" : "/" + table.schema() + "/" + table.name();
      key = Digests.computeHash("quorate_migration/" + subject.homeSchema + suffix) >>> 1;
      if (KEYS_BY_SUBJECT.size() >= MAX_CACHED_KEY_COUNT) {
        KEYS_BY_SUBJECT.clear();
      }
      KEYS_BY_SUBJECT.put(subject, key);
    }
    return key;
  }

  public static MigrationKeys createEmpty(Dialect dialect) {
    return new MigrationKeys(dialect, List.of(), /* includesAnyTable= */ false);
  }

  /**
   * Adds the key that only those branches check whose undo could restore a duplicate or an orphan
   * in {@code table}. Instances of release 0.3 do not check it.
   */
  void addRestoreKey(TableName table) {
    keys.add(
        getKey(
            new Subject(
                dialect.getHomeSchema(),
                new TableName(table.schema(), table.name() + "/restore"))));
  }

  /**
   * Adds the key that a seed of {@code table} holds too. A branch checks it if it omits the table's
   * own key, and is the first of its transaction to make a change for which a seed waits.
   */
  void addSeedKey(String homeSchema, TableName table) {
    addTableKey(homeSchema, new TableName(table.schema(), table.name() + "/seed"));
  }

  /**
   * Adds the key of {@code table}, or of all tables if that is null, for the branches of the
   * resource in {@code homeSchema}.
   */
  void addTableKey(String homeSchema, @Nullable TableName table) {
    keys.add(getKey(new Subject(homeSchema, table)));
    if (!homeSchema.equals(dialect.getHomeSchema()) && !otherHomeSchemas.contains(homeSchema)) {
      otherHomeSchemas.add(homeSchema);
    }
  }

  /** Returns those of the resources whose branches check a key. */
  List<String> listCheckpointTables() {
    return Stream.concat(Stream.of(dialect.getHomeSchema()), otherHomeSchemas.stream())
        .map(schema -> dialect.quoteTable(new TableName(schema, CheckpointTable.NAME)))
        .toList();
  }

  public void addKeys(MigrationKeys other) {
    keys.addAll(other.keys);
  }

  public void removeKeys(MigrationKeys other) {
    keys.removeAll(other.keys);
  }

  public List<Long> listKeys() {
    return keys.isEmpty() ? List.of() : List.copyOf(keys);
  }

  /**
   * Returns false if a migration holds one of the keys. Otherwise a later one waits for the end of
   * the open transaction. MariaDB and MySQL have no shared advisory lock, so there it waits for the
   * metadata write lock of the checkpoint table. SQLite's write lock needs no check.
   */
  public boolean tryShareKeys(Connection connection) throws SQLException {
    if (keys.isEmpty() || dialect.getSingleWriter().isPresent()) {
      return true;
    }
    return queryCondition(
        connection,
        dialect.getConstraintControl() == ConstraintControl.POSTGRESQL
            ? formatKeys("pg_try_advisory_xact_lock_shared(%s)", " AND ")
            : "%s AND count(*) = 0 FROM %s WHERE 0 FOR UPDATE"
                .formatted(
                    formatKeys("IS_FREE_LOCK('quorate_%s')", " AND "), formatCheckpointTable()));
  }

  /** Joins the results of {@code format} for each key, in ascending order. */
  String formatKeys(String format, String separator) {
    return keys.stream().map(format::formatted).collect(Collectors.joining(separator));
  }

  private String formatCheckpointTable() {
    return dialect.quoteTable(new TableName(dialect.getHomeSchema(), CheckpointTable.NAME));
  }

  static boolean queryCondition(Connection connection, String conditionSql) throws SQLException {
    return Queries.queryRows(connection, "SELECT " + conditionSql, row -> row.getBoolean(1)).get(0);
  }
}
