package dev.quorate.jdbc.internal.product;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.sql.Connection;
import java.sql.SQLException;

/** Identifies a SQLite file by its inode, since containers may mount it at different paths. */
final class SqliteInspector implements ServerInspector {
  @Override
  public String describeServer(Connection connection) throws SQLException {
    Path file =
        Path.of(
            Queries.queryString(
                connection, "SELECT file FROM pragma_database_list WHERE name = 'main'"));
    try {
      Object fileKey = Files.readAttributes(file, BasicFileAttributes.class).fileKey();
      return "SQLite file " + (fileKey == null ? file : file.getFileName() + " " + fileKey);
    } catch (IOException failure) {
      throw new SQLException("The attributes of " + file + " are unreadable", "08006", failure);
    }
  }

  @Override
  public boolean keepsServer(Connection connection) {
    return true;
  }

  @Override
  public String getTimeSql() {
    return "(julianday('now') - 2440587.5) * 86400";
  }
}
