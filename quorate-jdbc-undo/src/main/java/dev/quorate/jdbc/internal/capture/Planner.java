package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.catalog.Catalog;
import dev.quorate.jdbc.internal.catalog.Schema;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.TablePolicy;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.WriteKind;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.session.SessionSupplier;
import dev.quorate.jdbc.internal.sql.FunctionCalls;
import dev.quorate.jdbc.internal.sql.FunctionCalls.RelationName;
import dev.quorate.jdbc.internal.sql.ParsedStatement;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Assignment;
import dev.quorate.jdbc.internal.sql.ParsedStatement.ConflictAction;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Direct;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Insert;
import dev.quorate.jdbc.internal.sql.ParsedStatement.LockingRead;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Merge;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Modification;
import dev.quorate.jdbc.internal.sql.ParsedStatement.RowSelection;
import dev.quorate.jdbc.internal.sql.ParsedStatement.TableReference;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Unsupported;
import dev.quorate.jdbc.internal.sql.SqlCache;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.sql.SqlFragment;
import dev.quorate.jdbc.internal.sql.StatementParser;
import dev.quorate.jdbc.internal.sql.Subqueries;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Parses a statement once, and plans it once per generation of the schema. Thread-safe. */
public final class Planner {
  /**
   * A statement with its plan for one namespace and one generation of the schema.
   *
   * @param writeRefusal why a global transaction refuses this write although its table allows
   *     others
   */
  public record PlannedStatement(
      ParsedStatement statement,
      FunctionCalls calls,
      String namespace,
      Schema schema,
      Plan plan,
      @Nullable String writeRefusal,
      MarkTiming markTiming) {
    public PlannedStatement(
        ParsedStatement statement,
        FunctionCalls calls,
        String namespace,
        Schema schema,
        Plan plan,
        @Nullable String writeRefusal) {
      this(statement, calls, namespace, schema, plan, writeRefusal, new MarkTiming());
    }

    /** Returns the name of the table of a captured write, unless it has several candidates. */
    public @Nullable RelationName findWrittenTable() {
      if (!(plan instanceof Plan.Write)) {
        return null;
      }
      List<TableReference> targets = listTargets(statement);
      return targets.size() == 1
          ? new RelationName(targets.get(0).schema(), targets.get(0).name())
          : null;
    }

    /** Returns why a global transaction could not undo or lock its rows, or null. */
    public @Nullable String findTableRefusal() {
      if (plan instanceof LockingReadPlan read) {
        return read.getRefusal();
      }
      if (!(plan instanceof Plan.Write write)) {
        return plan instanceof Plan.Uncaptured uncaptured ? uncaptured.construct() : null;
      }
      if (write.getTable().getPolicy().refusalReason() != null) {
        return describeRefusedTable(write.getTable());
      } else if (writeRefusal != null) {
        return writeRefusal;
      } else if (write instanceof LockingWritePlan locking && locking.refusal() != null) {
        return locking.refusal();
      }
      boolean mayUseDefault = !(statement instanceof Modification) || calls.mentionsDefault();
      return mayUseDefault ? write.getTable().getPolicy().defaultRefusal() : null;
    }
  }

  private final Dialect dialect;
  private final Catalog catalog;
  private final UndeclaredVersions undeclaredVersions = new UndeclaredVersions();
  private final SqlCache<PlannedStatement> entries = new SqlCache<>();

  public Planner(Dialect dialect, Catalog catalog) {
    this.dialect = dialect;
    this.catalog = catalog;
  }

  private static String describeRefusedTable(Table table) {
    return "a write to " + table + ", because " + table.getPolicy().refusalReason();
  }

  /** Returns false for a plain query or a setting. It needs no connection. */
  public boolean mayLockRows(String sql) {
    PlannedStatement entry = entries.findValue(sql);
    try {
      return !((entry != null
              ? entry.statement
              : StatementParser.parseStatement(sql, dialect.getSyntax()))
          instanceof ParsedStatement.Direct);
    } catch (SQLException malformed) {
      return true;
    }
  }

  /** Plans {@code sql} with cached definitions, and with fresh ones if those would refuse it. */
  public PlannedStatement planStatement(SessionSupplier sessions, String namespace, String sql)
      throws SQLException {
    try {
      return planStatement(sessions, catalog.getSchema(), namespace, sql);
    } catch (SQLFeatureNotSupportedException refusal) {
      return planStatement(sessions, catalog.invalidateSchema(), namespace, sql);
    }
  }

