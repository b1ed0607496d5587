package dev.quorate.jdbc.internal.proxy;

import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.proxy.JdbcProxy.Arguments;
import dev.quorate.jdbc.internal.session.BufferedRows.Cell;
import dev.quorate.jdbc.internal.session.BufferedRows.ColumnDescription;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SessionSupplier;
import java.io.InputStream;
import java.lang.reflect.Array;
import java.lang.reflect.Method;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.Blob;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.Types;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Answers a getter for a buffered value. Conversions depend on the driver and its properties, so
 * the driver does all but those between integers, on the result of a query that returns the value
 * again.
 */
final class CellConverter {
  private static final Map<Class<?>, Function<BigDecimal, Object>> INTEGER_CONVERSIONS =
      Map.of(
          Long.class,
          BigDecimal::longValueExact,
          Integer.class,
          BigDecimal::intValueExact,
          Short.class,
          BigDecimal::shortValueExact,
          BigInteger.class,
          BigDecimal::toBigIntegerExact,
          BigDecimal.class,
          number -> number);

  /** On MariaDB and MySQL, the cast of such a value has other raw bytes than its column. */
  private static final Set<Integer> TYPES_CHANGED_BY_CAST =
      Set.of(Types.BIT, Types.BOOLEAN, Types.DATE, Types.TIME, Types.TIMESTAMP);

  private CellConverter() {}

  static @Nullable Object convertCell(
      SessionSupplier sessions,
      ColumnDescription column,
      Cell cell,
      Method getter,
      Arguments arguments)
      throws SQLException {
    Object option = arguments.size() > 1 ? arguments.getValue(1) : null;
    Class<?> type = option instanceof Class<?> requested ? requested : getter.getReturnType();
    Class<?> boxedType = java.lang.invoke.MethodType.methodType(type).wrap().returnType();
    Object value = cell.value();
    String text = cell.text();
    if (cell.isNull()) {
      return type.isPrimitive() ? Array.get(Array.newInstance(type, 1), 0) : null;
    } else if (type == String.class) {
      return text;
    } else if (option == null || option instanceof Class) {
      Function<BigDecimal, Object> conversion = INTEGER_CONVERSIONS.get(boxedType);
      if (boxedType.isInstance(value)) {
        return value instanceof byte[] bytes ? bytes.clone() : value; // A replay compares the cell.
      } else if (value instanceof Boolean
          && Number.class.isAssignableFrom(boxedType)
          && text != null
          && text.matches("-?\\d+")) {
        // A TINYINT(1) is true for every value but 0.
        return convertCell(
            sessions,
            new ColumnDescription(column.label(), Types.BIGINT, "int8", column.precision(), 0),
            new Cell(Long.valueOf(text), text),
            getter,
            arguments);
      } else if (conversion != null
          && (Parameters.normalizeValue(value) instanceof Long || value instanceof BigInteger)) {
        try {
          return conversion.apply(new BigDecimal(String.valueOf(value)));
        } catch (ArithmeticException overflow) {
          throw new SQLDataException(
              "Column " + column.label() + " is out of range for " + type.getName(),
              "22003",
              overflow);
        }
      }
    }
    Session session = sessions.getSession();
    if ((type == byte[].class || type == InputStream.class)
        && session.getDialect().hasDiagnosticsArea()
        && TYPES_CHANGED_BY_CAST.contains(column.jdbcType())
        && !(value instanceof byte[])) {
      throw new SQLFeatureNotSupportedException(
          "Column %s of type %s was copied without its raw bytes; read it with getObject or getString"
              .formatted(column.label(), column.typeName()),
          "0A000");
    }
    return convertByDriver(session, column, cell, getter, arguments);
  }

  private static @Nullable Object convertByDriver(
      Session session, ColumnDescription column, Cell cell, Method getter, Arguments arguments)
      throws SQLException {
    Dialect dialect = session.getDialect();
    // SQLite's values have types, and its columns have none.
    boolean isSqlite = dialect.getSingleWriter().isPresent();
    Object value =
        cell.value() instanceof Blob blob
            ? blob.getBytes(1, Math.toIntExact(blob.length()))
            : cell.value();
    Object parameter =
        isSqlite
                || value instanceof byte[]
                || (value instanceof Boolean && column.typeName().equalsIgnoreCase("BIT"))
            ? value
            : cell.exactText();
    String expression =
        isSqlite
            ? "?"
            : "CAST(? AS "
                + (dialect.hasDiagnosticsArea()
                    ? formatMysqlType(column)
                    : formatPostgresqlType(dialect, column.typeName()))
                + ")";
    if (dialect.hasDiagnosticsArea()
        && column.typeName().equals("BIT")
        && value instanceof byte[] bits) {
      parameter = new BigInteger(1, bits).toString();
    } else if (dialect.hasDiagnosticsArea() && column.typeName().equals("YEAR")) {
      // MariaDB has no cast to YEAR, which the drivers read as a number or as its first day.
      Class<?> type =
          arguments.getValue(arguments.size() - 1) instanceof Class<?> requested
              ? requested
              : getter.getReturnType();
      expression =
          type.isPrimitive() || Number.class.isAssignableFrom(type)
              ? "CAST(? AS SIGNED)"
              : "MAKEDATE(?, 1)";
      if (type == java.sql.Date.class && value instanceof java.sql.Date) {
        return value; // MariaDB's driver ignores the calendar here.
      }
    }
    try (PreparedStatement query =
        session.getConnection().prepareStatement("SELECT " + expression + " AS cell")) {
      query.setObject(1, parameter);
      try (ResultSet row = query.executeQuery()) {
        row.next();
        return JdbcProxy.callDelegate(
            row,
            getter,
            arguments.replaceValue(
                0, arguments.getValue(0) instanceof String ? "cell" : (Object) 1));
      }
    }
  }

  /** pgJDBC quotes only the name of a type outside the search path. */
  private static String formatPostgresqlType(Dialect dialect, String name) {
    return switch (name) {
      case "smallserial" -> "int2";
      case "serial" -> "int4";
      case "bigserial" -> "int8";
      default -> name.matches("\"[^\"]+\"\\.\"[^\"]+\"") ? name : dialect.quoteIdentifier(name);
    };
  }

  private static String formatMysqlType(ColumnDescription column) {
    return switch (column.jdbcType()) {
      case Types.BIT -> "UNSIGNED";
      case Types.BOOLEAN, Types.TINYINT, Types.SMALLINT, Types.INTEGER, Types.BIGINT ->
          column.typeName().contains("UNSIGNED") ? "UNSIGNED" : "SIGNED";
      case Types.DECIMAL, Types.NUMERIC -> "DECIMAL(65, " + column.scale() + ")";
      case Types.REAL, Types.FLOAT, Types.DOUBLE -> "DOUBLE";
      case Types.DATE -> "DATE";
      case Types.TIME -> "TIME(6)";
      case Types.TIMESTAMP -> "DATETIME(6)";
      case Types.BINARY, Types.VARBINARY, Types.LONGVARBINARY, Types.BLOB ->
          column.typeName().equals("BIT") ? "UNSIGNED" : "BINARY";
      default -> "CHAR";
    };
  }
}
