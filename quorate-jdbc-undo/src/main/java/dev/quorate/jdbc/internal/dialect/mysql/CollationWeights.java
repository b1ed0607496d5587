package dev.quorate.jdbc.internal.dialect.mysql;

import dev.quorate.jdbc.internal.dialect.SqlTemplate;
import dev.quorate.jdbc.internal.product.Queries;
import java.io.ByteArrayOutputStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes the comparison keys of printable ASCII text in one collation, without a query. The
 * server supplies the weight of each character once, and confirms the result for every pair of
 * them, which fails for a collation with contractions, such as "ch" in Czech.
 */
final class CollationWeights {
  private static final char FIRST_CHARACTER = ' ';
  private static final char LAST_CHARACTER = '~';

  /** By character, from {@link #FIRST_CHARACTER}. Empty if weights depend on the context. */
  private final List<byte[]> weights;

  private CollationWeights(List<byte[]> weights) {
    this.weights = weights;
  }

  /**
   * Reads the weights of the collation of {@code type}.
   *
   * @param keyQuery selects the comparison key of its parameter
   */
  static CollationWeights readWeights(
      Connection connection, MysqlType type, SqlTemplate weight, String keyQuery)
      throws SQLException {
    List<String> selections = new ArrayList<>();
    StringBuilder pairs = new StringBuilder();
    for (char first = FIRST_CHARACTER; first <= LAST_CHARACTER; first++) {
      selections.add(
          weight.formatSql(type.formatTextConversion("_ascii x'%x'".formatted((int) first))));
      for (char second = LAST_CHARACTER; second >= FIRST_CHARACTER; second--) {
        pairs.append(first).append(second);
      }
    }
    List<byte[]> weights = new ArrayList<>();
    Queries.queryRows(
        connection,
        "SELECT " + String.join(", ", selections),
        row -> {
          while (weights.size() < selections.size()) {
            weights.add(row.getBytes(weights.size() + 1));
          }
          return weights;
        });
    CollationWeights candidate = new CollationWeights(weights);
    byte[] expected =
        Queries.queryRows(connection, keyQuery, row -> row.getBytes(1), pairs.toString()).get(0);
    return !weights.contains(null)
            && Arrays.equals(expected, candidate.computeKey(pairs.toString()))
        ? candidate
        : new CollationWeights(List.of());
  }

  /** Returns the weights of {@code text} without those of trailing spaces, or null. */
  byte @Nullable [] computeKey(String text) {
    if (weights.isEmpty()) {
      return null;
    }
    ByteArrayOutputStream output = new ByteArrayOutputStream(2 * text.length());
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character < FIRST_CHARACTER || character > LAST_CHARACTER) {
        return null;
      }
      output.writeBytes(weights.get(character - FIRST_CHARACTER));
    }
    byte[] key = output.toByteArray();
    byte[] space = weights.get(0);
    int length = key.length;
    while (space.length > 0
        && length >= space.length
        && Arrays.equals(key, length - space.length, length, space, 0, space.length)) {
      length -= space.length;
    }
    return Arrays.copyOf(key, length);
  }
}
