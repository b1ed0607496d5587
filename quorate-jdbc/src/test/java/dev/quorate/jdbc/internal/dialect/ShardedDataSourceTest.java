package dev.quorate.jdbc.internal.dialect;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.sqlite.SQLiteConnection;
import org.sqlite.jdbc4.JDBC4DatabaseMetaData;

class ShardedDataSourceTest {
  /** Like the class of this name in ShardingSphere-JDBC, it describes one shard. */
  private static final class ShardingSphereDatabaseMetaData extends JDBC4DatabaseMetaData {
    ShardingSphereDatabaseMetaData(Connection shard) throws SQLException {
      super(shard.unwrap(SQLiteConnection.class));
    }
  }

  @Test
  void refusalNamesTheRemedy() throws SQLException {
    try (Connection shard = DriverManager.getConnection("jdbc:sqlite::memory:")) {
      assertThatThrownBy(() -> Dialects.findProvider(new ShardingSphereDatabaseMetaData(shard)))
          .hasMessageContaining("Wrap each shard");
    }
  }
}
