package dev.quorate.jdbc.internal.core;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;

/** Provides a connection whose catalog queries see all committed DDL. */
public interface CatalogReader {
  /** Queries of the catalog, which take no row locks. */
  @FunctionalInterface
  interface CatalogQuery<T> {
    T runQuery(Connection connection) throws SQLException;
  }

  <T> T readCatalog(CatalogQuery<T> query) throws SQLException;

  /** Like {@link #readCatalog}, but gives up if the connection does not become free at once. */
  default <T> Optional<T> tryReadCatalog(CatalogQuery<T> query) throws SQLException {
    return Optional.of(readCatalog(query));
  }

  /** Returns false if the only connection may be the caller's. */
  default boolean hasOtherConnection() {
    return true;
  }

  /** Returns whether it has a connection even if its callers have exhausted the pool. */
  default boolean retainsConnection() {
    return false;
  }
}
