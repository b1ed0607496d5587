package dev.quorate.jdbc.internal.session;

import dev.quorate.jdbc.internal.core.CatalogReader;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** Borrows a session on first use, so that work served from caches takes no connection. */
@FunctionalInterface
public interface SessionSupplier {
  Session getSession() throws SQLException;

  /** Returns another reader if the snapshot of the session's open transaction can hide DDL. */
  default @Nullable CatalogReader findOutsideReader() throws SQLException {
    return null;
  }

  /** Returns whether SQL may have set an isolation level that the driver does not report. */
  default boolean isIsolationUncertain() {
    return false;
  }

  /** Returns whether the application's connection is read-only and in autocommit mode. */
  default boolean isReadOnlyAutoCommit() {
    return false;
  }

  /** Returns the namespace of the session if the application may have changed it, or else null. */
  default @Nullable String findSelectedNamespace() {
    return null;
  }

  /** Returns whether the application depends on the session, so that no other may replace it. */
  default boolean isPinned() {
    return false;
  }
}
