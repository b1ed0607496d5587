package dev.quorate.jdbc.internal.sql;

import java.util.List;
import java.util.stream.Collectors;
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

  public static SqlFragment joinFragments(String separator, List<SqlFragment> fragments) {
    return new SqlFragment(
        fragments.stream().map(SqlFragment::text).collect(Collectors.joining(separator)),
        fragments.stream().flatMap(fragment -> fragment.parameterIndexes.stream()).toList());
  }

  /** Returns this fragment between two texts without parameters. */
  public SqlFragment enclose(String prefix, String suffix) {
    return new SqlFragment(prefix + text + suffix, parameterIndexes);
  }

  /** Gives {@code part}, which was parsed from this fragment's text, the application's indexes. */
  SqlFragment selectPart(SqlFragment part) {
    return new SqlFragment(
        part.text,
        part.parameterIndexes.stream().map(index -> parameterIndexes.get(index - 1)).toList());
  }
}
