package dev.quorate.jdbc.internal.dialect;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * SQL that the database runs for a view, a trigger or a routine.
 *
 * @param text null if the account cannot see it, or it is in another language
 * @param schemas in which an unqualified name may be resolved, beside the session's namespace
 * @param validitySql a condition that holds until DDL replaces the text; null if none is needed
 * @param triggerArguments those of a PostgreSQL trigger, separated by spaces; otherwise empty
 */
public record SqlBody(
    @Nullable String text,
    List<String> schemas,
    @Nullable String validitySql,
    String triggerArguments) {
  public SqlBody(@Nullable String text, List<String> schemas, @Nullable String validitySql) {
    this(text, schemas, validitySql, "");
  }

  public SqlBody(@Nullable String text, List<String> schemas) {
    this(text, schemas, null);
  }
}
