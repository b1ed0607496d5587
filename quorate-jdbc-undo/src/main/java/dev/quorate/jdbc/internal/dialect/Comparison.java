package dev.quorate.jdbc.internal.dialect;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How a column compares with the values of a statement. A <em>key value</em> is the argument of
 * {@link ValueCodec#addToLockKey}, of the column's lock codec if it has one.
 *
 * @param domain two columns of one domain are equal only if their key values give equal keys
 * @param keyQuery selects the key value of the text in its one parameter, if the server can
 * @param conversionTest whether an assignment may store another value than the given one
 */
public record Comparison(
    String domain,
    Converter converter,
    @Nullable String keyQuery,
    Predicate<Object> conversionTest) {
  /** Longer numbers would be inexact where MySQL compares text with a number as doubles. */
  private static final Pattern INTEGER = Pattern.compile("-?[0-9]{1,15}");

  private static final Pattern DATE = Pattern.compile("[1-9][0-9]{3}-[0-9]{2}-[0-9]{2}");

  /** Computes a key value without the database. */
  @FunctionalInterface
  public interface Converter {
    /**
     * Returns the key value of every row in which {@code column = value} holds, and of a row that
     * has stored {@code value}. Returns null if that is not certain.
     */
    @Nullable Object convertValue(Object value);
  }

  public Comparison(String domain, Converter converter) {
    this(domain, converter, null);
  }

  public Comparison(String domain, Converter converter, @Nullable String keyQuery) {
    this(domain, converter, keyQuery, value -> false);
  }

  public static boolean haveSameDomain(@Nullable Comparison first, @Nullable Comparison second) {
    return first != null && second != null && first.domain.equals(second.domain);
  }

  /** Accepts the integers that {@code codec} stores exactly, as any exact Java type or as text. */
  public static Comparison compareIntegers(ValueCodec codec) {
    return new Comparison(
        "number",
        value -> {
          if (value instanceof Boolean isTrue) {
            return codec.convertParameter(isTrue ? 1L : 0L);
          } else if (value instanceof String
              || value instanceof BigDecimal
              || value instanceof BigInteger) {
            String text = value.toString();
            return INTEGER.matcher(text).matches()
                ? codec.convertParameter(Long.parseLong(text))
                : null;
          }
          return codec.convertParameter(value);
        });
  }

  /** A {@code java.sql.Date} is not accepted, because its day depends on the driver's zone. */
  public static Comparison compareDates() {
    return new Comparison(
        "date",
        value ->
            (value instanceof LocalDate || value instanceof String)
                    && DATE.matcher(value.toString()).matches()
                ? value.toString()
                : null);
  }
}
