package dev.quorate.jdbc.internal.reads;

import dev.quorate.jdbc.internal.catalog.MarkFormat;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.TablePolicy;
import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.ForeignKey;
import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.dialect.WriteKind;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.reads.QueryBinder.SourceRead;
import dev.quorate.jdbc.internal.reads.ReadPlan.Reads;
import dev.quorate.jdbc.internal.sql.ColumnUses;
import dev.quorate.jdbc.internal.sql.DynamicSql;
import dev.quorate.jdbc.internal.sql.FunctionCalls.RelationName;
import dev.quorate.jdbc.internal.sql.Operand;
import dev.quorate.jdbc.internal.sql.ParsedStatement;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Assignment;
import dev.quorate.jdbc.internal.sql.ParsedStatement.ConflictAction;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Direct;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Insert;
import dev.quorate.jdbc.internal.sql.ParsedStatement.LockingRead;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Modification;
import dev.quorate.jdbc.internal.sql.ParsedStatement.TableReference;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Unsupported;
import dev.quorate.jdbc.internal.sql.QueryBlock;
import dev.quorate.jdbc.internal.sql.QueryStructure;
import dev.quorate.jdbc.internal.sql.SqlEffects;
import dev.quorate.jdbc.internal.sql.StatementParser;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the reads of one statement. What it does not understand may read any table. */
final class StatementAnalysis {
  private final NameResolver resolver;
  private final String sql;
  private final boolean isUncaptured;
  private final Dependencies others = new Dependencies();
  private final Dependencies constraints = new Dependencies();
  private final Dependencies uncapturedWrites = new Dependencies();
  private final IndirectAccess indirectAccess;

  /**
   * Collects everything that a foreign-key action or an unanalyzed write makes the server check.
   */
  private final IndirectAccess constraintAccess;

  private final Set<TableName> assignedCounterTables = new HashSet<>();
  private final Set<TableName> capturedTables = new HashSet<>();
  private final ColumnUsage columnUsage = new ColumnUsage();
  private @Nullable TableRead target;
  private long skippableRowCount;
  private boolean listsUsedAdditions;
  private boolean readsOnlyLockedRows;
  private boolean returnsOnlyTableRows;
  private boolean isCacheable = true;

  private @Nullable ValidationLevel validationLevel;

  StatementAnalysis(NameResolver resolver, String sql, boolean isUncaptured) {
    this.isUncaptured = isUncaptured;
    this.resolver = resolver;
    this.sql = sql;
    indirectAccess = new IndirectAccess(resolver, others, uncapturedWrites);
    constraintAccess = new IndirectAccess(resolver, constraints, constraints);
  }

  boolean isCacheable() {
    return isCacheable;
  }

  Reads findReads() throws SQLException {
    Reads reads = collectReads();
    RowIdCheck.checkStatement(resolver, sql, reads);
    return reads;
  }

  private Reads collectReads() throws SQLException {
    SqlSyntax syntax = resolver.dialect().getSyntax();
    boolean mayWrite = true;
    try {
      ParsedStatement statement =
          isUncaptured
              ? new Unsupported(sql, List.of())
              : StatementParser.parseStatement(sql, syntax);
      mayWrite = !(statement instanceof Direct || statement instanceof LockingRead);
      if (!(statement instanceof Direct direct && direct.kind() == Direct.Kind.ADMINISTRATION)
          || QueryStructure.createsTableFromQuery(sql, syntax)) {
        analyzeStatement(statement, syntax);
      } else {
        analyzeRefresh(QueryStructure.findRefreshedView(sql, syntax));
      }
      if (QueryStructure.hasComment(sql, syntax, ReadAnalyzer.OPT_OUT_COMMENT)) {
        // The keys of its writes protect other transactions, so they remain.
        Dependencies none = new Dependencies();
        return new Reads(
            null,
            false,
            none,
            none,
            uncapturedWrites,
            0,
            true,
            assignedCounterTables,
            capturedTables,
            columnUsage,
            false,
            null);
      }
      validationLevel = ValidationLevel.parseComment(sql, syntax);
    } catch (SQLFeatureNotSupportedException refusal) {
      indirectAccess.addUnknownAccess("the statement", mayWrite);
      readsOnlyLockedRows = false;
    }
    return new Reads(
        target,
        listsUsedAdditions,
        others,
        constraints,
        uncapturedWrites,
        skippableRowCount,
        readsOnlyLockedRows,
        assignedCounterTables,
        capturedTables,
        columnUsage,
        returnsOnlyTableRows,
        validationLevel);
  }

