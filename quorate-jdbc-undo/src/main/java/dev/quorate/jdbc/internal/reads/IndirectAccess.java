package dev.quorate.jdbc.internal.reads;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.dialect.ForeignKey;
import dev.quorate.jdbc.internal.dialect.SqlBody;
import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.dialect.StoredCode;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.sql.DynamicSql;
import dev.quorate.jdbc.internal.sql.FunctionCalls.Call;
import dev.quorate.jdbc.internal.sql.FunctionCalls.RelationName;
import dev.quorate.jdbc.internal.sql.SessionEffects;
import dev.quorate.jdbc.internal.sql.SqlEffects;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Follows views, routines, triggers and foreign keys to the tables that one statement reaches
 * through them. It takes each such table as a whole.
 */
final class IndirectAccess {
  private record Visit(SqlBody body, boolean collectsWrites) {}

  private final NameResolver resolver;
  private final Dependencies reads;
  private final Dependencies writes;
  private final Set<Visit> visits = new LinkedHashSet<>();
  private final Set<TableName> writtenTables = new HashSet<>();
  private int writeBodyDepth;
  private boolean hasDynamicBody;
  private boolean callsDynamicRoutine;

  /**
   * Creates a traversal.
   *
   * @param writes receives the tables whose undo a write that is not captured could obstruct
   */
  IndirectAccess(NameResolver resolver, Dependencies reads, Dependencies writes) {
    this.resolver = resolver;
    this.reads = reads;
    this.writes = writes;
    reads.setRoutineVersions(resolver.schema().getRoutineVersions());
  }

  void addRead(RelationName name, List<String> schemas) throws SQLException {
    for (Table table : resolver.resolveTables(name, schemas)) {
      addSources(table);
      reads.addRead(TableRead.readAllRows(table));
      reads.addCounterRead(table);
    }
  }

  /** Adds what a read of {@code table} reads beside its own rows. */
  void addSources(Table table) throws SQLException {
    for (SqlBody source : table.getMetadata().readDefinition().sources()) {
      addBody(source, table.toString(), true);
    }
  }

  /** Adds what the triggers, defaults and constraints of {@code table} run. */
  void addWriteBodies(Table table, boolean collectsWrites) throws SQLException {
    for (SqlBody body : table.getMetadata().readDefinition().listWriteBodies()) {
      writeBodyDepth++;
      addBody(body, "a trigger or a constraint of " + table, collectsWrites);
      writeBodyDepth--;
    }
  }

  /** Adds a write to any row of {@code table}, or of its base tables. */
  void addWrite(Table table) throws SQLException {
    if (!writtenTables.add(table.getName())) {
      return;
    }
    for (SqlBody source : table.getMetadata().readDefinition().sources()) {
      SqlEffects effects = findEffects(source, table.toString(), true);
      for (RelationName name :
          effects == null ? List.<RelationName>of() : effects.readRelations()) {
        addWrite(name, source.schemas());
      }
    }
    writes.addRead(TableRead.readAllRows(table));
    addWriteBodies(table, true);
    for (ForeignKey foreignKey : table.getMetadata().foreignKeys()) {
      boolean isChild = foreignKey.childTable().equals(table.getName());
      Table other =
          resolver
              .findTable(isChild ? foreignKey.parentTable() : foreignKey.childTable())
              .orElse(null);
      if (other != null
          && !isChild
          && (foreignKey.deleteAction() != ForeignKey.Action.RESTRICT
              || foreignKey.updateAction() != ForeignKey.Action.RESTRICT)) {
        addWrite(other);
      } else if (other != null) {
        writes.addRead(TableRead.readAllRows(other));
      }
    }
  }

  void addWrite(RelationName name, List<String> schemas) throws SQLException {
    for (Table table : resolver.resolveTables(name, schemas)) {
      addWrite(table);
    }
  }

