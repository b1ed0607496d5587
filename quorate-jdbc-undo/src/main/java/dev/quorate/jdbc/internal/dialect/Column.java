package dev.quorate.jdbc.internal.dialect;

import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A column of a table, or an expression over its columns that a unique index covers.
 *
 * @param expression the SQL text of such an expression, with unqualified column names
 * @param conversion converts an expression to the value that assigning it would store, so that a
 *     comparison with the column finds exactly the rows that an insert conflicts with
 */
public record Column(
    String name,
    ValueCodec codec,
    Set<Trait> traits,
    @Nullable String expression,
    SqlTemplate conversion) {
  /** A property that affects capture or undo. */
  public enum Trait {
    NOT_NULL,
    /** An insert that omits the column stores something other than NULL. */
    HAS_DEFAULT,
    /** An insert that omits the column stores a new unique value: an identity or a serial. */
    AUTO_INCREMENT,
    /** On MariaDB and MySQL: an insert that omits the column stores a new UUID. */
    UUID_DEFAULT,
    /** Computed from other columns, so undo never writes it. */
    GENERATED,
    /**
     * On MariaDB and MySQL: generated and not stored, so an existing row may have an invalid value.
     */
    VIRTUAL,
    /** Changed by the database on an update, as by {@code ON UPDATE CURRENT_TIMESTAMP}. */
    AUTO_UPDATED,
    /** Absent from {@code SELECT *} and from an insert without a column list. */
    HIDDEN,
    /** An integer or decimal type, in which adding and then subtracting a value is exact. */
    EXACT_NUMERIC,
    /** On MariaDB and MySQL: a CHAR, VARCHAR or TEXT type. */
    CHARACTER_STRING,
    /** Has a PostgreSQL domain, whose constraints are not among those of the table. */
    DOMAIN,
    /** Holds a date and a time. */
    TIMESTAMP,
    /** On MariaDB and MySQL: a text, binary, JSON or spatial value outside the row's buffer. */
    EXTERNAL_BUFFER,
    /** PostgreSQL's {@code oid}, which may reference a large object. */
    OBJECT_ID,
    /**
     * An expression that is not NULL if no undo could restore the row, as if it violates a CHECK.
     */
    VIOLATION,
    /** SQLite's implicit row id, which only an undo may assign. */
    ROW_ID,
    /** In a unique key, NULL equals NULL ({@code NULLS NOT DISTINCT}). */
    NULLS_NOT_DISTINCT
  }

  public Column {
    traits = traits.isEmpty() ? EnumSet.noneOf(Trait.class) : EnumSet.copyOf(traits);
  }

  public Column(String name, ValueCodec codec, Set<Trait> traits) {
    this(name, codec, traits, null, SqlTemplate.IDENTITY);
  }

  /** Creates the hidden column for an indexed expression, which also serves as its name. */
  public static Column createExpression(String expression, ValueCodec codec) {
    return new Column(
        expression, codec, Set.of(Trait.GENERATED, Trait.HIDDEN), expression, SqlTemplate.IDENTITY);
  }

  /** Creates the hidden column for a {@code check} that existing rows need not satisfy. */
  public static Column createViolation(String check, ValueCodec codec) {
    String expression = "CASE WHEN NOT (" + check + ") THEN 1 END";
    return new Column(
        expression,
        codec,
        Set.of(Trait.GENERATED, Trait.HIDDEN, Trait.VIOLATION),
        expression,
        SqlTemplate.IDENTITY);
  }

  public boolean hasTrait(Trait trait) {
    return traits.contains(trait);
  }
}
