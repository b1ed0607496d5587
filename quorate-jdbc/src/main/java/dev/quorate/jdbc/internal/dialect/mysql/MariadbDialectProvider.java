package dev.quorate.jdbc.internal.dialect.mysql;

import java.util.List;

/** Provides the MariaDB dialect. */
public final class MariadbDialectProvider extends MysqlFamilyProvider {
  public MariadbDialectProvider() {
    super(ServerProduct.MARIADB);
  }

  @Override
  public List<String> getSchemaStatements() {
    return List.of(
        "CREATE SEQUENCE IF NOT EXISTS quorate_undo_sequence CACHE 100000 ENGINE = InnoDB",
        """
        CREATE TABLE IF NOT EXISTS quorate_undo (
          transaction_id BIGINT NOT NULL,
          branch_id BIGINT NOT NULL,
          sequence_number BIGINT NOT NULL,
          payload LONGBLOB,
          PRIMARY KEY (transaction_id, branch_id)
        ) ENGINE = InnoDB\
        """,
        RESOURCE_TABLE_SQL);
  }
}
