package dev.quorate.jdbc.internal.dialect;

import java.sql.DatabaseMetaData;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.List;
import java.util.ServiceLoader;

/** The installed dialects. */
public final class Dialects {
  private static final List<DialectProvider> PROVIDERS =
      ServiceLoader.load(DialectProvider.class, Dialects.class.getClassLoader()).stream()
          .map(ServiceLoader.Provider::get)
          .toList();

  private Dialects() {}

  public static List<DialectProvider> getProviders() {
    return PROVIDERS;
  }

  public static DialectProvider findProvider(DatabaseMetaData database) throws SQLException {
    // It reports the product of one shard.
    if (database.isWrapperFor(DatabaseMetaData.class)
        && database
            .unwrap(DatabaseMetaData.class)
            .getClass()
            .getName()
            .contains("ShardingSphere")) {
      throw new SQLFeatureNotSupportedException(
          "Quorate cannot wrap ShardingSphere's data source, which spans several databases. Wrap each shard instead. See docs/scopes.md",
          "0A000");
    }
    for (DialectProvider provider : PROVIDERS) {
      if (provider.supportsDatabase(database)) {
        return provider;
      }
    }
    throw new SQLFeatureNotSupportedException(
        "Quorate has no dialect for " + database.getDatabaseProductName(), "0A000");
  }
}