  private void analyzeRefresh(@Nullable RelationName view) throws SQLException {
    Table table = view == null ? null : resolver.resolveTable(view).orElse(null);
    isCacheable = false;
    if (table != null) {
      indirectAccess.addWriteBodies(table, true);
    }
  }

  private void analyzeStatement(ParsedStatement statement, SqlSyntax syntax) throws SQLException {
    SqlEffects effects = SqlEffects.findEffects(sql, syntax);
    QueryStructure structure = QueryStructure.parseStructure(sql, syntax);
    QueryBinder binder =
        new QueryBinder(
            resolver,
            structure,
            indirectAccess,
            statement instanceof Direct || statement instanceof LockingRead);
    isCacheable = !binder.hasMissingTable();

    indirectAccess.addCalls(sql, effects, List.of(), true);
    for (RelationName name : SqlEffects.listInOperands(sql, syntax)) {
      indirectAccess.addRead(name, List.of());
    }
    boolean isUnsupported = statement instanceof Unsupported;
    if (effects.isDynamic() || (isUnsupported && !SqlEffects.hasOnlyKnownVerbs(sql, syntax))) {
      indirectAccess.addUnknownAccess("the statement", isUnsupported);
      for (String body : DynamicSql.listBlockBodies(sql, syntax)) {
        addOtherResourceReads(body, syntax);
      }
    }
    for (RelationName name : effects.writtenRelations()) {
      for (Table table : resolver.resolveTables(name, List.of())) {
        if (isUnsupported || !table.getPolicy().capturesLocalWrites()) {
          uncapturedWrites.recordCounterRefusal(
              UncapturedCounterCheck.findRefusal(resolver, sql, name, table));
        }
      }
    }
    List<SourceRead> lockedSources = List.of();
    if (statement instanceof Insert insert) {
      analyzeInsert(insert);
    } else if (statement instanceof Modification modification) {
      lockedSources = analyzeModification(modification, binder);
      skippableRowCount = structure.ignoresViolations() ? Long.MAX_VALUE : 0;
    } else if (statement instanceof LockingRead read
        && !read.selection().tables().isEmpty()
        // FOR KEY SHARE permits an undo of the other columns.
        && !read.lockingClause().text().matches("(?is).*\\bKEY\\b.*\\bSHARE\\b.*")) {
      lockedSources =
          binder.getReads().stream()
              .filter(
                  source ->
                      source.isOutermost()
                          && source.read().table().getPolicy().mayHaveGlobalWriters())
              .toList();
    } else {
      for (RelationName name : effects.writtenRelations()) {
        for (Table table : resolver.resolveTables(name, List.of())) {
          analyzeOtherWrite(table, isUnsupported || !isCaptured(table));
        }
      }
    }
    indirectAccess.checkDynamicSql(sql, effects);
    addSourceReads(binder.getReads(), lockedSources, statement);
    findCounterReads(binder.getReads(), lockedSources, statement);
    if (statement instanceof Direct || statement instanceof LockingRead) {
      findColumnUsage(binder);
      returnsOnlyTableRows = binder.getReads().stream().anyMatch(StatementAnalysis::isInEveryRow);
    }
  }

  /** An unknown access covers only the tables of this resource. */
  private void addOtherResourceReads(String body, SqlSyntax syntax) throws SQLException {
    SqlEffects effects;
    try {
      effects = SqlEffects.findEffects(body, syntax);
    } catch (SQLException otherLanguage) {
      return;
    }
    Dependencies bodyReads = new Dependencies();
    IndirectAccess access = new IndirectAccess(resolver, bodyReads, new Dependencies());
    for (RelationName name : effects.readRelations()) {
      access.addRead(name, List.of());
    }
    access.addCalls(body, effects, List.of(), /* collectsWrites= */ false);
    bodyReads.getReads().stream()
        .filter(read -> read.table().getPolicy().belongsToOtherResource())
        .forEach(others::addRead);
  }

  private static boolean isInEveryRow(SourceRead source) {
    QueryBlock block = source.scope().getBlock();
    return source.isOutermost()
        && source.sourceIndex() == 0
        && source.read().table().getPolicy().mayHaveGlobalWriters()
        && block.output().returnsEveryRow()
        && block.subqueries().isEmpty()
        && block.joins().stream()
            .allMatch(
                join ->
                    join.type() == QueryBlock.JoinType.INNER
                        || join.type() == QueryBlock.JoinType.LEFT);
  }

