package dev.quorate.jdbc.internal.session;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Statements that are sent ahead of the next one, in its round trip. Only pgJDBC can do that. If
 * one fails, the server skips the rest.
 */
public final class LeadingStatements {
  /** Reads the result of a leading query. */
  @FunctionalInterface
  public interface RowConsumer {
    void acceptRows(ResultSet rows) throws SQLException;
  }

  /** {@code translator} returns any failure that is not this statement's unchanged. */
  record Entry(
      SqlBuilder sql, @Nullable RowConsumer consumer, UnaryOperator<SQLException> translator) {
    Entry(SqlBuilder sql, @Nullable RowConsumer consumer) {
      this(sql, consumer, UnaryOperator.identity());
    }
  }

  /** Where a driver sends no scripts, {@code sql} replaces the next statement. */
  record InlineCheck(String sql, ExpectedNamespace namespace) {}

  static final LeadingStatements NONE = new LeadingStatements(List.of(), null);

  private final List<Entry> entries;
  private final @Nullable InlineCheck inlineCheck;

  LeadingStatements(List<Entry> entries, @Nullable InlineCheck inlineCheck) {
    this.entries = entries;
    this.inlineCheck = inlineCheck;
  }

  /** {@code sql} is the statement for which they were taken. */
  public SqlBuilder prependTo(SqlBuilder sql) {
    if (inlineCheck != null) {
      return new SqlBuilder(inlineCheck.sql).addBindings(sql);
    } else if (entries.isEmpty()) {
      return sql;
    }
    SqlBuilder script = new SqlBuilder("");
    entries.forEach(entry -> script.appendSql(entry.sql).appendText("; "));
    return script.appendSql(sql);
  }

  /**
   * Advances the executed {@code statement} to its own result, and returns whether that has rows.
   */
  public boolean readResults(Statement statement, boolean hasFirstRows) throws SQLException {
    if (inlineCheck != null) {
      inlineCheck.namespace.recordSuccess();
    }
    boolean hasRows = hasFirstRows;
    for (Entry entry : entries) {
      if (entry.consumer != null) {
        entry.consumer.acceptRows(statement.getResultSet());
      }
      hasRows = statement.getMoreResults();
    }
    return hasRows;
  }

  public SQLException translateFailure(SQLException failure) {
    if (inlineCheck != null) {
      inlineCheck.namespace.allowRepetition();
      return inlineCheck.namespace.translateFailure(failure);
    }
    SQLException translated = failure;
    for (Entry entry : entries) {
      translated = entry.translator.apply(translated);
    }
    return translated;
  }

  boolean isEmpty() {
    return entries.isEmpty() && inlineCheck == null;
  }
}
