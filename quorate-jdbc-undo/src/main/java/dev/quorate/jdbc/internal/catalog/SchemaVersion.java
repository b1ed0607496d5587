package dev.quorate.jdbc.internal.catalog;

import dev.quorate.jdbc.internal.core.CoreSession;
import dev.quorate.jdbc.internal.dialect.Dialect;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The values that {@link Dialect#listSchemaVersionQueries} have returned on one connection. */
record SchemaVersion(List<@Nullable Object> values) {
  static final SchemaVersion UNKNOWN = new SchemaVersion(List.of());

  static SchemaVersion readVersion(CoreSession session, List<String> queries) throws SQLException {
    List<@Nullable Object> values = new ArrayList<>(queries.size());
    for (String sql : queries) {
      session.queryRows(
          sql,
          rows -> {
            while (rows.next()) {
              values.add(rows.getObject(1));
            }
            return true;
          });
    }
    return new SchemaVersion(values);
  }
}
