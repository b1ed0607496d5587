package dev.quorate.jdbc.servers;

import dev.quorate.client.ReadKey;
import dev.quorate.jdbc.internal.catalog.Catalog;
import dev.quorate.jdbc.internal.catalog.Declarations;
import dev.quorate.jdbc.internal.catalog.LockSet;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.Dialects;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.reads.ReadAnalyzer;
import dev.quorate.jdbc.internal.reads.ReadKeys;
import dev.quorate.jdbc.internal.reads.ReadPlan;
import dev.quorate.jdbc.internal.reads.StatementRead;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SessionSource;
import dev.quorate.jdbc.internal.sql.StatementParser;
import dev.quorate.protocol.MarkHashes;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Computes read keys and marks on a bare database, and matches them as the coordinator does. */
public final class KeyMatcher implements AutoCloseable {
  /** The result of a statement, its keys, and the locks and marks of its changes. */
  public record Observation(List<String> rows, ReadKeys keys, LockSet locks) {
    /** Returns whether the statement waits for an undecided transaction with {@code writer}. */
    public boolean dependsOn(LockSet writer) {
      return matchesWriter(keys.getKeys(), writer)
          || !Collections.disjoint(locks.getWriteKeys(), writer.getWriteKeys())
          || !Collections.disjoint(locks.getWriteKeys(), writer.getReservationKeys())
          || !Collections.disjoint(locks.getReservationKeys(), writer.getWriteKeys());
    }
  }

  private final ScratchDatabase database;
  private final Dialect dialect;
  private final Session session;
  private final Catalog catalog;
  private final ReadAnalyzer analyzer;
  private final String namespace;

  public KeyMatcher(
      ScratchDatabase database, List<Declarations.Counter> counters, String... excludedTables)
      throws SQLException {
    this.database = database;
    Connection connection = database.getConnection();
    dialect = Dialects.findProvider(connection.getMetaData()).createDialect(connection);
    namespace = dialect.readNamespace(connection);
    session =
        new SessionSource(database.createDataSource(""), dialect, Duration.ofMinutes(1))
            .openSession();
    catalog =
        new Catalog(
            dialect,
            new Declarations(
                counters, List.of(), List.of(excludedTables), List.of(), List.of(), null));
    analyzer = new ReadAnalyzer(dialect, catalog);
  }

  public ReadPlan planReads(String sql) throws SQLException {
    return analyzer.planReads(() -> session, namespace, sql);
  }

  /** Runs {@code call} in a transaction of its own, and finds its changes to {@code tableNames}. */
  public Observation observeCall(SqlCall call, List<String> tableNames, boolean commits)
      throws SQLException {
    StatementRead read = planReads(call.sql()).beginRead(call.getParameters());
    Connection connection = database.getConnection();
    boolean isWrite = call.isWrite();
    Map<Table, Map<Tuple, Tuple>> beforeImages = new HashMap<>();
    for (String name : isWrite ? tableNames : List.<String>of()) {
      Table table = findTable(name);
      beforeImages.put(table, readImages(table));
    }
    connection.setAutoCommit(!isWrite);
    try {
      List<String> rows = call.executeObserved(connection, read::addRow, read::finishRows);
      LockSet locks = computeLocks(beforeImages);
      if (isWrite) {
        read.recordUpdateCount(Long.parseLong(rows.get(0).replaceAll("\\D", "")));
      }
      if (commits) {
        connection.commit();
      }
      return new Observation(rows, read.computeKeys(() -> session), locks);
    } catch (SQLException failure) {
      if (!WrappedDatabase.isConstraintViolation(failure)) {
        throw new SQLException(call.toString(), failure);
      }
      ReadKeys keys = read.computeKeys(() -> session);
      keys.addAll(planReads(call.sql()).computeConstraintKeys(() -> session, call.getParameters()));
      return new Observation(SqlCall.VIOLATION, keys, new LockSet());
    } finally {
      if (isWrite) {
        connection.rollback();
        connection.setAutoCommit(true);
      }
    }
  }

  public ReadKeys computeUncapturedWriteKeys(SqlCall call) throws SQLException {
    return planReads(call.sql()).computeUncapturedWriteKeys(() -> session, call.getParameters());
  }

  private LockSet computeLocks(Map<Table, Map<Tuple, Tuple>> beforeImages) throws SQLException {
    LockSet locks = new LockSet();
    for (Map.Entry<Table, Map<Tuple, Tuple>> entry : beforeImages.entrySet()) {
      Table table = entry.getKey();
      Map<Tuple, Tuple> afterImages = readImages(table);
      Set<Tuple> keys = new HashSet<>(afterImages.keySet());
      keys.addAll(entry.getValue().keySet());
      for (Tuple key : keys) {
        Tuple before = entry.getValue().get(key);
        if (!Objects.equals(before, afterImages.get(key))) {
          table.getLockKeyFormat().addLocks(before, afterImages.get(key), locks);
          table.getMarkFormat().addMarks(before, afterImages.get(key), locks);
        }
      }
    }
    return locks;
  }

  public Table findTable(String name) throws SQLException {
    return catalog
        .getSchema()
        .resolveTable(
            () -> session, namespace, StatementParser.parseTableName(name, dialect.getSyntax()))
        .orElseThrow();
  }

  public static boolean matchesWriter(Set<ReadKey> keys, LockSet writer) {
    return keys.stream()
        .anyMatch(
            key ->
                key instanceof ReadKey.MarkPattern pattern
                    ? writer.getMarks().stream()
                        .anyMatch(mark -> matchesMark(pattern.pattern(), mark.hash()))
                    : writer.getWriteKeys().contains(((ReadKey.WriteLock) key).key()));
  }

  @Override
  public void close() throws SQLException {
    session.close();
  }

  private static boolean matchesMark(long pattern, long mark) {
    if (!MarkHashes.isTable(mark)) {
      return pattern == mark;
    }
    return pattern == MarkHashes.EVERY_TABLE
        || (MarkHashes.getTableId(pattern) == MarkHashes.getTableId(mark) && pattern != mark);
  }

  private Map<Tuple, Tuple> readImages(Table table) throws SQLException {
    List<Tuple> images =
        Queries.queryRows(
            database.getConnection(),
            table.getImageQueryPrefix() + "1 = 1",
            table.getImageFormat()::readImage);
    return table.hasKey()
        ? table.indexImages(images)
        : images.stream().collect(Collectors.toMap(image -> image, image -> image));
  }
}
