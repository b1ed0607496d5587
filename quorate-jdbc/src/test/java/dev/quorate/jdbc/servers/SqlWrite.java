package dev.quorate.jdbc.servers;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A statement with integer parameters. With several parameter lists it is a batch.
 *
 * @param isRolledBackToSavepoint whether it runs after a savepoint that is then restored
 */
public record SqlWrite(
    String sql, List<List<Integer>> parameterLists, boolean isRolledBackToSavepoint) {
  public static SqlWrite createSingle(String sql) {
    return new SqlWrite(sql, List.of(List.of()), false);
  }

  public SqlWrite withoutReadValidation() {
    return new SqlWrite(
        "/* quorate:unvalidated */ " + sql, parameterLists, isRolledBackToSavepoint);
  }

  /** Returns the update count of each parameter list. */
  public List<Integer> execute(Connection connection) throws SQLException {
    Savepoint savepoint = isRolledBackToSavepoint ? connection.setSavepoint() : null;
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      boolean isBatch = parameterLists.size() > 1;
      for (List<Integer> parameters : parameterLists) {
        for (int index = 0; index < parameters.size(); index++) {
          statement.setInt(index + 1, parameters.get(index));
        }
        if (isBatch) {
          statement.addBatch();
        }
      }
      int[] counts = isBatch ? statement.executeBatch() : new int[] {statement.executeUpdate()};
      if (savepoint != null) {
        connection.rollback(savepoint);
      }
      return IntStream.of(counts).boxed().toList();
    }
  }
}
