package dev.quorate.jdbc.internal.reads;

import dev.quorate.jdbc.internal.catalog.MarkedIndex;
import dev.quorate.jdbc.internal.catalog.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A read of the rows that have given values in the columns of {@code index}.
 *
 * @param testsExistence whether it depends only on whether a referenced value exists
 */
record Lookup(Table table, MarkedIndex index, List<ValueSource> values, boolean testsExistence) {
  /** Returns a lookup for each index all of whose columns have values, the most selective first. */
  static List<Lookup> listLookups(Table table, IntFunction<@Nullable ValueSource> findValues) {
    List<Lookup> lookups = new ArrayList<>();
    for (MarkedIndex index : table.getMarkFormat().getIndexes()) {
      List<ValueSource> values = new ArrayList<>();
      for (int position = 0; position < index.getColumns().size(); position++) {
        ValueSource source = findValues.apply(index.getColumns().getIndex(position));
        if (source != null) {
          values.add(source);
        }
      }
      if (values.size() == index.getColumns().size()) {
        lookups.add(new Lookup(table, index, values, false));
      }
    }
    return lookups;
  }

  boolean findsAtMostOneRow() {
    return index.isUnique()
        && values.stream()
            .allMatch(
                source ->
                    source instanceof ValueSource.SingleResultValue
                        || (source instanceof ValueSource.Operands list
                            && list.operands().size() == 1));
  }
}
