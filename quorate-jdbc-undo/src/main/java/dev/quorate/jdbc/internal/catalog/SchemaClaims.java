package dev.quorate.jdbc.internal.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** Tells which schemas besides their home schemas other resources write. */
@FunctionalInterface
public interface SchemaClaims {
  /** For a catalog that belongs to no running instance. */
  SchemaClaims NONE = (connection, schema) -> null;

  /**
   * Returns which other resource has claimed {@code schema}, as the reason of a refusal; or null.
   */
  @Nullable String describeOtherClaim(Connection connection, String schema) throws SQLException;
}
