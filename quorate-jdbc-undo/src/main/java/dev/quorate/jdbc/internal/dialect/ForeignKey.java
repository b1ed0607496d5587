package dev.quorate.jdbc.internal.dialect;

import dev.quorate.jdbc.internal.product.TableName;
import java.util.List;
import java.util.Locale;

/**
 * A foreign key. Each child column references the parent column with the same index.
 *
 * @param isValidated whether the catalog records that every existing row satisfies it
 */
public record ForeignKey(
    TableName childTable,
    List<String> childColumns,
    TableName parentTable,
    List<String> parentColumns,
    Action deleteAction,
    Action updateAction,
    boolean isValidated) {

  /** For a database that does not record whether a key is validated. */
  public ForeignKey(
      TableName childTable,
      List<String> childColumns,
      TableName parentTable,
      List<String> parentColumns,
      Action deleteAction,
      Action updateAction) {
    this(childTable, childColumns, parentTable, parentColumns, deleteAction, updateAction, false);
  }

  /** What a change of the parent row does to its child rows. */
  public enum Action {
    /** RESTRICT or NO ACTION. */
    RESTRICT,
    CASCADE,
    /** SET NULL or SET DEFAULT. */
    SET_VALUE;

    /** Parses the words that follow ON DELETE or ON UPDATE. */
    public static Action parseRule(String rule) {
      return switch (rule.toUpperCase(Locale.ROOT)) {
        case "CASCADE" -> CASCADE;
        case "SET NULL", "SET DEFAULT" -> SET_VALUE;
        default -> RESTRICT;
      };
    }
  }
}
