package dev.quorate.jdbc.internal.session;

import java.sql.Connection;
import java.sql.SQLException;

/** Provides a connection whose catalog queries see all committed DDL. */
public interface CatalogReader {
  /** Queries of the catalog, which take no row locks. */
  @FunctionalInterface
  interface CatalogQuery<T> {
    T runQuery(Connection connection) throws SQLException;
  }

  <T> T readCatalog(CatalogQuery<T> query) throws SQLException;

  /** Returns false if the only connection may be the caller's. */
  default boolean hasOtherConnection() {
    return true;
  }

  /** Returns whether it has a connection even if its callers have exhausted the pool. */
  default boolean retainsConnection() {
    return false;
  }
}
