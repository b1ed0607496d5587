package dev.quorate.jdbc.internal.prepared;

/**
 * What a statement may do, as far as its text shows.
 *
 * @param changesSession whether it takes a lock or changes a setting that outlives its transaction
 * @param callsUnknownCode whether it runs a routine that could do so
 * @param readsDiagnostics whether it reads a result of the session's earlier statements, as {@code
 *     ROW_COUNT()} and {@code lastval()} do
 * @param isCompound whether a failure can leave a part of its writes, as in a batch
 */
record StatementEffects(
    Access access,
    boolean changesSession,
    boolean callsUnknownCode,
    boolean readsDiagnostics,
    boolean isCompound) {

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
    return new StatementEffects(access, false, false, false, false);
  }

  /** Returns the effects of a batch or a script that has both statements. */
  StatementEffects combineWith(StatementEffects other) {
    return new StatementEffects(
        access.selectMax(other.access),
        changesSession || other.changesSession,
        callsUnknownCode || other.callsUnknownCode,
        readsDiagnostics || other.readsDiagnostics,
        /* isCompound= */ true);
  }
}
