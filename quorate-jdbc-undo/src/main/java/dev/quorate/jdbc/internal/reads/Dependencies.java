package dev.quorate.jdbc.internal.reads;

import static java.util.Objects.requireNonNull;

import dev.quorate.client.ReadKey;
import dev.quorate.jdbc.internal.catalog.RoutineVersions;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.TablePolicy;
import dev.quorate.jdbc.internal.dialect.SqlBody;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.sql.SessionEffects;
import dev.quorate.protocol.LockKey;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A set of table reads, which is filled while a statement is planned. */
final class Dependencies {
  private final Set<TableRead> reads = new LinkedHashSet<>();
  private final Set<String> validityConditions = new LinkedHashSet<>();
  private @Nullable String unknownCause;
  private SessionEffects sessionEffects = SessionEffects.NONE;
  private boolean hasWritingCall;
  private @Nullable String counterRefusal;
  private boolean hasVolatileCall;
  private boolean hasIndirectRead;
  private boolean hasIndirectWrite;
  private @Nullable RoutineVersions routineVersions;
  private boolean hasExcludedTable;
  private final Set<LockKey> additionKeys = new HashSet<>();
  private final Set<ReadKey> legacyDebitKeys = new HashSet<>();
  private final Set<TableName> counterTables = new HashSet<>();

  /** Returns the tables whose reservable columns may be read. */
  Set<TableName> getCounterTables() {
    return counterTables;
  }

  Set<LockKey> getAdditionKeys() {
    return additionKeys;
  }

  /** Returns the keys of the debits that may have made those additions without marking them. */
  Set<ReadKey> getLegacyDebitKeys() {
    return legacyDebitKeys;
  }

  void addCounterRead(Table table) {
    counterTables.add(table.getName());
  }

  SessionEffects getSessionEffects() {
    return sessionEffects;
  }

  void addSessionEffects(SessionEffects effects) {
    sessionEffects = sessionEffects.addEffects(effects);
  }

  /** Returns whether a view or a routine may read a table. */
  boolean hasIndirectRead() {
    return hasIndirectRead || unknownCause != null;
  }

  /** Returns whether a routine may write a table, even an excluded one. */
  boolean hasIndirectWrite() {
    return hasIndirectWrite;
  }

  void recordVolatileCall() {
    hasVolatileCall = true;
  }

  /** Returns whether a routine may use tables outside the statement's snapshot. */
  boolean hasVolatileAccess() {
    return unknownCause != null || hasIndirectWrite || (hasVolatileCall && hasIndirectRead);
  }

  void recordIndirectWrite() {
    hasIndirectWrite = true;
  }

  void recordIndirectRead() {
    hasIndirectRead = true;
  }

  void setRoutineVersions(RoutineVersions routineVersions) {
    this.routineVersions = routineVersions;
  }

  @Nullable String formatCodeCondition() {
    return routineVersions == null ? null : routineVersions.formatCondition();
  }

  boolean hasDefinitions() {
    return !validityConditions.isEmpty();
  }

  @Nullable RoutineVersions findUnverifiedRoutines() {
    return validityConditions.isEmpty() ? routineVersions : null;
  }

  /** Returns whether only {@link #verifyDefinitions} shows that the reads are as planned. */
  boolean needsVerification() {
    return !validityConditions.isEmpty()
        || (routineVersions != null && routineVersions.needsVerification());
  }

  boolean verifyDefinitions(Connection connection) throws SQLException {
    return requireNonNull(routineVersions).verifyRoutines(connection, validityConditions);
  }

  void addDefinition(SqlBody body) {
    if (body.validitySql() != null) {
      validityConditions.add(body.validitySql());
    }
  }

  Collection<TableRead> getReads() {
    return reads;
  }

  /** Returns null, or the name of what may use any table. */
  @Nullable String getUnknownCause() {
    return unknownCause;
  }

  /** Refuses a table whose undecided writers no key of this resource can match. */
  void checkResource() throws SQLException {
    for (TableRead read : reads) {
      if (read.table().getPolicy().belongsToOtherResource()) {
        throw read.table().createResourceRefusal();
      }
    }
  }

  boolean isEmpty() {
    return reads.isEmpty() && unknownCause == null;
  }

  /** Ignores a table that no global transaction writes. */
  void addRead(TableRead read) {
    if (read.table().getPolicy().isExcluded()) {
      recordExclusion(read.table());
    } else {
      reads.add(read);
    }
  }

  /** Notes whether {@code table} is excluded. No declaration lets a branch update a sequence. */
  void recordExclusion(Table table) {
    hasExcludedTable |=
        table.getPolicy().isExcluded() && !TablePolicy.isSequence(table.getMetadata());
  }

  /** Returns whether {@link #addRead} has ignored a table. */
  boolean hasExcludedTable() {
    return hasExcludedTable;
  }

  void addUnknownReads(String cause) {
    unknownCause = cause;
  }

  /** Keeps the first result of {@link UncapturedCounterCheck} that is not null. */
  void recordCounterRefusal(@Nullable String refusal) {
    counterRefusal = counterRefusal == null ? refusal : counterRefusal;
  }

  @Nullable String getCounterRefusal() {
    return counterRefusal;
  }

  void recordWritingCall() {
    hasWritingCall = true;
  }

  boolean hasWritingCall() {
    return hasWritingCall;
  }
}