  /** Adds the routines that {@code sql}, which is code in {@code schemas}, calls. */
  void addCalls(String sql, SqlEffects effects, List<String> schemas, boolean collectsWrites)
      throws SQLException {
    List<StoredCode.Function> routines = new ArrayList<>(resolver.resolveImplicitCalls(sql));
    for (Call call : effects.calls()) {
      if (!routines.addAll(resolver.resolveRoutines(call, schemas))
          && effects.procedureNames().contains(call.name())) {
        addUnknownAccess("the procedure " + call.name(), collectsWrites);
      }
    }
    for (StoredCode.Function routine : routines) {
      if (routine.isVolatile()) {
        reads.recordVolatileCall();
      }
      if (collectsWrites
          && routine.mayWrite()
          && !resolver.schema().isSafeFunction(routine.name())) {
        writes.recordWritingCall();
      }
      addBody(
          routine.body(),
          "the routine " + routine.name(),
          collectsWrites && !resolver.schema().isSafeFunction(routine.name()));
    }
  }

  void addUnknownAccess(String cause, boolean collectsWrites) {
    reads.addUnknownReads(cause);
    if (collectsWrites) {
      writes.addUnknownReads(cause);
    }
  }

  private void addBody(SqlBody body, String owner, boolean collectsWrites) throws SQLException {
    SqlEffects effects =
        visits.add(new Visit(body, collectsWrites))
            ? findEffects(body, owner, collectsWrites)
            : null;
    if (effects == null) {
      return;
    }
    reads.addSessionEffects(
        SessionEffects.findBodyEffects(
            requireNonNull(body.text()), resolver.dialect().getSyntax()));
    if (!effects.writtenRelations().isEmpty()) {
      reads.recordIndirectWrite();
    }
    for (RelationName name : effects.readRelations()) {
      reads.recordIndirectRead();
      addRead(name, body.schemas());
    }
    for (RelationName name : effects.writtenRelations()) {
      if (collectsWrites) {
        addWrite(name, body.schemas());
      }
      // A declaration as safe does not exempt code from the bounds.
      if (collectsWrites || UncapturedCounterCheck.isCounterTable(resolver, name)) {
        for (Table table : resolver.resolveTables(name, body.schemas())) {
          writes.recordCounterRefusal(
              UncapturedCounterCheck.findRefusal(
                  resolver, requireNonNull(body.text()), name, table));
        }
      }
    }
    addCalls(requireNonNull(body.text()), effects, body.schemas(), collectsWrites);
  }

  /**
   * Follows the traversal for the statement {@code sql}, whose literals can be the arguments of a
   * routine. Those of a write do not reach the table's triggers as code.
   */
  void checkDynamicSql(String sql, SqlEffects effects) throws SQLException {
    if (resolver.schema().listCounterTables().isEmpty()) {
      return;
    }
    SqlSyntax syntax = resolver.dialect().getSyntax();
    boolean usesStatement = callsDynamicRoutine || DynamicSql.runsLiterals(sql, effects, syntax);
    if (!usesStatement && !hasDynamicBody) {
      return;
    }
    DynamicSql dynamicSql = new DynamicSql();
    Set<String> schemas = new LinkedHashSet<>();
    if (usesStatement) {
      dynamicSql.addLiterals(sql, syntax);
    }
    for (Visit visit : visits) {
      dynamicSql.addLiterals(requireNonNullElse(visit.body.text(), ""), syntax);
      schemas.addAll(visit.body.schemas());
      if (!usesStatement) {
        dynamicSql.addTriggerArguments(visit.body);
      }
    }
    writes.recordCounterRefusal(
        UncapturedCounterCheck.findDynamicRefusal(resolver, dynamicSql, List.copyOf(schemas)));
  }

  /** Returns null, and adds an access to any table, unless the text of {@code body} tells. */
  private @Nullable SqlEffects findEffects(SqlBody body, String owner, boolean collectsWrites) {
    reads.addDefinition(body);
    SqlEffects effects = SqlEffects.findStaticEffects(body, resolver.dialect().getSyntax());
    if (effects == null) {
      addUnknownAccess(owner, collectsWrites);
      hasDynamicBody |= body.text() != null;
      callsDynamicRoutine |= body.text() != null && writeBodyDepth == 0;
      if (writeBodyDepth == 0) {
        reads.addSessionEffects(
            SessionEffects.createEffects(SessionEffects.Kind.CALLS_UNKNOWN_CODE));
      }
    }
    return effects;
  }
}
