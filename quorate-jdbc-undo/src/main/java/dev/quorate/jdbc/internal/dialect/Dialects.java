package dev.quorate.jdbc.internal.dialect;

import dev.quorate.jdbc.internal.product.DatabaseProduct;
import java.sql.DatabaseMetaData;
import java.sql.SQLException;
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
    DatabaseProduct product = DatabaseProduct.findProduct(database);
    return PROVIDERS.stream()
        .filter(provider -> provider.getProduct() == product)
        .findFirst()
        .orElseThrow();
  }
}
