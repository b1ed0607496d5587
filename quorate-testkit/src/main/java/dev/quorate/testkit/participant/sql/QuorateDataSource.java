package dev.quorate.testkit.participant.sql;

import dev.quorate.client.QuorateClient;
import dev.quorate.jdbc.DataSourceOptions;
import java.sql.SQLException;
import javax.sql.DataSource;

/** Holds the signature of the wrapper until quorate-jdbc has the class. */
interface QuorateDataSource extends DataSource {
  @SuppressWarnings("DoNotCallSuggester")
  static QuorateDataSource wrap(
      QuorateClient client, String name, DataSource pool, DataSourceOptions options)
      throws SQLException {
    throw new SQLException("The JDBC wrapper is not part of this commit");
  }

  void close();
}
