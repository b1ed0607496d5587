package dev.quorate.jdbc.internal.session;

import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.NamespaceChecks;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The namespace for which a statement was planned before its connection was borrowed. No statement
 * that depends on it runs until it is verified, and a mismatch is a {@link ReplanException}.
 */
final class ExpectedNamespace {
  private final Dialect dialect;
  private final NamespaceChecks checks;
  private final String namespace;
  private final Consumer<Boolean> listener;
  private boolean isVerified;

  /** Whether the check is under way, or an error may have aborted the transaction after it. */
  private boolean wasSent;

  /** {@code listener} learns whether the session has {@code namespace}. */
  ExpectedNamespace(
      Dialect dialect, NamespaceChecks checks, String namespace, Consumer<Boolean> listener) {
    this.dialect = dialect;
    this.checks = checks;
    this.namespace = namespace;
    this.listener = listener;
  }

  boolean isVerified() {
    return isVerified;
  }

  boolean wasSent() {
    return wasSent;
  }

  /** Follows a rollback, or an error that leaves the transaction usable. */
  void allowRepetition() {
    wasSent = false;
  }

  /**
   * Returns null unless the check can be a leading statement, which also sets {@code idleTimeout}.
   */
  LeadingStatements.@Nullable Entry createLeadingEntry(@Nullable Duration idleTimeout) {
    String sql = checks.formatLeadingQuery(namespace, idleTimeout);
    if (sql == null) {
      return null;
    }
    wasSent = true;
    return new LeadingStatements.Entry(
        new SqlBuilder(sql), rows -> recordSuccess(), this::translateFailure);
  }

  /** Returns null unless {@code sql} can contain the check. */
  @Nullable String addCheck(String sql) {
    String checked = checks.addCheck(sql, namespace);
    wasSent |= checked != null;
    return checked;
  }

  /** Verifies the namespace in a round trip of its own. */
  void readNamespace(Connection connection) throws SQLException {
    if (!namespace.equals(dialect.inspectBorrowedConnection(connection))) {
      throw recordMismatch(null);
    }
    recordSuccess();
  }

  void recordSuccess() {
    isVerified = true;
    listener.accept(true);
  }

  SQLException translateFailure(SQLException failure) {
    return !isVerified && !(failure instanceof ReplanException) && checks.isFailure(failure)
        ? recordMismatch(failure)
        : failure;
  }

  private ReplanException recordMismatch(@Nullable SQLException cause) {
    wasSent = false;
    listener.accept(false);
    return new ReplanException(
        "The pool's connection has another default schema, role or sql_mode than expected", cause);
  }
}
