package dev.quorate.jdbc.sql;

import java.util.List;
import java.util.stream.Stream;

/**
 * A part of an application's statement, as written.
 *
 * @param text the SQL text, with {@code ?} for each parameter
 * @param parameterIndexes the application's index of each {@code ?}
 */
public record SqlFragment(String text, List<Integer> parameterIndexes) {
  public static final SqlFragment EMPTY = new SqlFragment("", List.of());

  public boolean isEmpty() {
    return text.isEmpty();
  }

  /** Appends {@code separator} and {@code other}, unless that is empty. */
  public SqlFragment appendFragment(String separator, SqlFragment other) {
    return other.isEmpty()
        ? this
        : new SqlFragment(
            text + separator + other.text,
            Stream.concat(parameterIndexes.stream(), other.parameterIndexes.stream()).toList());
  }
}
