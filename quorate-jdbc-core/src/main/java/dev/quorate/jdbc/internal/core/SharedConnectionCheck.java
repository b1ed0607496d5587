package dev.quorate.jdbc.internal.core;

import dev.quorate.jdbc.internal.product.SqlStates;
import java.sql.Connection;
import java.sql.SQLException;
import javax.sql.DataSource;

/**
 * Refuses the data sources of Spring that share a connection, also with callers that bypass the
 * wrapper and so take no {@link ConnectionLease}.
 */
public final class SharedConnectionCheck {
  private static final String SPRING_PACKAGE = "org.springframework.jdbc.datasource.";

  private SharedConnectionCheck() {}

  /** {@code connection} is one of {@code pool}, and reveals a proxy behind an opaque decorator. */
  public static void verifyDataSource(DataSource pool, Connection connection) throws SQLException {
    if (wrapsSpringClass(pool, "TransactionAwareDataSourceProxy")
        || String.valueOf(connection).contains("Transaction-aware proxy")) {
      throw SqlStates.createRefusal(
          "to wrap a TransactionAwareDataSourceProxy, which would share a branch's connection; make that proxy the outermost wrapper");
    } else if (wrapsSpringClass(pool, "SingleConnectionDataSource")) {
      throw SqlStates.createRefusal(
          "to wrap a SingleConnectionDataSource, which would share a branch's connection; wrap a connection pool");
    }
  }

  private static boolean wrapsSpringClass(DataSource pool, String simpleName) {
    try {
      return pool.isWrapperFor(
          Class.forName(SPRING_PACKAGE + simpleName, false, pool.getClass().getClassLoader()));
    } catch (ClassNotFoundException | SQLException | RuntimeException undetectable) {
      return false;
    }
  }
}
