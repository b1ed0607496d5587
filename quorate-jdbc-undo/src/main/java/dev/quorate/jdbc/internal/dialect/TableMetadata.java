package dev.quorate.jdbc.internal.dialect;

import dev.quorate.jdbc.internal.product.TableName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The definition of a table. Every name has its catalog spelling.
 *
 * @param columns the columns of {@code SELECT *} in order, then the hidden ones
 * @param typeNames the type of each column without its arguments; empty if no DDL can change one
 * @param columnIdentities those of the declared columns, by name
 * @param generationExpressions the SQL expression of each generated column
 * @param primaryKey the columns in index order; empty if the table has none
 * @param uniqueKeys the columns of each other unique index. An indexed expression or prefix is a
 *     {@linkplain Column#createExpression hidden column}, and so is the predicate of a partial
 *     index, as {@code CASE WHEN predicate THEN 1 END}: a tuple with a NULL takes no lock.
 * @param foreignKeys the enforced foreign keys from this table and to it; one from the table to
 *     itself is listed once
 * @param checkConstraints the SQL expression of each CHECK constraint
 * @param triggerNames the application's triggers on the table
 * @param refusalReason why no write to the table can be undone, such as "it is a view"
 * @param missingPrivilege why the account may not see all effects of a write, and what to grant
 * @param deniedPrivileges those of INSERT, UPDATE and DELETE that the account lacks for an undo,
 *     and {@code UPDATE (column)} for each column that it may not update, and {@code privilege ON
 *     object} for each other object that an undo uses
 * @param writingDefaultFunctions the functions that may write and that a column default calls
 * @param validityCondition null unless one is cheap enough for every write to return
 * @param version null unless the dialect has {@link DefinitionProbes}
 */
public record TableMetadata(
    TableName name,
    List<Column> columns,
    Map<String, String> typeNames,
    Map<String, ColumnIdentity> columnIdentities,
    Map<String, String> generationExpressions,
    List<String> primaryKey,
    List<List<String>> uniqueKeys,
    List<ForeignKey> foreignKeys,
    List<String> checkConstraints,
    List<String> triggerNames,
    @Nullable String refusalReason,
    @Nullable String missingPrivilege,
    List<String> deniedPrivileges,
    List<String> writingDefaultFunctions,
    @Nullable ValidityCondition validityCondition,
    @Nullable DefinitionVersion version,
    ReadDefinition readDefinition,
    UndoLimits undoLimits) {
  /** The {@link #refusalReason} of a table that accounts which bypass its policies can write. */
  public static final String ROW_SECURITY_REASON = "row-level security applies to it";

  /** Returns the implicit calls of any write to the table, such as those of its constraints. */
  public List<ImplicitCall> listImplicitCalls() {
    if (validityCondition == null || validityCondition.getImplicitCalls().isEmpty()) {
      return List.of();
    }
    List<ImplicitCall> calls = new ArrayList<>(0);
    for (ImplicitCall call : validityCondition.getImplicitCalls()) {
      if (call.cause() instanceof ImplicitCall.Write write && write.table().equals(name)) {
        calls.add(call);
      }
    }
    return Collections.unmodifiableList(calls);
  }
}
