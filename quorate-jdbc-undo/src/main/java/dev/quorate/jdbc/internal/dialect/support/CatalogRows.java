package dev.quorate.jdbc.internal.dialect.support;

import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.Column.Trait;
import dev.quorate.jdbc.internal.dialect.SqlTemplate;
import dev.quorate.jdbc.internal.dialect.ValueCodec;
import java.util.Collection;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Assembles definitions from the rows of catalog queries. */
public final class CatalogRows {
  private CatalogRows() {}

  /** Creates a column with the traits that {@code hasTrait} maps to true. */
  public static Column createColumn(
      String name, ValueCodec codec, SqlTemplate conversion, Map<Trait, Boolean> hasTrait) {
    Set<Trait> traits = EnumSet.noneOf(Trait.class);
    hasTrait.forEach(
        (trait, isPresent) -> {
          if (isPresent) {
            traits.add(trait);
          }
        });
    return new Column(name, codec, traits, null, conversion);
  }

  /** Returns the column names of each index. A part that is an expression has none. */
  public static <T> List<List<String>> listIndexColumns(
      List<T> parts,
      Function<T, String> getIndexName,
      Function<T, @Nullable String> getColumnName) {
    return groupRows(parts, getIndexName).stream()
        .map(
            index ->
                index.stream()
                    .flatMap(part -> Stream.ofNullable(getColumnName.apply(part)))
                    .toList())
        .toList();
  }

  /** Groups the parts of indexes or constraints, and keeps the order of groups and of parts. */
  public static <T> Collection<List<T>> groupRows(List<T> rows, Function<T, String> getGroupName) {
    return rows.stream()
        .collect(Collectors.groupingBy(getGroupName, LinkedHashMap::new, Collectors.toList()))
        .values();
  }
}
