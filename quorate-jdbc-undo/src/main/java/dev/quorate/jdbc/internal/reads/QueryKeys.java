package dev.quorate.jdbc.internal.reads;

import dev.quorate.client.ReadKey;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.SessionSupplier;
import dev.quorate.protocol.MarkHashes;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The keys that one run of a query validates before it returns. A table without a known lookup
 * counts as a whole. See journal/decisions/reads/decided-reads.md.
 *
 * @param debitKeys match the debits of the columns that it uses, which it does not wait for
 * @param omitsDebits whether the result may reflect a debit that no key matches
 * @param needsRows whether {@link #computeForRows} may narrow these keys, which cover any result
 */
public record QueryKeys(
    Set<ReadKey> keys, Set<ReadKey> debitKeys, boolean omitsDebits, boolean needsRows) {
  public static final QueryKeys NONE = new QueryKeys(Set.of(), Set.of(), false, false);

  /** Returns the keys that {@code parameters} determine. It precedes the query. */
  public static QueryKeys computeForParameters(
      ReadPlan plan, Parameters parameters, SessionSupplier sessions) throws SQLException {
    return computeKeys(
        plan, new KeyComputation(sessions, parameters, null), /* usesLookups= */ true);
  }

  /** Returns the keys that cover any execution of {@code plan}. */
  public static QueryKeys computeForTables(ReadPlan plan) throws SQLException {
    return computeKeys(
        plan, new KeyComputation(null, Parameters.NONE, null), /* usesLookups= */ false);
  }

  /** Consumes {@code rows}. With {@code isTruncated}, the driver may have dropped further ones. */
  public static QueryKeys computeForRows(
      ReadPlan plan,
      Parameters parameters,
      SessionSupplier sessions,
      @Nullable ResultSet rows,
      boolean isTruncated)
      throws SQLException {
    ReturnedValues values = new ReturnedValues(plan.getResultColumns());
    while (rows != null && rows.next()) {
      values.addRow(rows);
    }
    values.finishRows();
    if (isTruncated) {
      values.discardValues();
    }
    return computeKeys(
        plan, new KeyComputation(sessions, parameters, values), /* usesLookups= */ true);
  }

  /** Returns whether a key matches every writer of a table. */
  public boolean hasWholeTable() {
    return keys.stream()
        .anyMatch(
            key ->
                key instanceof ReadKey.MarkPattern mark
                    && MarkHashes.matchesWholeTable(mark.pattern()));
  }

  public QueryKeys withKeys(Set<ReadKey> addedKeys) {
    Set<ReadKey> extended = new HashSet<>(keys);
    extended.addAll(addedKeys);
    return new QueryKeys(extended, debitKeys, omitsDebits, needsRows);
  }

  /** Returns the keys of both queries. */
  public QueryKeys withKeysOf(QueryKeys other) {
    Set<ReadKey> allDebitKeys = new HashSet<>(debitKeys);
    allDebitKeys.addAll(other.debitKeys);
    return new QueryKeys(
        withKeys(other.keys).keys,
        allDebitKeys,
        omitsDebits || other.omitsDebits,
        needsRows || other.needsRows);
  }

  private static QueryKeys computeKeys(
      ReadPlan plan, KeyComputation computation, boolean usesLookups) throws SQLException {
    boolean includesDebits = plan.getValidationLevel() == ValidationLevel.SNAPSHOT;
    if (!includesDebits) {
      computation.omitAdditions();
    }
    boolean omitsDebits = false;
    boolean needsRows = false;
    for (TableRead read : plan.listQueryReads()) {
      omitsDebits |= !includesDebits && !read.table().getPolicy().debitedColumns().isEmpty();
      if (!usesLookups || !computation.tryAddLookups(read)) {
        computation.addTable(read.table());
        needsRows |= !read.alternatives().isEmpty() && !plan.getResultColumns().isEmpty();
      }
    }
    ReadKeys keys = computation.getKeys();
    if (plan.hasUnknownReads()) {
      keys.addKey(ReadKey.EVERY_WRITER);
    }
    plan.includeUsedCredits(includesDebits ? plan.includeUsedDebits(keys) : keys);
    return new QueryKeys(keys.getKeys(), plan.listUsedDebitKeys(keys), omitsDebits, needsRows);
  }
}
