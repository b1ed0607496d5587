package dev.quorate.jdbc.internal.catalog;

import dev.quorate.jdbc.internal.dialect.StoredCode;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The routines from which the read plans of one {@link Schema} were derived. On PostgreSQL, a new
 * overload, operator or cast changes what a statement reads although no routine of its plan has
 * changed. They are compared again whenever the fingerprint of all stored code changes, so that
 * unrelated DDL invalidates no plan. Thread-safe. See
 * journal/decisions/migrations/new-overloads.md.
 */
public final class RoutineVersions {
  /** The key of the functions of operators and casts. No routine has this name. */
  private static final String IMPLICIT_USES = "";

  /** The version of a function in C, which has no validity condition. */
  private static final String TRUSTED_VERSION = "";

  private static final String CONSTANT_VERSION = "true";

  private final @Nullable StoredCode storedCode;
  private final Map<String, Set<String>> versionsByName = new ConcurrentHashMap<>();
  private volatile String verifiedCodeVersion = CONSTANT_VERSION;
  private volatile String policyVersion = "";
  private volatile boolean isOutdated;

  RoutineVersions(@Nullable StoredCode storedCode) {
    this.storedCode = storedCode == null || storedCode.locksAllNames() ? null : storedCode;
  }

  /** Precedes each query whose result is recorded, so that the fingerprint is the older one. */
  void prepareLoad(Connection connection) throws SQLException {
    if (storedCode != null && verifiedCodeVersion.equals(CONSTANT_VERSION)) {
      String codeVersion = storedCode.readCodeVersion(connection);
      String policies = storedCode.readPolicyVersion(connection);
      synchronized (this) {
        if (verifiedCodeVersion.equals(CONSTANT_VERSION)) {
          policyVersion = policies;
          verifiedCodeVersion = codeVersion;
        }
      }
    }
  }

  void recordRoutines(String name, List<StoredCode.Function> routines) {
    Set<String> versions = collectVersions(routines.stream());
    if (!versionsByName.computeIfAbsent(name, absent -> versions).equals(versions)
        && storedCode != null) {
      isOutdated = true;
    }
  }

  void recordImplicitUses(List<StoredCode.ImplicitUse> uses) {
    recordRoutines(IMPLICIT_USES, uses.stream().map(StoredCode.ImplicitUse::function).toList());
  }

  /** Returns whether this instance has seen DDL since the last comparison. It sends no query. */
  public boolean needsVerification() {
    return isOutdated
        || (storedCode != null
            && !versionsByName.isEmpty()
            && !verifiedCodeVersion.equals(storedCode.getCodeVersion()));
  }

  /**
   * Returns a condition that proves, after a statement, that the statement has called only recorded
   * routines. Returns null if no DDL can change what a statement calls.
   */
  public @Nullable String formatCondition() {
    String codeVersion = verifiedCodeVersion;
    return storedCode == null || codeVersion.equals(CONSTANT_VERSION)
        ? null
        : storedCode.formatCurrentVersion(codeVersion);
  }

  /** Makes the next round trip tell {@code listener} whether the fingerprint is unchanged. */
  public void scheduleComparison(Session session, Consumer<Boolean> listener) throws SQLException {
    String condition = verifiedCodeVersion;
    if (!condition.equals(CONSTANT_VERSION)) {
      session.addLeadingQuery(
          new SqlBuilder("SELECT " + condition),
          rows -> listener.accept(rows.next() && rows.getBoolean(1)));
    }
  }

  /**
   * Returns whether {@code conditions} hold and the recorded routines are current. It takes one
   * query unless the stored code has changed.
   */
  public boolean verifyRoutines(Connection connection, Collection<String> conditions)
      throws SQLException {
    String sql =
        "SELECT %s, %s"
            .formatted(
                conditions.isEmpty() ? "true" : String.join(" AND ", conditions),
                verifiedCodeVersion);
    List<Boolean> results =
        Queries.queryRows(connection, sql, row -> List.of(row.getBoolean(1), row.getBoolean(2)))
            .get(0);
    if (results.get(0) && !results.get(1) && !isOutdated && storedCode != null) {
      String codeVersion = storedCode.readCodeVersion(connection);
      if (hasSameRoutines(connection, storedCode, Map.copyOf(versionsByName))) {
        verifiedCodeVersion = codeVersion;
      } else {
        isOutdated = true;
      }
    }
    return results.get(0) && !isOutdated;
  }

  /**
   * Returns whether a statement that was planned without stored code may now call some. A replaced
   * function does not count, unless an operator or a cast uses it.
   */
  public boolean hasFirstOverload(Connection connection) throws SQLException {
    Map<String, Set<String>> recorded = new HashMap<>(versionsByName);
    recorded
        .entrySet()
        .removeIf(
            entry ->
                !entry.getKey().equals(IMPLICIT_USES)
                    && !Set.of(TRUSTED_VERSION).containsAll(entry.getValue()));
    return storedCode != null && !hasSameRoutines(connection, storedCode, recorded);
  }

  private boolean hasSameRoutines(
      Connection connection, StoredCode storedCode, Map<String, Set<String>> recorded)
      throws SQLException {
    if (!policyVersion.equals(storedCode.readPolicyVersion(connection))) {
      return false; // A new policy can make a read of its table read others.
    }
    List<StoredCode.Function> routines =
        recorded.isEmpty()
            ? List.of()
            : storedCode.findFunctions(connection, List.copyOf(recorded.keySet()));
    for (Map.Entry<String, Set<String>> entry : recorded.entrySet()) {
      Stream<StoredCode.Function> current =
          entry.getKey().equals(IMPLICIT_USES)
              ? storedCode.findImplicitUses(connection).stream()
                  .map(StoredCode.ImplicitUse::function)
              : routines.stream().filter(routine -> routine.name().equals(entry.getKey()));
      if (!collectVersions(current).equals(entry.getValue())) {
        return false;
      }
    }
    return true;
  }

  /** The validity condition of a body names its catalog row and that row's version. */
  private static Set<String> collectVersions(Stream<StoredCode.Function> routines) {
    return routines
        .map(routine -> Objects.requireNonNullElse(routine.body().validitySql(), TRUSTED_VERSION))
        .collect(Collectors.toSet());
  }
}
