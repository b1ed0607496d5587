package dev.quorate.jdbc.internal.dialect.support;

import java.util.UUID;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Implements {@link dev.quorate.jdbc.internal.dialect.ValueCodec#convertParameter} for a text
 * image.
 */
@FunctionalInterface
public interface ParameterConverter {
  ParameterConverter NONE = parameter -> null;

  @Nullable String convertParameter(Object parameter);

  /** Accepts a string that {@code isStoredUnchanged} accepts and that UTF-8 can encode. */
  static ParameterConverter acceptStrings(Predicate<String> isStoredUnchanged) {
    return parameter ->
        parameter instanceof String text
                && !hasUnpairedSurrogate(text)
                && isStoredUnchanged.test(text)
            ? text
            : null;
  }

  private static boolean hasUnpairedSurrogate(String text) {
    for (int index = 0; index < text.length(); ) {
      int codePoint = text.codePointAt(index);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        return true;
      }
      index += Character.charCount(codePoint);
    }
    return false;
  }

  /** Accepts a {@link UUID}, and its canonical string. */
  static ParameterConverter acceptUuids() {
    Predicate<String> isCanonical =
        Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}").asMatchPredicate();
    return parameter ->
        parameter instanceof UUID || (parameter instanceof String text && isCanonical.test(text))
            ? parameter.toString()
            : null;
  }
}
