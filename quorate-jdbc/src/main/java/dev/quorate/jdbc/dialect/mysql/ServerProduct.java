package dev.quorate.jdbc.dialect.mysql;

import java.sql.DatabaseMetaData;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.Arrays;
import java.util.Set;

/** The two servers. Either driver connects to both, and reports its own vendor as the product. */
enum ServerProduct {
  MARIADB("MariaDB", 10, 6),
  MYSQL("MySQL", 8, 0);

  private final String displayName;
  private final int minMajorVersion;
  private final int minMinorVersion;

  ServerProduct(String displayName, int minMajorVersion, int minMinorVersion) {
    this.displayName = displayName;
    this.minMajorVersion = minMajorVersion;
    this.minMinorVersion = minMinorVersion;
  }

  boolean matchesDatabase(DatabaseMetaData database) throws SQLException {
    return Set.of(MARIADB.displayName, MYSQL.displayName)
            .contains(database.getDatabaseProductName())
        && database.getDatabaseProductVersion().contains(MARIADB.displayName) == (this == MARIADB);
  }

  /** Refuses an old {@code version}, which is the result of {@code VERSION()}. */
  void checkVersion(String version) throws SQLException {
    String[] parts = version.split("\\D", -1);
    int[] actual = {Integer.parseInt(parts[0]), Integer.parseInt(parts[1])};
    if (Arrays.compare(actual, new int[] {minMajorVersion, minMinorVersion}) < 0) {
      throw new SQLFeatureNotSupportedException(
          "Quorate needs %s %d.%d or later, not %s"
              .formatted(displayName, minMajorVersion, minMinorVersion, version),
          "0A000");
    }
  }
}
