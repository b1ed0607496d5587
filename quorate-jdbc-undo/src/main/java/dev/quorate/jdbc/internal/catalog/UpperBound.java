package dev.quorate.jdbc.internal.catalog;

import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.Column.Trait;
import dev.quorate.jdbc.internal.dialect.TableMetadata;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A declared upper bound of the reservable column {@code counterIndex}.
 *
 * @param constant null if the bound is in the column {@code boundIndex}, which is otherwise -1
 * @param isShared false if only this instance enforces it
 */
public record UpperBound(
    int counterIndex, @Nullable BigDecimal constant, int boundIndex, boolean isShared) {
  /** Returns the bounds of all instances, and those that only this one has declared. */
  static List<UpperBound> findBounds(
      TableMetadata table, Declarations declarations, Set<Integer> counterIndexes)
      throws SQLException {
    List<UpperBound> bounds = new ArrayList<>();
    for (Declarations.Counter counter :
        Stream.concat(
                declarations.counters().stream(),
                declarations.agreement().own().counters().stream())
            .distinct()
            .toList()) {
      int counterIndex = TablePolicy.findDeclaredColumn(table, counter.column());
      if (!Declarations.matchesTable(counter.table(), table.name())
          || !counterIndexes.contains(counterIndex)) {
        continue;
      }
      boolean isShared = declarations.counters().contains(counter);
      String name = counter.upperBoundColumn();
      if (name != null) {
        int boundIndex = TablePolicy.findDeclaredColumn(table, name);
        String problem = findProblem(table, boundIndex, counterIndexes);
        if (problem == null) {
          bounds.add(new UpperBound(counterIndex, null, boundIndex, isShared));
        } else if (!declarations.agreement().isAdopted(counter)) {
          throw SqlErrors.createRefusal(
              "the upper bound "
                  + name
                  + " of "
                  + table.name()
                  + "."
                  + counter.column()
                  + ": "
                  + problem);
        }
      } else if (counter.upperBound() != null) {
        bounds.add(new UpperBound(counterIndex, counter.upperBound(), -1, isShared));
      }
    }
    return bounds;
  }

  private static @Nullable String findProblem(
      TableMetadata table, int boundIndex, Set<Integer> counterIndexes) {
    if (boundIndex < 0) {
      return "it does not exist";
    }
    Column column = table.columns().get(boundIndex);
    if (!column.hasTrait(Trait.EXACT_NUMERIC) || column.hasTrait(Trait.GENERATED)) {
      return "it is not a stored integer or decimal";
    }
    return counterIndexes.contains(boundIndex) ? "it is reservable itself" : null;
  }
}
