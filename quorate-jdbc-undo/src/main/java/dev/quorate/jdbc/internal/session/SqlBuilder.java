package dev.quorate.jdbc.internal.session;

import dev.quorate.jdbc.internal.dialect.ValueCodec;
import dev.quorate.jdbc.internal.sql.SqlFragment;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Composes a statement and its bindings. Values are always bound, never written into the text. */
public final class SqlBuilder {
  private final List<Binding> bindings = new ArrayList<>();
  private final String initialText;

  /** Null until the first append, so that a constant statement keeps its cached hash code. */
  private @Nullable StringBuilder text;

  private boolean hasApplicationWrite;

  public SqlBuilder(String initialText) {
    this.initialText = initialText;
  }

  public SqlBuilder appendText(String sql) {
    if (text == null) {
      text = new StringBuilder(initialText.length() + 128).append(initialText);
    }
    text.append(sql);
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
    return text == null ? initialText : text.toString();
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
