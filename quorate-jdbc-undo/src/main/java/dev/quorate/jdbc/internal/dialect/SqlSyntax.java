package dev.quorate.jdbc.internal.dialect;

import java.util.Set;

/** The lexical rules by which a database departs from standard SQL. */
public record SqlSyntax(Set<Feature> features) {
  /** One departure from standard SQL. */
  public enum Feature {
    /** A backslash escapes the next character in every string literal. */
    BACKSLASH_ESCAPES,
    /** {@code E'...'} has backslash escapes. */
    ESCAPE_STRINGS,
    /** {@code $tag$...$tag$} is a string. */
    DOLLAR_QUOTES,
    /** {@code "..."} is a string and not an identifier. */
    DOUBLE_QUOTED_STRINGS,
    BACKTICK_IDENTIFIERS,
    BRACKET_IDENTIFIERS,
    /** An unquoted identifier may start with a digit. */
    LEADING_DIGIT_IDENTIFIERS,
    NESTED_COMMENTS,
    /**
     * {@code #} starts a comment, {@code --} needs whitespace after it, and a block comment that
     * starts with {@code !} or {@code M!} is executed.
     */
    MYSQL_COMMENTS,
    /** {@code ??} is an operator and not two parameters. */
    ESCAPED_QUESTION_MARKS,
    /** {@code ?1}, {@code :name}, {@code @name} and {@code $name} are parameters. */
    NAMED_PARAMETERS,
    /** The right operand of IN can be the name of a table. */
    TABLE_AFTER_IN,
    /** {@code ||} means OR, so it binds less tightly than AND. */
    PIPES_AS_OR,
    /** An auto-increment column generates a value when it is given 0. */
    ZERO_GENERATES_KEY,
    /** The conflict clause of an upsert may assign a column twice. */
    REPEATED_ASSIGNMENTS
  }

  public SqlSyntax {
    features = Set.copyOf(features);
  }

  public static SqlSyntax of(Feature... features) {
    return new SqlSyntax(Set.of(features));
  }

  public boolean hasFeature(Feature feature) {
    return features.contains(feature);
  }
}
