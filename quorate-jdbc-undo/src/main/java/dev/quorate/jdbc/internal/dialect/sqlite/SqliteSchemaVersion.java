package dev.quorate.jdbc.internal.dialect.sqlite;

import dev.quorate.jdbc.internal.core.CoreSession;
import dev.quorate.jdbc.internal.dialect.SchemaVersion;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * The file's schema cookie, and the state of one connection that affects definitions. One query of
 * the table-valued pragmas would compile each of them again at every execution.
 *
 * @param enforcesForeignKeys false unless {@code mayHaveForeignKeys}, since SQLite compiles the
 *     pragma at every execution
 */
record SqliteSchemaVersion(
    long cookie,
    List<String> temporaryDefinitions,
    boolean mayHaveForeignKeys,
    boolean enforcesForeignKeys)
    implements SchemaVersion {
  private static final String FOREIGN_KEY_SQL =
      "SELECT count(*) FROM main.sqlite_schema WHERE instr(upper(sql), 'REFERENCES')";

  /**
   * Only some connections have {@code quorate_rowid}, and their versions must equal the others'.
   */
  private static final String TEMPORARY_DEFINITION_SQL =
      "SELECT sql FROM temp.sqlite_schema WHERE name <> 'quorate_rowid'";

  static SqliteSchemaVersion readVersion(CoreSession session, SchemaVersion previous)
      throws SQLException {
    long cookie = queryNumber(session, "PRAGMA main.schema_version");
    boolean mayHaveForeignKeys =
        (previous instanceof SqliteSchemaVersion known && known.cookie == cookie)
            ? known.mayHaveForeignKeys
            : queryNumber(session, FOREIGN_KEY_SQL) > 0;
    return new SqliteSchemaVersion(
        cookie,
        session.queryRows(TEMPORARY_DEFINITION_SQL, SqliteSchemaVersion::readTexts),
        mayHaveForeignKeys,
        mayHaveForeignKeys && queryNumber(session, "PRAGMA foreign_keys") != 0);
  }

  private static long queryNumber(CoreSession session, String sql) throws SQLException {
    return session.queryRows(sql, rows -> rows.next() ? rows.getLong(1) : 0L);
  }

  private static List<String> readTexts(ResultSet rows) throws SQLException {
    if (!rows.next()) {
      return List.of();
    }
    List<String> texts = new ArrayList<>();
    do {
      texts.add(String.valueOf(rows.getString(1)));
    } while (rows.next());
    return List.copyOf(texts);
  }
}