  public PlannedStatement planStatement(
      SessionSupplier sessions, Schema schema, String namespace, String sql) throws SQLException {
    PlannedStatement entry = entries.findValue(sql);
    if (entry != null
        && (entry.plan instanceof Plan.Unmodified
            || (entry.schema.equals(schema) && entry.namespace.equals(namespace)))) {
      return entry;
    }
    ParsedStatement statement =
        entry != null ? entry.statement : StatementParser.parseStatement(sql, dialect.getSyntax());
    Resolver resolver = new Resolver(sessions, schema, namespace);
    FunctionCalls calls =
        entry != null ? entry.calls : FunctionCalls.findCalls(sql, dialect.getSyntax());
    Plan plan = resolver.createPlan(statement, sql);
    String writeRefusal =
        plan instanceof Plan.Write write
            ? write.listTables().stream()
                .map(table -> findWriteRefusal(schema, table, statement, sql))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null)
            : null;
    if (writeRefusal == null
        && plan instanceof Plan.Write write
        && statement instanceof Modification update) {
      undeclaredVersions.logComparedColumns(write.getTable(), update);
    }
    PlannedStatement planned =
        new PlannedStatement(
            statement,
            calls,
            namespace,
            schema,
            plan,
            writeRefusal,
            entry != null ? entry.markTiming : new MarkTiming());
    if (!resolver.hasMissingTable) {
      entries.putValue(sql, planned);
    }
    return planned;
  }

  private static List<TableReference> listTargets(ParsedStatement write) {
    if (write instanceof Modification modification) {
      return modification.targets();
    }
    return List.of(write instanceof Merge merge ? merge.table() : ((Insert) write).table());
  }

  private static @Nullable String findWriteRefusal(
      Schema schema, Table table, ParsedStatement statement, String sql) {
    String reason = table.getMetadata().missingPrivilege();
    if (reason == null) {
      reason =
          table.findMissingUndoPrivilege(
              statement instanceof Modification modification
                  ? modification.kind()
                  : WriteKind.INSERT);
    }
    if (reason == null && statement instanceof Merge merge && merge.mayDelete()) {
      reason = table.findMissingUndoPrivilege(WriteKind.DELETE);
    }
    if (reason == null) {
      reason = UndeclaredVersions.findRefusalReason(table, statement);
    }
    return reason == null
        ? schema.getCallInspector().findImplicitCallRefusal(table, sql)
        : "a write to " + table + ", because " + reason;
  }

  /** Binds one statement to its tables. */
  private final class Resolver {
    private final SessionSupplier sessions;
    private final Schema schema;
    private final String namespace;
    private final QueryInspector inspector;
    private boolean hasMissingTable;

    Resolver(SessionSupplier sessions, Schema schema, String namespace) {
      this.sessions = sessions;
      this.schema = schema;
      this.namespace = namespace;
      inspector = new QueryInspector(dialect, sessions, schema, namespace);
    }

    Plan createPlan(ParsedStatement statement, String sql) throws SQLException {
      if (statement instanceof Direct direct) {
        return new Plan.Unmodified(direct);
      } else if (statement instanceof LockingRead read) {
        return new LockingReadPlanner(inspector, this::resolveTable).createPlan(read, sql);
      } else if (statement instanceof Unsupported unsupported) {
        return planUnsupported(unsupported);
      }
      Plan plan = planWrite(statement);
      return plan instanceof Plan.Write write
          ? new LockingReadPlanner(inspector, this::resolveTable)
              .addLockingSubqueries(write, statement, sql)
          : plan;
    }

    private Plan planWrite(ParsedStatement statement) throws SQLException {
      Map<TableReference, List<Assignment>> targets = findTargets(statement);
      if (targets.size() != 1) {
        return planSeveralTargets((Modification) statement, targets);
      }
      TableReference target = targets.keySet().iterator().next();
      Table table = resolveTable(target).orElse(null);
      if (table == null) {
        return new Plan.Uncaptured("a write to " + target + ", because it is not a table", false);
      } else if (TablePolicy.isSequence(table.getMetadata())
          && statement instanceof Modification update
          && update.kind() == WriteKind.UPDATE) {
        return planIdAllocation(table);
      } else if (!table.getPolicy().capturesLocalWrites()) {
        return new Plan.Uncaptured(describeRefusedTable(table), table.isLocalOnly());
      } else if (statement instanceof Insert insert) {
        ConflictAction action = insert.conflictAction();
        SourceQuery source = SourceQuery.createQuery(insert, table, inspector);
        return action == ConflictAction.FAIL || action == ConflictAction.SKIP
            ? new InsertPlan(insert, table, dialect, source)
            : new UpsertPlan(VersionIncrements.addIncrement(insert, table), table, dialect, source);
      } else if (statement instanceof Merge merge) {
        if (table.getMetadata().validityCondition() == null) {
          throw SqlErrors.createRefusal("MERGE, which only PostgreSQL has");
        }
        RowSets.checkKeysAreUnassigned(table, merge.assignments(), "a MERGE");
        return new MergePlan(
            VersionIncrements.addIncrement(merge, table),
            createSelector(table, target, merge.selection()));
      }
      Modification modification = (Modification) statement;
      RowSelector selector = createSelector(table, target, modification.selection());
      Modification versioned =
          VersionIncrements.addIncrement(modification, target, table, modification.assignments());
      return table.hasKey()
          ? ReservationPlan.createPlan(modification, versioned, selector, dialect.getSyntax())
          : new KeylessModificationPlan(modification, selector);
    }

    /** Like {@code nextval}, the update of an excluded sequence table is never undone. */
    private static Plan planIdAllocation(Table table) {
      return table.isLocalOnly()
          ? new Plan.Uncaptured(null, true)
          : new Plan.Uncaptured(
              "an update of "
                  + table
                  + ", because it looks like a sequence, whose undo would issue ids twice; name it in excludeTable",
              false);
    }

    private Plan planSeveralTargets(
        Modification statement, Map<TableReference, List<Assignment>> targets) throws SQLException {
      List<RowSelector> selectors = new ArrayList<>();
      Modification versioned = statement;
      for (Map.Entry<TableReference, List<Assignment>> target : targets.entrySet()) {
        Table table = resolveTable(target.getKey()).orElse(null);
        String reason = table == null ? "it is not a table" : table.getPolicy().refusalReason();
        if (table == null || reason != null) {
          throw SqlErrors.createRefusal("a write to " + target.getKey() + ", because " + reason);
        }
        RowSets.checkKeysAreUnassigned(table, target.getValue(), "a write to several tables");
        VersionIncrements.checkOwnVersion(table, target.getValue());
        versioned =
            VersionIncrements.addIncrement(versioned, target.getKey(), table, target.getValue());
        selectors.add(createSelector(table, target.getKey(), statement.selection()));
      }
      return new MultiTablePlan(versioned, selectors);
    }

    private RowSelector createSelector(Table table, TableReference target, RowSelection selection)
        throws SQLException {
      return new RowSelector(
          table,
          target,
          Subqueries.addLocks(selection, dialect),
          SqlFragment.EMPTY,
          List.of(),
          inspector.inspectSelection(selection));
    }

    private Plan planUnsupported(Unsupported statement) throws SQLException {
      boolean isExcluded = !statement.tables().isEmpty();
      for (TableReference reference : statement.tables()) {
        isExcluded &= resolveTable(reference).filter(Table::isLocalOnly).isPresent();
      }
      if (!isExcluded) {
        throw SqlErrors.createRefusal(statement.construct());
      }
      return new Plan.Uncaptured(statement.construct(), true);
    }

    /** Returns the tables that a write changes, with their assignments if there may be several. */
    private Map<TableReference, List<Assignment>> findTargets(ParsedStatement write)
        throws SQLException {
      Map<TableReference, List<Assignment>> targets = new LinkedHashMap<>();
      if (!(write instanceof Modification statement)
          || statement.kind() == WriteKind.DELETE
          || statement.targets().size() == 1) {
        listTargets(write).forEach(target -> targets.put(target, List.of()));
        return targets;
      }
      for (Assignment assignment : statement.assignments()) {
        Identifier qualifier = assignment.column().qualifier();
        boolean hasTarget = false;
        for (TableReference candidate : statement.targets()) {
          boolean isTarget =
              qualifier != null
                  ? dialect
                      .foldIdentifier(qualifier)
                      .equals(dialect.foldIdentifier(candidate.getLabel()))
                  : resolveTable(candidate)
                      .filter(table -> table.findColumn(assignment.column().name()) >= 0)
                      .isPresent();
          if (isTarget) {
            targets.computeIfAbsent(candidate, absent -> new ArrayList<>()).add(assignment);
            hasTarget = true;
          }
        }
        if (!hasTarget) {
          throw SqlErrors.createRefusal(
              "an UPDATE that assigns to none of its tables: " + assignment.column().name());
        }
      }
      if (targets.isEmpty()) {
        throw SqlErrors.createRefusal("an UPDATE that assigns to none of its tables");
      }
      return targets;
    }

    private Optional<Table> resolveTable(TableReference reference) throws SQLException {
      Optional<Table> table = schema.resolveTable(sessions, namespace, reference);
      hasMissingTable |= table.isEmpty();
      return table;
    }
  }
}