  private void findColumnUsage(QueryBinder binder) throws SQLException {
    ColumnUses uses = findColumnUses(sql);
    for (SourceRead source : binder.getReads()) {
      Table table = source.read().table();
      boolean usesWholeRow = usesWholeRow(uses, source, binder.getReads());
      columnUsage.addTable(table);
      for (int index = 0; index < table.getColumnCount(); index++) {
        Column column = table.getColumn(index);
        if ((usesWholeRow && !column.hasTrait(Column.Trait.HIDDEN))
            || uses.containsName(column.name())) {
          columnUsage.addUsedColumn(table, index);
        }
        if (binder.isReturned(source, index)) {
          columnUsage.addReturnedColumn(table, index);
        } else if (!column.hasTrait(Column.Trait.HIDDEN)
            && !table.getKey().getNames().contains(column.name())) {
          columnUsage.recordOmittedColumn();
        }
      }
    }
    for (TableRead read : others.getReads()) {
      if (others.hasIndirectRead()
          || binder.getReads().stream().noneMatch(source -> source.read().equals(read))) {
        IntStream.range(0, read.table().getColumnCount())
            .forEach(index -> columnUsage.addUsedColumn(read.table(), index));
      }
    }
  }

  private static boolean usesWholeRow(ColumnUses uses, SourceRead source, List<SourceRead> sources)
      throws SQLException {
    String label = getLabel(source);
    return uses.hasWildcard()
        || uses.hasComputedField(label, name -> source.read().table().findColumn(name) >= 0)
        || uses.countBareLabels(label)
            > sources.stream().filter(other -> getLabel(other).equalsIgnoreCase(label)).count();
  }

  private void addSourceReads(
      List<SourceRead> sources, List<SourceRead> lockedSources, ParsedStatement statement)
      throws SQLException {
    List<SourceRead> remaining = new ArrayList<>(sources);
    for (SourceRead source : sources) {
      List<String> lockedLabels = source.scope().getBlock().lockedLabels();
      if (!source.scope().getBlock().skipsLockedRows()
          || !(lockedLabels.isEmpty()
              || lockedLabels.contains(getLabel(source).toLowerCase(Locale.ROOT)))
          || !SkippedRows.locksAllUsedRows(source)) {
        continue;
      }
      if (lockedSources.contains(source)) {
        remaining.remove(source);
      } else if (statement instanceof Modification write
          && lockedSources.size() == 1
          && lockedSources.get(0).read().table().equals(source.read().table())
          && SkippedRows.selectsWrittenRows(
              source,
              findColumnUses(write.selection().predicate().text()),
              write.targets().get(0).getLabel().text())) {
        remaining.remove(source);
        remaining.removeAll(lockedSources);
      }
    }
    readsOnlyLockedRows =
        others.isEmpty() && skippableRowCount == 0 && lockedSources.containsAll(remaining);
    for (SourceRead source : remaining) {
      if (lockedSources.contains(source) && source.scope().getSourceCount() == 1) {
        target = source.read();
      } else {
        others.addRead(source.read());
      }
    }
  }

  /** A read depends on the undecided debits of a table if it may use a value that they change. */
  private void findCounterReads(
      List<SourceRead> sources, List<SourceRead> lockedSources, ParsedStatement statement)
      throws SQLException {
    for (SourceRead source : sources) {
      Table table = source.read().table();
      Set<Integer> counters = new HashSet<>(table.getPolicy().lowerBounds().keySet());
      if (table.getPolicy().debitedColumns().isEmpty()) {
        continue;
      }
      // The buyers of a sold-out row would deadlock if their guards waited for each other.
      boolean isAddition = false;
      if (statement instanceof Modification write && lockedSources.contains(source)) {
        for (Assignment assignment : write.assignments()) {
          isAddition |=
              assignment.value() instanceof Operand.Delta
                  && counters.remove(table.findColumn(assignment.column().name()));
        }
        if (isAddition) {
          findAdditionReads(table, write);
          listsUsedAdditions &=
              !usesWholeRow(
                  findColumnUses(write.selection().predicate().text()), source, List.of());
        }
      }
      if (!isAddition) {
        counters.addAll(table.getPolicy().debitedColumns());
      }
      for (int index = 0; !isAddition && index < table.getColumnCount(); index++) {
        if (table.getColumn(index).hasTrait(Column.Trait.GENERATED)) {
          counters.add(index);
        }
      }
      ColumnUses uses = findColumnUses(sql);
      boolean usesWholeRow = usesWholeRow(uses, source, sources);
      if ((usesWholeRow && !isAddition)
          || counters.stream()
              .anyMatch(index -> uses.containsName(table.getColumn(index).name()))) {
        others.addCounterRead(table);
      }
    }
  }

