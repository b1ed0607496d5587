package dev.quorate.jdbc.internal.dialect.postgresql;

import dev.quorate.jdbc.internal.dialect.SqlTemplate;
import dev.quorate.jdbc.internal.dialect.ValueCodec;
import dev.quorate.jdbc.internal.dialect.support.ParameterConverter;
import dev.quorate.jdbc.internal.dialect.support.TextKeys;
import dev.quorate.protocol.LockKey;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A column whose image value is the text that its type's input function accepts.
 *
 * @param lockCodec non-null if equal values can differ in their text
 * @param equalityHashCodec non-null if equal values can differ in the result of {@code lockCodec}
 * @param collation null unless the column's collation is nondeterministic
 */
record PostgresqlTextCodec(
    SqlTemplate selection,
    String placeholder,
    ParameterConverter converter,
    @Nullable ValueCodec lockCodec,
    @Nullable ValueCodec equalityHashCodec,
    @Nullable String collation)
    implements ValueCodec {
  PostgresqlTextCodec(
      SqlTemplate selection,
      String placeholder,
      ParameterConverter converter,
      @Nullable ValueCodec lockCodec) {
    this(selection, placeholder, converter, lockCodec, null, null);
  }

  /** A foreign key compares with the collation of its parent column. */
  @Override
  public String formatReference(String childSql, ValueCodec childCodec) {
    return collation == null || equals(childCodec) ? childSql : childSql + " COLLATE " + collation;
  }

  /** A date may reference a timestamp. The character types share their text. */
  @Override
  public boolean needsConvertedReference(ValueCodec childCodec) {
    return !(childCodec instanceof PostgresqlTextCodec child
        && (placeholder.equals(child.placeholder)
            || (selection.equals(SqlTemplate.IDENTITY) && selection.equals(child.selection))));
  }

  @Override
  public String formatSelection(String columnSql) {
    return selection.formatSql(columnSql);
  }

  @Override
  public String getPlaceholder() {
    return placeholder;
  }

  /** Unlike a cast, {@code concat} keeps the trailing spaces of a {@code char}. */
  @Override
  public String formatExactComparison(String columnSql) {
    return "%1$s IS NOT NULL AND pg_catalog.concat(%1$s) COLLATE \"C\" = ?"
        .formatted(formatSelection(columnSql));
  }

  @Override
  public @Nullable Object readValue(ResultSet row, int columnIndex) throws SQLException {
    return row.getString(columnIndex);
  }

  /** An untyped parameter reaches the input function directly, not through a cast from text. */
  @Override
  public void bindValue(PreparedStatement statement, int parameterIndex, @Nullable Object value)
      throws SQLException {
    statement.setObject(parameterIndex, Objects.toString(value, null), Types.OTHER);
  }

  @Override
  public @Nullable Object convertParameter(Object parameter) {
    return converter.convertParameter(parameter);
  }

  @Override
  public @Nullable ValueCodec getLockCodec() {
    return lockCodec;
  }

  @Override
  public @Nullable ValueCodec getEqualityCodec() {
    return equalityHashCodec == null
        ? null
        : new PostgresqlTextCodec(
            selection, placeholder, converter, equalityHashCodec, null, collation);
  }

  @Override
  public void addToLockKey(LockKey.Builder key, Object value) {
    TextKeys.addToLockKey(key, value.toString());
  }
}
