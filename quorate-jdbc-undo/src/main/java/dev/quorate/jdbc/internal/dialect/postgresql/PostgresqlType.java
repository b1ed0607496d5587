package dev.quorate.jdbc.internal.dialect.postgresql;

import dev.quorate.jdbc.internal.dialect.support.DecimalCodec;
import org.jspecify.annotations.Nullable;

/**
 * The type of a column, with domains resolved to their base type.
 *
 * @param name the unqualified catalog name, such as {@code int4}
 * @param sql the quoted and qualified name, which implies no length
 * @param kind {@code pg_type.typtype}
 * @param elementKind the {@code typtype} of {@code elementName}, or {@code b}
 * @param modifier {@code atttypmod}; negative if the type has no length or precision
 * @param elementName the name of an array's element type, with domains resolved
 * @param declaredElementName likewise, without resolving a domain
 * @param nondeterministicCollation the quoted and qualified name of such a collation
 */
record PostgresqlType(
    String name,
    String sql,
    char kind,
    char elementKind,
    int modifier,
    @Nullable String elementName,
    @Nullable String declaredElementName,
    @Nullable String nondeterministicCollation) {
  /** A modifier is offset by the header size of a variable-length value. */
  private static final int MODIFIER_OFFSET = 4;

  boolean hasDeterministicCollation() {
    return nondeterministicCollation == null;
  }

  boolean isEnum() {
    return kind == 'e';
  }

  /** Returns whether this is a composite, range or multirange type. */
  boolean isContainer() {
    return "crm".indexOf(kind) >= 0;
  }

  boolean hasContainerElements() {
    return "crm".indexOf(elementKind) >= 0;
  }

  int getMaxLength() {
    return modifier < 0 ? Integer.MAX_VALUE : modifier - MODIFIER_OFFSET;
  }

  /** Returns null for an unconstrained {@code numeric}, and for a negative scale. */
  DecimalCodec.@Nullable Limits getDecimalLimits() {
    int precision = (modifier - MODIFIER_OFFSET) >> Short.SIZE;
    int scale = (modifier - MODIFIER_OFFSET) & 0xFFFF;
    return modifier < 0 || scale > precision
        ? null
        : new DecimalCodec.Limits(precision, scale, false);
  }
}
