package dev.quorate.jdbc.internal.dialect.sqlite;

import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.DialectProvider;
import dev.quorate.jdbc.internal.product.DatabaseProduct;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** SQLite 3.37 or later, through the sqlite-jdbc driver. */
public final class SqliteDialectProvider implements DialectProvider {
  @Override
  public List<String> getNames() {
    return List.of("sqlite");
  }

  @Override
  public DatabaseProduct getProduct() {
    return DatabaseProduct.SQLITE;
  }

  /** WITHOUT ROWID writes one B-tree per record and leaves {@code last_insert_rowid()} alone. */
  @Override
  public List<String> getSchemaStatements() {
    return List.of(
        """
        CREATE TABLE IF NOT EXISTS quorate_undo (
          transaction_id INTEGER NOT NULL,
          branch_id INTEGER NOT NULL,
          sequence_number INTEGER NOT NULL,
          payload BLOB,
          PRIMARY KEY (transaction_id, branch_id)
        ) WITHOUT ROWID\
        """,
        """
        CREATE TABLE IF NOT EXISTS quorate_resource (
          id INTEGER PRIMARY KEY,
          resource_name TEXT NOT NULL,
          cluster_id TEXT NOT NULL,
          term INTEGER NOT NULL
        ) WITHOUT ROWID\
        """);
  }

  @Override
  public Dialect createDialect(Connection connection) throws SQLException {
    return new SqliteDialect(connection);
  }
}
