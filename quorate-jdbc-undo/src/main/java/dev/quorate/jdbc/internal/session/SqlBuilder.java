package dev.quorate.jdbc.internal.session;

import dev.quorate.jdbc.internal.dialect.ValueCodec;
import dev.quorate.jdbc.internal.sql.SqlFragment;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Composes a statement and its bindings. Values are always bound, never written into the text. */
public final class SqlBuilder {
  private static final Binding[] NO_BINDINGS = {};
  private static final int INITIAL_BINDING_COUNT = 5;

  private Binding[] bindings = NO_BINDINGS;
  private int bindingCount;

  /** The whole text unless there is a {@link #buffer}. A single part keeps its hash code. */
  private String text;

  private @Nullable StringBuilder buffer;
  private boolean hasApplicationWrite;

  public SqlBuilder(String initialText) {
    text = initialText;
  }

  public SqlBuilder appendText(String sql) {
    if (buffer != null) {
      buffer.append(sql);
    } else if (text.isEmpty()) {
      text = sql;
    } else if (!sql.isEmpty()) {
      buffer = new StringBuilder(2 * (text.length() + sql.length()) + 32).append(text).append(sql);
    }
    return this;
  }

  /** Appends {@code separator} and {@code fragment}, unless the fragment is empty. */
  public SqlBuilder appendFragment(String separator, SqlFragment fragment, Parameters parameters)
      throws SQLException {
    if (!fragment.isEmpty()) {
      appendText(separator).appendText(fragment.text());
      List<Integer> indexes = fragment.parameterIndexes();
      for (int position = 0; position < indexes.size(); position++) {
        addBinding(parameters.getArgument(indexes.get(position)).binding());
      }
    }
    return this;
  }

  /** Binds the next placeholder of the text. */
  public SqlBuilder addBinding(Binding binding) {
    if (bindingCount == bindings.length) {
      bindings =
          bindingCount == 0
              ? new Binding[INITIAL_BINDING_COUNT]
              : Arrays.copyOf(bindings, 2 * bindingCount);
    }
    bindings[bindingCount++] = binding;
    return this;
  }

  /** Binds the next placeholders, which are those of the text of {@code part}. */
  public SqlBuilder addBindings(SqlBuilder part) {
    for (int index = 0, count = part.bindingCount; index < count; index++) {
      addBinding(part.bindings[index]);
    }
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
    return bindingCount;
  }

  public String getText() {
    if (buffer != null) {
      text = buffer.toString();
      buffer = null;
    }
    return text;
  }

  public void bindAll(PreparedStatement statement) throws SQLException {
    for (int index = 0; index < bindingCount; index++) {
      bindings[index].bindTo(statement, index + 1);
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
