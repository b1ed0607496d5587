package dev.quorate.jdbc.internal.dialect.postgresql;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A hash of the versions of all catalog rows from which definitions are loaded. */
final class CatalogFingerprint {
  /** With more tables and indexes, reloading those in use is cheaper. */
  private static final int MAX_RELATION_COUNT = 5_000;

  /** The conditions omit the built-in rows of the large catalogs. */
  private static final List<String> SOURCES =
      List.of(
          "pg_class WHERE oid >= 16384",
          "pg_attribute WHERE attrelid >= 16384",
          "pg_type WHERE oid >= 16384",
          "pg_proc WHERE oid >= 16384",
          "pg_operator WHERE oid >= 16384",
          "pg_rewrite WHERE oid >= 16384",
          "pg_collation WHERE oid >= 16384",
          "pg_amproc WHERE oid >= 16384",
          "pg_attrdef",
          "pg_auth_members",
          "pg_cast",
          "pg_constraint",
          "pg_enum",
          "pg_index",
          "pg_inherits",
          "pg_namespace",
          "pg_policy",
          "pg_publication",
          "pg_publication_rel",
          "pg_sequence",
          "pg_trigger");

  private CatalogFingerprint() {}

  /** Returns null if the catalog is too large. */
  static @Nullable String readFingerprint(Connection connection) throws SQLException {
    String hashes =
        SOURCES.stream().map(CatalogFingerprint::formatHash).collect(Collectors.joining(", "));
    if (connection.getMetaData().getDatabaseMajorVersion() >= 15) {
      hashes += ", " + formatHash("pg_publication_namespace");
    }
    List<String> rows =
        CatalogQueries.queryRows(
            connection,
            """
            SELECT concat_ws(' ', current_user, %s,
              (SELECT sum(hashtext(CAST(r AS text))) FROM pg_catalog.pg_roles r))
            WHERE NOT EXISTS (SELECT FROM pg_catalog.pg_class OFFSET %s)
            """
                .formatted(hashes, MAX_RELATION_COUNT),
            row -> row.getString(1));
    return rows.isEmpty() ? null : rows.get(0);
  }

  private static String formatHash(String source) {
    return "(SELECT coalesce(sum(hashtext(CAST(xmin AS text))), 0) FROM pg_catalog.%s)"
        .formatted(source);
  }
}
