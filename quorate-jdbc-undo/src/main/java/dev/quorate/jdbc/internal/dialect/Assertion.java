package dev.quorate.jdbc.internal.dialect;

import java.sql.SQLException;

/**
 * SQL has no expression that raises an error, so each database needs a conversion or a function.
 *
 * @param template is true if its condition is, and otherwise fails
 * @param failureText occurs in the message of that failure
 */
public record Assertion(SqlTemplate template, String failureText) {
  /** {@code format} has {@code %s} for the {@code failureText}. */
  public static Assertion create(String format, String failureText) {
    return new Assertion(new SqlTemplate(format.replace("%s", failureText)), failureText);
  }

  public boolean isFailure(SQLException failure) {
    return String.valueOf(failure.getMessage()).contains(failureText);
  }

  /** Returns an assertion that fails with {@code newText}. The present text must be a string. */
  public Assertion replaceFailureText(String newText) {
    return create(template.text().replace(failureText, "%s"), newText);
  }
}
