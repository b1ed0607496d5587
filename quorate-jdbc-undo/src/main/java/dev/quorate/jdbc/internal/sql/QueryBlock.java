package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.sql.FunctionCalls.RelationName;
import dev.quorate.jdbc.internal.sql.Operand.ColumnReference;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One SELECT, UPDATE or DELETE, at any depth of a statement.
 *
 * @param sources the items of FROM, from left to right, with nested joins flattened
 * @param assignedColumns the columns in SET
 * @param skipsLockedRows whether it has the clause SKIP LOCKED, with a lock that excludes updates
 * @param lockedLabels the names after the OF of its locking clause, in lower case; empty without OF
 * @param callOperands the names in the arguments of each call that may be an aggregate
 * @param subqueries the blocks inside it
 */
public record QueryBlock(
    List<Source> sources,
    List<Join> joins,
    Filter where,
    List<Identifier> assignedColumns,
    boolean skipsLockedRows,
    List<String> lockedLabels,
    Output output,
    List<List<ColumnReference>> callOperands,
    List<Subquery> subqueries) {

  /**
   * An item of FROM.
   *
   * @param name null for a derived table or a function
   * @param label what qualifies its columns, if that is known
   */
  public record Source(@Nullable RelationName name, @Nullable Identifier label) {}

  /** Which operand of a join keeps its rows without a match. */
  public enum JoinType {
    INNER,
    LEFT,
    RIGHT,
    FULL
  }

  /**
   * Joins the sources from {@code leftStart} with those from {@code rightStart} to {@code end}.
   *
   * @param mergesColumns whether it has a USING clause, which changes what {@code *} selects
   */
  public record Join(
      JoinType type, int leftStart, int rightStart, int end, Filter on, boolean mergesColumns) {}

  /**
   * A predicate.
   *
   * @param isComplete whether it consists of nothing but {@code conditions}
   * @param names its qualifiers and unqualified names, at any depth
   */
  public record Filter(List<Condition> conditions, boolean isComplete, List<Identifier> names) {}

  /** An item of a select list. */
  public sealed interface Item {}

  /** A column, with or without an alias. */
  public record ColumnItem(ColumnReference column) implements Item {}

  /** {@code *} or {@code qualifier.*}. */
  public record StarItem(@Nullable Identifier qualifier) implements Item {}

  /** Any other expression. */
  public record ExpressionItem() implements Item {}

  /**
   * How the joined rows become the result.
   *
   * @param returnsEveryRow false if rows may be aggregated, or dropped by anything but the
   *     predicates, the limit and an equal row
   * @param orderItems an item is a column only if no alias of the select list can be meant
   * @param hasOffset whether the limit may skip leading rows
   * @param aliases those of the select list, in lower case
   */
  public record Output(
      List<Item> items,
      boolean returnsEveryRow,
      List<Item> orderItems,
      boolean hasLimit,
      boolean hasOffset,
      Set<String> aliases) {
    static final Output NONE = new Output(List.of(), false, List.of(), false, false, Set.of());
  }

  /** Which names of the enclosing blocks a subquery can use. */
  public enum Placement {
    /** All, and it only computes a value of a result row. */
    SELECT_LIST,
    /** All. */
    EXPRESSION,
    /** Those that the enclosing block itself can use. */
    DERIVED_TABLE,
    /** It is not known which. */
    OTHER
  }

  /** A block inside another one. */
  public record Subquery(Placement placement, QueryBlock block) {}
}
