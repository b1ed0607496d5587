package dev.quorate.jdbc.sql;

import java.util.List;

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
}
