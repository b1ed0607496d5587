package dev.quorate.jdbc.internal.prepared;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a statement may do, as far as its text shows.
 *
 * @param changesSession whether it takes a lock or changes a setting that outlives its transaction
 * @param callsUnknownCode whether it runs a routine that could do so
 * @param readsDiagnostics whether it reads a result of the session's earlier statements, as {@code
 *     ROW_COUNT()} and {@code lastval()} do
 * @param isCompound whether a failure can leave a part of its writes, as in a batch
 * @param ownAccess its access if none of {@code routineNames} has an effect
 * @param routineNames those of the unknown routines that it calls, without their schemas
 * @param writtenTables on MySQL, the quoted name of each statement's only target
 * @param settingChanges PostgreSQL's settings or MySQL's user variables, in the order of the text
 */
record StatementEffects(
    Access access,
    boolean changesSession,
    boolean callsUnknownCode,
    boolean readsDiagnostics,
    boolean isCompound,
    Access ownAccess,
    Set<String> routineNames,
    Set<String> writtenTables,
    List<SettingChange> settingChanges) {

  /**
   * A {@code SET}, a {@code RESET}, a {@code set_config} or an assignment.
   *
   * @param name empty if it is the parameter at {@code parameterIndex}, or computed in SQL
   * @param isLocal whether it ends with its transaction
   */
  record SettingChange(String name, int parameterIndex, boolean isLocal) {
    /** The name of a {@code SET CONSTRAINTS}, which has no value to save. */
    static final String CONSTRAINT_MODES = "constraint modes";

    /** The name of MySQL's {@code USE}. */
    static final String CURRENT_DATABASE = "current database";
  }

  /** In ascending order. */
  enum Access {
    /** It leaves nothing in its transaction. */
    READ,
    /** It leaves locks, savepoints or settings, and writes nothing. */
    LOCK,
    UNKNOWN,
    WRITE;

    Access selectMax(Access other) {
      return compareTo(other) >= 0 ? this : other;
    }

    boolean mayWrite() {
      return this == UNKNOWN || this == WRITE;
    }
  }

  static final StatementEffects NONE = forAccess(Access.READ);
  static final StatementEffects SAVEPOINT = forAccess(Access.LOCK);
  static final StatementEffects WRITE = forAccess(Access.WRITE);

  /** The use of the driver's own API, such as COPY or a large object. */
  static final StatementEffects DRIVER_CALL = forAccess(Access.UNKNOWN);

  static StatementEffects forAccess(Access access) {
    return new StatementEffects(
        access, false, false, false, false, access, Set.of(), Set.of(), List.of());
  }

  /** Returns the effects of a batch or a script that has both statements. */
  StatementEffects combineWith(StatementEffects other) {
    return new StatementEffects(
        access.selectMax(other.access),
        changesSession || other.changesSession,
        callsUnknownCode || other.callsUnknownCode,
        readsDiagnostics || other.readsDiagnostics,
        /* isCompound= */ true,
        ownAccess.selectMax(other.ownAccess),
        combineSets(routineNames, other.routineNames),
        combineSets(writtenTables, other.writtenTables),
        Stream.concat(settingChanges.stream(), other.settingChanges.stream()).distinct().toList());
  }

  private static Set<String> combineSets(Set<String> first, Set<String> second) {
    if (first.containsAll(second)) {
      return first;
    }
    Set<String> union = new HashSet<>(first);
    union.addAll(second);
    return union;
  }
}
