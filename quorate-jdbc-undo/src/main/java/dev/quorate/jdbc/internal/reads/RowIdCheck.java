package dev.quorate.jdbc.internal.reads;

import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.dialect.Column.Trait;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.SqlBody;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.sql.RowIdReferences;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Refuses SQL that names SQLite's implicit row id of a table that global transactions can write.
 * Another insert can take the id of a deleted row, whose undo must then assign a new one.
 */
final class RowIdCheck {
  private RowIdCheck() {}

  /** {@code reads} are those of {@code sql}. */
  static void checkStatement(NameResolver resolver, String sql, ReadPlan.Reads reads)
      throws SQLException {
    Dialect dialect = resolver.dialect();
    if (dialect.getSingleWriter().isEmpty()) {
      return;
    }
    Set<Table> tables = new LinkedHashSet<>();
    reads.others().getReads().forEach(read -> tables.add(read.table()));
    for (TableName name : reads.capturedTables()) {
      resolver.findTable(name).ifPresent(tables::add);
    }
    List<String> texts = new ArrayList<>(List.of(sql));
    for (Table table : tables) {
      for (SqlBody viewQuery : table.getMetadata().readDefinition().sources()) {
        texts.add(Objects.requireNonNullElse(viewQuery.text(), ""));
      }
    }
    for (Table table : tables.stream().filter(RowIdCheck::hasUnstableRowId).toList()) {
      for (String text : texts) {
        String name =
            RowIdReferences.findReference(
                text,
                dialect.getSyntax(),
                table.getName().name(),
                candidate -> tables.stream().anyMatch(other -> declaresColumn(other, candidate)));
        if (name != null) {
          throw SqlErrors.createRefusal(
              "%s of %s, because the undo of a delete can change that implicit id; use the table's key, give it an INTEGER PRIMARY KEY, or accept changed ids with /* quorate:unvalidated */"
                  .formatted(name, table));
        }
      }
    }
  }

  private static boolean hasUnstableRowId(Table table) {
    return table.getPolicy().refusalReason() == null
        && !table.isLocalOnly()
        && table.getMetadata().columns().stream().anyMatch(column -> column.hasTrait(Trait.ROW_ID));
  }

  private static boolean declaresColumn(Table table, String name) {
    int index = table.findColumn(new Identifier(name, false));
    return index >= 0 && !table.getColumn(index).hasTrait(Trait.ROW_ID);
  }
}