  /** A reservation does not exclude the others, which may have added before an index existed. */
  private void findAdditionReads(Table table, Modification write) throws SQLException {
    ColumnUses uses =
        findColumnUses(write.selection().predicate().text() + "\n" + write.returningList().text());
    listsUsedAdditions = true;
    for (int index = 0; index < table.getColumnCount(); index++) {
      Column column = table.getColumn(index);
      boolean isReservable = table.getPolicy().lowerBounds().containsKey(index);
      boolean isUsed = uses.containsName(column.name());
      listsUsedAdditions &= !(isUsed && column.hasTrait(Column.Trait.GENERATED));
      if (isUsed && !isReservable && table.getPolicy().debitedColumns().contains(index)) {
        others.addCounterRead(table);
      }
      // Only a reservation from before the declaration can have added to a reservable column.
      if ((isReservable ? table.getPolicy().increasedColumns().contains(index) : isUsed)
          && TablePolicy.findAdditionProblem(table.getMetadata(), column) == null) {
        others.getAdditionKeys().add(MarkFormat.createAdditionValue(table, index));
        others.getLegacyDebitKeys().addAll(table.getMarkFormat().getLegacyDebitKeys());
      }
    }
  }

  private static String getLabel(SourceRead source) {
    Identifier label = source.scope().getBlock().sources().get(source.sourceIndex()).label();
    return label == null ? source.read().table().getName().name() : label.text();
  }

  private ColumnUses findColumnUses(String text) throws SQLException {
    return new ColumnUses(text, resolver.dialect().getSyntax());
  }

  private void analyzeInsert(Insert insert) throws SQLException {
    Table table = resolveTarget(insert.table());
    if (table == null) {
      return;
    }
    uncapturedWrites.recordExclusion(table);
    ConstraintReads constraintReads = new ConstraintReads(resolver, table, constraints);
    constraintReads.addInsert(insert);
    if (insert.conflictAction() == ConflictAction.UPDATE && hasSeveralArbiters(table, insert)) {
      // It locks only the row of the first conflict, and an undo may restore an earlier one.
      constraints.getReads().stream()
          .filter(read -> read.table().equals(table))
          .forEach(others::addRead);
    }
    // The condition of DO UPDATE skips a row too.
    if (insert.conflictAction() == ConflictAction.SKIP
        || findColumnUses(insert.conflictClause().text()).containsName("WHERE")) {
      skippableRowCount = insert.rows().isEmpty() ? Long.MAX_VALUE : insert.rows().size();
    }
    if (insert.conflictAction() == ConflictAction.UPDATE) {
      constraintReads.addUpdate(insert.conflictAssignments(), index -> null, constraintAccess);
      findAssignedCounters(table, insert.conflictAssignments());
    } else if (insert.conflictAction() == ConflictAction.REPLACE) {
      constraintReads.addDelete(index -> null, constraintAccess);
      findDeletedCounters(table, new HashSet<>());
    }
    finishWrite(table);
  }

  /** Returns whether conflicts on more than one unique key can select the row that is updated. */
  private boolean hasSeveralArbiters(Table table, Insert insert) {
    List<Integer> givenColumns = insert.columns().stream().map(table::findColumn).toList();
    IntPredicate isGenerated =
        index ->
            (table.getColumn(index).hasTrait(Column.Trait.AUTO_INCREMENT)
                    || table.getColumn(index).hasTrait(Column.Trait.UUID_DEFAULT))
                && !givenColumns.isEmpty()
                && !givenColumns.contains(index);
    boolean hasOneConflictTarget =
        insert.conflictClause().text().matches("(?is)\\s*ON\\s+CONFLICT\\s*\\((?!.*CONFLICT).*");
    return resolver.dialect().canUpsertRowTwice()
        && !hasOneConflictTarget
        && Stream.concat(
                    Stream.of(table.getMetadata().primaryKey()),
                    table.getMetadata().uniqueKeys().stream())
                .filter(key -> !key.isEmpty())
                .distinct()
                .filter(key -> table.createColumnList(key).streamIndexes().noneMatch(isGenerated))
                .count()
            > 1;
  }

