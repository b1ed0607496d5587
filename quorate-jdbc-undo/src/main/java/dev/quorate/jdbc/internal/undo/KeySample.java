package dev.quorate.jdbc.internal.undo;

import dev.quorate.jdbc.internal.catalog.ColumnList;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.dialect.Column.Trait;
import dev.quorate.jdbc.internal.dialect.ForeignKey;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import java.sql.ResultSet;
import java.sql.SQLException;

/**
 * What a few child rows show about a foreign key whose generated parents are too common to look up
 * each. An ascending key can only meet the orphans with the highest values, so the sample has
 * those.
 *
 * @param allowsLookup whether a query for one value's child rows is cheap, or the key is not
 *     validated
 */
record KeySample(boolean allowsLookup, boolean hasOrphans) {
  static final KeySample NONE = new KeySample(false, false);

  private static final int MAX_ROW_COUNT = 256;

  static KeySample readSample(Session session, ForeignKey key, Table parent, Table child)
      throws SQLException {
    ColumnList columns = child.createColumnList(key.childColumns());
    // A validated key has no orphans, so it justifies no scan of an unindexed table.
    boolean coversAllRows =
        !key.isValidated()
            || session.getDialect().getConstraintControl().hasChildIndex(session, key);
    if (columns.size() > 1 || !columns.getColumn(0).hasTrait(Trait.EXACT_NUMERIC)) {
      SqlBuilder sizeQuery =
          new SqlBuilder(
              "SELECT 1 FROM " + child.getSqlName() + " LIMIT 1 OFFSET " + MAX_ROW_COUNT);
      return new KeySample(
          coversAllRows || !session.executeSelect(sizeQuery, ResultSet::next), false);
    }
    String query =
        """
        SELECT COUNT(*), COUNT((SELECT 1 FROM %1$s p WHERE p.%2$s = c.%4$s LIMIT 1))
        FROM (SELECT %4$s FROM %3$s WHERE %4$s IS NOT NULL %5$s LIMIT %6$s) c
        """
            .formatted(
                parent.getSqlName(),
                parent.createColumnList(key.parentColumns()).getColumnSql(0),
                child.getSqlName(),
                columns.getColumnSql(0),
                coversAllRows ? "ORDER BY 1 DESC" : "",
                MAX_ROW_COUNT);
    return session.executeSelect(
        new SqlBuilder(query),
        row -> {
          row.next();
          return new KeySample(
              coversAllRows || row.getInt(1) < MAX_ROW_COUNT, row.getInt(2) < row.getInt(1));
        });
  }
}
