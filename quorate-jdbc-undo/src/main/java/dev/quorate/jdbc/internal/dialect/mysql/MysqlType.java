package dev.quorate.jdbc.internal.dialect.mysql;

import dev.quorate.jdbc.internal.dialect.SqlTemplate;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The type of a column, as {@code information_schema.columns} describes it.
 *
 * @param name the lower-case type name, such as {@code varchar}
 * @param definition the type with its arguments and attributes, such as {@code int(10) unsigned}
 * @param maxLength in characters for CHAR and VARCHAR, and otherwise in bytes
 * @param characterSet null unless the column holds text
 */
record MysqlType(
    String name,
    String definition,
    long maxLength,
    int precision,
    int scale,
    @Nullable String characterSet,
    @Nullable String collation) {

  boolean isUnsigned() {
    return definition.contains("unsigned");
  }

  /** Returns the width of an integer type, or 0 for any other type. */
  int getIntegerBitCount() {
    return switch (name) {
      case "tinyint" -> 8;
      case "smallint" -> 16;
      case "mediumint" -> 24;
      case "int" -> 32;
      case "bigint" -> 64;
      default -> 0;
    };
  }

  /** Without it, the server compares a number with text as numbers, and does not round or pad. */
  SqlTemplate getConversion() {
    String arguments = definition.substring(name.length()).replaceFirst(" .*", "");
    return new SqlTemplate(
        switch (name) {
          case "decimal", "binary", "date", "time", "datetime" ->
              "CAST({} AS " + name + arguments + ")";
          case "timestamp" -> "CAST({} AS DATETIME" + arguments + ")";
          case "float" -> "CAST({} AS FLOAT)";
          case "varbinary", "tinyblob", "blob", "mediumblob", "longblob" -> "CAST({} AS BINARY)";
          case "char" -> formatTextConversion("RTRIM({})");
          case "varchar", "tinytext", "text", "mediumtext", "longtext" ->
              formatTextConversion("{}");
          default -> "{}";
        });
  }

  /** Returns {@code expression} in the column's character set and collation. */
  String formatTextConversion(String expression) {
    return "CONVERT(%s USING `%s`) COLLATE `%s`"
        .formatted(
            expression,
            Objects.requireNonNullElse(characterSet, "binary"),
            Objects.requireNonNullElse(collation, "binary"));
  }

  boolean isExactNumeric() {
    return getIntegerBitCount() > 0 || name.equals("decimal");
  }
}
