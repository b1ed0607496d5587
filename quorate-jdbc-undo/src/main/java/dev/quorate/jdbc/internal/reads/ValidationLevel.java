package dev.quorate.jdbc.internal.reads;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.sql.QueryStructure;
import java.sql.SQLException;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** How much of a local query is validated before it returns; one per public {@code ReadMode}. */
public enum ValidationLevel {
  PROVISIONAL,
  DECIDED,
  SNAPSHOT;

  private static final ThreadLocal<ValidationLevel> CURRENT =
      ThreadLocal.withInitial(() -> DECIDED);

  public static ValidationLevel getCurrent() {
    return CURRENT.get();
  }

  public static void setCurrent(ValidationLevel level) {
    CURRENT.set(level);
  }

  /** Returns the level that a comment in {@code sql} names, or null. */
  static @Nullable ValidationLevel parseComment(String sql, SqlSyntax syntax) throws SQLException {
    for (ValidationLevel level : values()) {
      if (QueryStructure.hasComment(
          sql, syntax, "quorate:" + level.name().toLowerCase(Locale.ROOT))) {
        return level;
      }
    }
    return null;
  }
}
