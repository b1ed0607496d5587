package dev.quorate.jdbc.internal.session;

import dev.quorate.jdbc.internal.dialect.ValueCodec;
import dev.quorate.jdbc.internal.sql.SqlFragment;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Composes a statement and its bindings. Values are always bound, never written into the text. */
public final class SqlBuilder {
  private static final int INITIAL_PART_COUNT = 12;

  private final List<Binding> bindings = new ArrayList<>();

  /** Its concatenation is the text. It is copied once, and a single part keeps its hash code. */
  private String[] parts = new String[INITIAL_PART_COUNT];

  private int partCount;

  private boolean hasApplicationWrite;

  public SqlBuilder(String initialText) {
    appendText(initialText);
  }

  public SqlBuilder appendText(String sql) {
    if (!sql.isEmpty()) {
      if (partCount == parts.length) {
        parts = Arrays.copyOf(parts, 2 * partCount);
      }
      parts[partCount++] = sql;
    }
    return this;
  }

  /** Appends {@code separator} and {@code fragment}, unless the fragment is empty. */
  public SqlBuilder appendFragment(String separator, SqlFragment fragment, Parameters parameters)
      throws SQLException {
    if (!fragment.isEmpty()) {
      appendText(separator).appendText(fragment.text());
      for (int parameterIndex : fragment.parameterIndexes()) {
        bindings.add(parameters.getArgument(parameterIndex).binding());
      }
    }
    return this;
  }

  /** Binds the next placeholder of the text. */
  public SqlBuilder addBinding(Binding binding) {
    bindings.add(binding);
    return this;
  }

  /** Binds the next placeholders, which are those of the text of {@code part}. */
  public SqlBuilder addBindings(SqlBuilder part) {
    bindings.addAll(part.bindings);
    hasApplicationWrite |= part.hasApplicationWrite;
    return this;
  }

  public SqlBuilder appendSql(SqlBuilder part) {
    return appendText(part.getText()).addBindings(part);
  }

  public SqlBuilder addLong(long value) {
    return addBinding((statement, index) -> statement.setLong(index, value));
  }

  public SqlBuilder addImageValue(ValueCodec codec, @Nullable Object value) {
    return addBinding((statement, index) -> codec.bindValue(statement, index, value));
  }

  /** Makes the statement's warnings those of the application. */
  public SqlBuilder markApplicationWrite() {
    hasApplicationWrite = true;
    return this;
  }

  boolean hasApplicationWrite() {
    return hasApplicationWrite;
  }

  public int getParameterCount() {
    return bindings.size();
  }

  public String getText() {
    if (partCount > 1) {
      parts[0] = String.join("", Arrays.copyOf(parts, partCount));
      partCount = 1;
    }
    return partCount == 0 ? "" : parts[0];
  }

  public void bindAll(PreparedStatement statement) throws SQLException {
    for (int index = 0; index < bindings.size(); index++) {
      bindings.get(index).bindTo(statement, index + 1);
    }
  }

  /** Binds each value, a String or a Long, to the next parameter. */
  SqlBuilder addObjects(Object... values) {
    for (Object value : values) {
      if (value instanceof Long number) {
        addLong(number);
      } else {
        addBinding((statement, index) -> statement.setString(index, (String) value));
      }
    }
    return this;
  }
}
