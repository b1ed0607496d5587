package dev.quorate.jdbc.internal.product;

import java.sql.DatabaseMetaData;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.Arrays;
import java.util.Set;

/** The two servers. Either driver connects to both, and reports its own vendor as the product. */
public enum ServerProduct {
  MARIADB("MariaDB", "10.6.0"),
  MYSQL("MySQL", "8.0.29");

  private final String displayName;
  private final String minVersion;

  ServerProduct(String displayName, String minVersion) {
    this.displayName = displayName;
    this.minVersion = minVersion;
  }

  public boolean matchesDatabase(DatabaseMetaData database) throws SQLException {
    return Set.of(MARIADB.displayName, MYSQL.displayName)
            .contains(database.getDatabaseProductName())
        && database.getDatabaseProductVersion().contains(MARIADB.displayName) == (this == MARIADB);
  }

  /** Refuses an old {@code version}, which is the result of {@code VERSION()}. */
  public void checkVersion(String version) throws SQLException {
    if (Arrays.compare(parseVersion(version), parseVersion(minVersion)) < 0) {
      throw new SQLFeatureNotSupportedException(
          "Quorate needs %s %s or later, not %s".formatted(displayName, minVersion, version),
          "0A000");
    }
  }

  private static int[] parseVersion(String version) {
    return Arrays.stream(version.split("\\D+", -1)).limit(3).mapToInt(Integer::parseInt).toArray();
  }
}
