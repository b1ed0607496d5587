package dev.quorate.jdbc.internal.undo;

import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.Column.Trait;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.undo.Change.CreatedObject;
import dev.quorate.jdbc.internal.undo.Change.Layout;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** The PostgreSQL large objects that a branch creates, and that its undo therefore deletes. */
public final class LargeObjects {
  private static final Layout LAYOUT =
      new Layout(new TableName("pg_catalog", "pg_largeobject_metadata"), List.of("oid"), 1);

  /**
   * A visible object whose creator is in progress is of this transaction or of a subtransaction.
   * The bound on the age excludes frozen ids, which can appear to lie in the future.
   */
  private static final String CREATED_OBJECTS_SQL =
      """
      SELECT oid FROM pg_catalog.pg_largeobject_metadata
      WHERE oid = ANY (CAST(? AS oid[])) AND CASE WHEN age(xmin) BETWEEN -100000 AND 0 THEN
        pg_xact_status((pg_current_xact_id()::text::bigint - age(xmin))::text::xid8) = 'in progress'
        END
      """;

  /** An object that is gone, or that the account may not delete, does not stop the undo. */
  private static final String UNLINK_SQL =
      """
      SELECT pg_catalog.lo_unlink(oid) FROM pg_catalog.pg_largeobject_metadata
      WHERE oid = ANY (CAST(? AS oid[])) AND pg_has_role(lomowner, 'USAGE')
      """;

  private LargeObjects() {}

  /** Returns the objects that the open transaction has created and stored in a row. */
  static List<Change> findCreatedObjects(Session session, List<WrittenRow> rows)
      throws SQLException {
    List<String> oids = new ArrayList<>(0);
    for (WrittenRow row : rows) {
      if (row.table().findColumnWith(Trait.OBJECT_ID) < 0) {
        continue;
      }
      for (Column column : row.table().getMetadata().columns()) {
        Tuple oid =
            column.hasTrait(Trait.OBJECT_ID)
                ? row.findValues(row.change().after(), List.of(column.name()))
                : null;
        if (oid != null) {
          oids.add(String.valueOf(oid.getValue(0)));
        }
      }
    }
    List<Change> objects = new ArrayList<>(0);
    for (String oid : queryObjects(session, CREATED_OBJECTS_SQL, oids)) {
      objects.add(new CreatedObject(LAYOUT, new Tuple(new Object[] {oid})));
    }
    return objects;
  }

  public static void deleteCreatedObjects(Session session, UndoRecord record) throws SQLException {
    queryObjects(
        session,
        UNLINK_SQL,
        record.listChanges(CreatedObject.class).stream()
            .map(object -> String.valueOf(object.key().getValue(0)))
            .toList());
  }

  private static List<String> queryObjects(Session session, String sql, List<String> oids)
      throws SQLException {
    return oids.isEmpty()
        ? List.of()
        : Queries.queryStrings(session.getConnection(), sql, "{" + String.join(",", oids) + "}");
  }
}
