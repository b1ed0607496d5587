package dev.quorate.jdbc.internal.session;

import dev.quorate.jdbc.internal.dialect.NamespaceChecks;
import java.sql.Connection;
import org.jspecify.annotations.Nullable;

/**
 * The namespace with which one driver connection was returned to its pool. It still applies if the
 * driver has sent no command since. Only the connection's borrower uses it.
 */
final class ReturnedNamespace {
  private record State(Object commandStamp, String namespace) {}

  private final Connection driverConnection;
  private final @Nullable NamespaceChecks checks;
  private volatile @Nullable State state;

  ReturnedNamespace(Connection driverConnection, @Nullable NamespaceChecks checks) {
    this.driverConnection = driverConnection;
    this.checks = checks;
  }

  void recordReturn(String namespace) {
    Object stamp = readStamp();
    state = stamp == null ? null : new State(stamp, namespace);
  }

  @Nullable String findNamespace() {
    State returned = state;
    return returned != null && returned.commandStamp.equals(readStamp())
        ? returned.namespace
        : null;
  }

  private @Nullable Object readStamp() {
    return checks == null ? null : checks.readCommandStamp(driverConnection);
  }
}