  /** Returns the sources whose matching rows get global locks. */
  private List<SourceRead> analyzeModification(Modification modification, QueryBinder binder)
      throws SQLException {
    List<SourceRead> lockedSources = new ArrayList<>();
    for (TableReference reference : modification.targets()) {
      Table table = resolveTarget(reference);
      if (table == null) {
        continue;
      }
      List<Assignment> assignments =
          modification.assignments().stream()
              .filter(
                  assignment ->
                      modification.targets().size() == 1
                          || (assignment.column().qualifier() == null
                              ? table.findColumn(assignment.column().name()) >= 0
                              : resolver.isSameName(
                                  reference.getLabel(), assignment.column().qualifier())))
              .toList();
      if (assignments.isEmpty() && modification.kind() == WriteKind.UPDATE) {
        continue;
      }
      SourceRead source = findSource(binder, reference);
      IntFunction<@Nullable ValueSource> oldValues =
          index -> source == null ? null : binder.findConstants(source, index);
      ConstraintReads constraintReads = new ConstraintReads(resolver, table, constraints);
      if (modification.kind() == WriteKind.DELETE) {
        constraintReads.addDelete(oldValues, constraintAccess);
        findDeletedCounters(table, new HashSet<>());
      } else {
        constraintReads.addUpdate(assignments, oldValues, constraintAccess);
        findAssignedCounters(table, assignments);
      }
      finishWrite(table);
      if (source != null && isCaptured(table)) {
        lockedSources.add(source);
      }
    }
    return lockedSources;
  }

  private static @Nullable SourceRead findSource(QueryBinder binder, TableReference reference) {
    return binder.getReads().stream()
        .filter(
            source ->
                source.isOutermost()
                    && Arrays.equals(
                        source.scope().findSources(reference.getLabel()),
                        new int[] {source.sourceIndex()}))
        .findFirst()
        .orElse(null);
  }

  /** Follows the analysis of the constraints of a write to {@code table}. */
  private void finishWrite(Table table) throws SQLException {
    if (!table.getMetadata().readDefinition().sources().isEmpty()) {
      analyzeOtherWrite(table, true);
      return;
    }
    indirectAccess.addWriteBodies(table, !isCaptured(table));
    if (isCaptured(table)) {
      capturedTables.add(table.getName());
    } else {
      if (table.getPolicy().mayHaveGlobalWriters()) {
        uncapturedWrites.addRead(TableRead.readAllRows(table));
      }
      // A global transaction may write the parents or children of any table.
      constraints.getReads().stream()
          .filter(read -> !read.table().equals(table))
          .forEach(uncapturedWrites::addRead);
      String cause = constraints.getUnknownCause();
      if (cause != null) {
        uncapturedWrites.addUnknownReads(cause);
      }
    }
  }

  /** Adds a write of any kind to any row of {@code table}. */
  private void analyzeOtherWrite(Table table, boolean takesNoLocks) throws SQLException {
    assignedCounterTables.add(table.getName());
    constraintAccess.addWrite(table);
    indirectAccess.addWriteBodies(table, takesNoLocks);
    if (takesNoLocks) {
      indirectAccess.addWrite(table);
    }
  }

  /** A delete discards the counters of its rows, and of those that it cascades to. */
  private void findDeletedCounters(Table table, Set<TableName> visitedTables) throws SQLException {
    if (!table.getPolicy().debitedColumns().isEmpty()) {
      assignedCounterTables.add(table.getName());
    }
    for (ForeignKey key : table.getChildKeys()) {
      if (key.deleteAction() == ForeignKey.Action.CASCADE && visitedTables.add(key.childTable())) {
        Table child = resolver.findTable(key.childTable()).orElse(null);
        if (child != null) {
          findDeletedCounters(child, visitedTables);
        }
      }
    }
  }

  private void findAssignedCounters(Table table, List<Assignment> assignments) {
    for (Assignment assignment : assignments) {
      int columnIndex = table.findColumn(assignment.column().name());
      // A reservation may also add to a number that is not declared reservable.
      if (!table.getPolicy().debitedColumns().isEmpty()
          && columnIndex >= 0
          && table.getColumn(columnIndex).hasTrait(Column.Trait.EXACT_NUMERIC)
          && !(assignment.value() instanceof Operand.Delta delta
              && table.findColumn(delta.column().name()) == columnIndex)) {
        assignedCounterTables.add(table.getName());
      }
    }
  }

  private @Nullable Table resolveTarget(TableReference reference) throws SQLException {
    Table table =
        resolver.resolveTable(new RelationName(reference.schema(), reference.name())).orElse(null);
    isCacheable &= table != null;
    return table;
  }

  private static boolean isCaptured(Table table) {
    return table.getPolicy().refusalReason() == null;
  }
}
