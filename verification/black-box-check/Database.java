import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.RowKey;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;

/** A database that every {@link Instance} wraps. */
interface Database {
  /** Returns the resource name. */
  String name();

  DataSourceOptions getOptions();

  HikariDataSource openPool();

  /** Opens a connection that bypasses the wrapper. */
  Connection openConnection() throws SQLException;

  /** Lists the rows that exist before the load. */
  List<RowKey> listRowKeys();

  /** Counts undo records. A row without a payload is a barrier, which a killed instance leaves. */
  default long countUndoRecords() throws SQLException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT count(payload) FROM quorate_undo")) {
      rows.next();
      return rows.getLong(1);
    }
  }
}
