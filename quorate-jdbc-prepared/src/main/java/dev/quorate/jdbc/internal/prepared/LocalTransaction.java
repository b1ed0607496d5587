package dev.quorate.jdbc.internal.prepared;

import dev.quorate.jdbc.internal.prepared.StatementEffects.Access;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A transaction as the application sees it. One statement in autocommit mode is one too. */
final class LocalTransaction {
  final LogicalConnection connection;
  final Target target;
  final boolean isAutoCommit;
  final int isolation;
  final boolean isReadOnly;

  /** The values of {@link #hasPartialWrite} and {@link Target#getReadRowCount} at a savepoint. */
  record SavepointState(boolean hasPartialWrite, long readRowCount) {}

  final Map<Object, SavepointState> savepoints = new HashMap<>(0);

  final LocalSettings localSettings = new LocalSettings();

  /** The highest of its statements. */
  Access access = Access.READ;

  /** Its access if none of {@link #routineNames} has an effect. */
  Access ownAccess = Access.READ;

  final Set<String> routineNames = new HashSet<>(0);

  /** That of its latest statement. */
  @Nullable Thread thread;

  /** If it is read-only, {@link PreparedDialect#countWrites} before its first routine, or -1. */
  long initialWriteCount = -1;

  boolean hasFailedStatement;

  /** Whether it has run {@code SET CONSTRAINTS}, which firing deferred triggers would revert. */
  boolean hasSetConstraints;

  /** Whether a batch, a script or a routine has failed, and may have left some of its writes. */
  boolean hasPartialWrite;

  /** Whether its remaining statements are Quorate's own. */
  boolean isCommitting;

  /** It has no statement, and exists only in case the application uses the driver's own API. */
  volatile boolean isImplicit;

  LocalTransaction(
      LogicalConnection connection,
      Target target,
      boolean isAutoCommit,
      int isolation,
      boolean isReadOnly) {
    this.connection = connection;
    this.target = target;
    this.isAutoCommit = isAutoCommit;
    this.isolation = isolation;
    this.isReadOnly = isReadOnly;
  }
}
