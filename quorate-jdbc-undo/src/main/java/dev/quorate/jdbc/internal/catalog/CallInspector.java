package dev.quorate.jdbc.internal.catalog;

import static java.util.Objects.requireNonNull;

import dev.quorate.jdbc.internal.core.CatalogReader;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.ImplicitCall;
import dev.quorate.jdbc.internal.dialect.SqlBody;
import dev.quorate.jdbc.internal.dialect.StoredCode;
import dev.quorate.jdbc.internal.dialect.ValidityCondition;
import dev.quorate.jdbc.internal.dialect.WriteCountQueries;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.session.DefinitionLocks.CheckedStatement;
import dev.quorate.jdbc.internal.session.DefinitionLocks.Spelling;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SessionSupplier;
import dev.quorate.jdbc.internal.session.WriteCounter;
import dev.quorate.jdbc.internal.sql.FunctionCalls;
import dev.quorate.jdbc.internal.sql.FunctionCalls.Call;
import dev.quorate.jdbc.internal.sql.FunctionCalls.RelationName;
import dev.quorate.jdbc.internal.sql.SqlEffects;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds calls of functions that may write and are not declared safe, also inside views. Where the
 * database can lock them, functions and views are looked up before every execution. Elsewhere a
 * version of all stored code is read before every execution and again before the commit, and a
 * {@link WriteCounter} reveals a function that existed only in between. Function names match in any
 * schema, which errs towards a refusal. Thread-safe.
 */
public final class CallInspector {
  private record NameSet(String namespace, List<Call> calls, List<RelationName> relations) {}

  /**
   * What some names reach in one version of the stored code.
   *
   * @param hasCalls whether they or their views call a function that DDL could replace
   */
  private record Verdict(
      String codeVersion,
      boolean hasCalls,
      boolean callsSafeFunction,
      Set<String> functionVersions) {}

  private final Dialect dialect;
  private final Declarations declarations;
  private final ImplicitCallMatcher matcher;
  private final Set<Spelling> tableSpellings = ConcurrentHashMap.newKeySet();

  /** The names that reach no unsafe writer. */
  private final Map<NameSet, Verdict> acceptedNames = new ConcurrentHashMap<>();

  private volatile @Nullable WriteCountQueries writeCountQueries;

  CallInspector(Dialect dialect, Declarations declarations) {
    this.dialect = dialect;
    this.declarations = declarations;
    matcher = new ImplicitCallMatcher(dialect);
  }

  /**
   * Returns null if no DDL can make {@code sql} call such a function.
   *
   * @param writtenTable is skipped, because the write verifies its whole definition
   */
  public @Nullable UsedNames findUsedNames(
      String namespace, String sql, FunctionCalls calls, @Nullable RelationName writtenTable) {
    if (dialect.getStoredCode() == null) {
      return null;
    }
    List<RelationName> relations = new ArrayList<>(calls.relations());
    relations.remove(writtenTable);
    UsedNames names = new UsedNames(namespace, sql, calls.calls(), relations, writtenTable != null);
    boolean needsCheck =
        hasLookup(names)
            || (!getStoredCode().locksAllNames()
                && (getStoredCode().mayCallImplicitly(sql) || callsSafeFunction(names)));
    return needsCheck ? names : null;
  }

  /** Returns why the text {@code sql} of a write to {@code table} is refused, or null. */
  public @Nullable String findImplicitCallRefusal(Table table, String sql) {
    ValidityCondition condition = table.getMetadata().validityCondition();
    return condition == null
        ? null
        : describeUnsafeCall(
            matcher.selectCalls(condition.getImplicitCalls(), sql, List.of()), declarations);
  }

  /**
   * Refuses {@code statements} if one can call such a function, and returns whether one can call a
   * function that is declared safe. The transaction of {@code session} must be open.
   */
  public boolean checkCalls(Session session, CatalogReader reader, List<UsedNames> statements)
      throws SQLException {
    boolean callsSafeFunction = false;
    for (UsedNames names : statements) {
      if (getStoredCode().locksAllNames()) {
        lockAndInspect(session, reader, names);
      } else {
        callsSafeFunction |= lockAndCheckVersion(session, reader, names);
        callsSafeFunction |= callsSafeFunction(names);
      }
      checkImplicitCalls(names);
    }
    return callsSafeFunction;
  }

  /** Makes the session count the rows that it writes from its next statement on, if it must. */
  public void startCounting(SessionSupplier sessions) throws SQLException {
    Session session = sessions.getSession();
    StoredCode storedCode = dialect.getStoredCode();
    if (storedCode == null
        || storedCode.locksAllNames()
        || !session.getWriteCounter().needsStart()) {
      return;
    }
    WriteCountQueries queries = writeCountQueries;
    if (queries == null) {
      queries = storedCode.readWriteCountQueries(session.getConnection());
      writeCountQueries = queries;
    }
    session.getWriteCounter().startCounting(queries);
  }

  /** Follows the first use of a table, which may be newer than the list of counted tables. */
  void invalidateCountedTables() {
    writeCountQueries = null;
  }

  /** Precedes a commit, and fails if a function was replaced after {@link #checkCalls}. */
  public void verifyCalls(Session session, CatalogReader reader) throws SQLException {
    Map<CheckedStatement, Set<String>> calls = session.getDefinitionLocks().getCheckedCalls();
    if (calls.isEmpty()) {
      return;
    }
    session.getDiagnostics().saveFoundRowCount(session.getConnectionForSettings());
    String codeVersion = reader.readCatalog(getStoredCode()::readCodeVersion);
    for (Map.Entry<CheckedStatement, Set<String>> entry : calls.entrySet()) {
      CheckedStatement checked = entry.getKey();
      UsedNames names =
          new UsedNames(
              checked.namespace(),
              checked.sql(),
              checked.calls(),
              checked.relations(),
              checked.isWrite());
      Verdict verdict = inspectVersion(reader, names, codeVersion);
      checkImplicitCalls(names);
      // A version in between may have written.
      if (!verdict.functionVersions.containsAll(entry.getValue())) {
        throw SqlErrors.createSerializationFailure(
            "a function that it called was redefined or dropped", null);
      }
    }
  }

  /** Returns whether the names reach a function that is declared safe. */
  private boolean lockAndCheckVersion(Session session, CatalogReader reader, UsedNames names)
      throws SQLException {
    String codeVersion =
        getStoredCode().lockAndConfirmCodeVersion(session, convertNames(listRelations(names)));
    Verdict verdict =
        inspectVersion(
            reader,
            names,
            codeVersion != null
                ? codeVersion
                : reader.readCatalog(getStoredCode()::readCodeVersion));
    if (verdict.hasCalls || verdict.callsSafeFunction) {
      session
          .getDefinitionLocks()
          .getCheckedCalls()
          .computeIfAbsent(
              new CheckedStatement(
                  names.namespace(),
                  names.sql(),
                  names.calls(),
                  names.relations(),
                  names.isWrite()),
              absent -> new HashSet<>())
          .addAll(verdict.functionVersions);
    }
    return verdict.callsSafeFunction;
  }

  private Verdict inspectVersion(CatalogReader reader, UsedNames names, String codeVersion)
      throws SQLException {
    NameSet key = new NameSet(names.namespace(), names.calls(), names.relations());
    Verdict verdict = acceptedNames.get(key);
    if (verdict == null || !verdict.codeVersion.equals(codeVersion)) {
      Inspection inspection = new Inspection(reader, names.namespace());
      inspection.checkNames(names.calls(), listRelations(names));
      verdict =
          new Verdict(
              codeVersion,
              inspection.hasCalls,
              inspection.callsSafeFunction,
              inspection.functionVersions);
      acceptedNames.put(key, verdict);
    }
    return verdict;
  }

  private void checkImplicitCalls(UsedNames names) throws SQLException {
    String construct = describeUnsafeCall(listImplicitCalls(names), declarations);
    if (construct != null) {
      throw SqlErrors.createRefusal(construct);
    }
  }

  private void lockAndInspect(Session session, CatalogReader reader, UsedNames names)
      throws SQLException {
    Inspection inspection = new Inspection(reader, names.namespace());
    List<Spelling> readTables = session.getDefinitionLocks().getReadTables();
    List<Spelling> unknown = listUnlockedRelations(session, names);
    List<Spelling> cached = unknown.stream().filter(tableSpellings::contains).toList();
    if (!cached.isEmpty() && getStoredCode().lockTables(session, convertNames(cached))) {
      readTables.addAll(cached);
      unknown.removeAll(cached);
    }
    List<StoredCode.Name> functions =
        findCandidates(names.calls()).stream()
            .map(call -> new StoredCode.Name(call.schema(), call.name()))
            .toList();
    boolean areLocked =
        getStoredCode()
            .lockNames(session, names.namespace(), names.sql(), convertNames(unknown), functions);
    inspection.checkNames(names.calls(), unknown);
    if (areLocked) {
      unknown.stream().filter(inspection.foundTables::contains).forEach(readTables::add);
    }
  }

  /** Returns why a global transaction refuses a statement with these names, or null. */
  public @Nullable String findRefusal(
      CatalogReader reader, String namespace, List<Call> calls, List<RelationName> relations)
      throws SQLException {
    String construct =
        new Inspection(reader, namespace).findRefusedConstruct(calls, relations, null);
    String sql = calls.stream().map(call -> call.name() + "()").collect(Collectors.joining());
    return construct != null
        ? construct
        : describeUnsafeCall(
            matcher.selectCalls(getStoredCode().getImplicitCalls(), sql, relations), declarations);
  }

  static String describeCall(String name, String location) {
    return "a call of the function %s%s, which may write and is not declared safe"
        .formatted(name, location);
  }

  /** Describes the first of {@code calls} that is not declared safe, if there is one. */
  static @Nullable String describeUnsafeCall(List<ImplicitCall> calls, Declarations declarations) {
    for (ImplicitCall call : calls) {
      if (declarations.isSafeFunction(call.functionName())) {
        continue;
      }
      for (String writerName : call.writerNames()) {
        if (!declarations.isSafeFunction(writerName)) {
          return describeCall(writerName, " through the " + call.objectDescription());
        }
      }
    }
    return null;
  }

  private boolean hasLookup(UsedNames names) {
    return !names.relations().isEmpty() || !findCandidates(names.calls()).isEmpty();
  }

  /** An implicit call counts, because it is refused unless its function is safe. */
  public boolean callsSafeFunction(UsedNames names) {
    for (Call call : names.calls()) {
      if (declarations.isSafeFunction(foldName(call))) {
        return true;
      }
    }
    return !listImplicitCalls(names).isEmpty();
  }

  private List<ImplicitCall> listImplicitCalls(UsedNames names) {
    return matcher.selectCalls(getStoredCode().getImplicitCalls(), names.sql(), names.relations());
  }

  private static List<Spelling> listRelations(UsedNames names) {
    return names.relations().stream().map(name -> new Spelling(names.namespace(), name)).toList();
  }

  private static List<Spelling> listUnlockedRelations(Session session, UsedNames names) {
    List<Spelling> spellings = new ArrayList<>(listRelations(names));
    spellings.removeAll(session.getDefinitionLocks().getReadTables());
    return spellings;
  }

  private static List<StoredCode.Name> convertNames(List<Spelling> spellings) {
    return spellings.stream()
        .map(Spelling::name)
        .map(name -> new StoredCode.Name(name.schema(), name.name()))
        .toList();
  }

  private List<Call> findCandidates(Collection<Call> calls) {
    return calls.isEmpty() ? List.of() : calls.stream().filter(this::mayBeUnsafe).toList();
  }

  private boolean mayBeUnsafe(Call call) {
    String name = foldName(call);
    return !(call.isPlain() && getStoredCode().isBuiltInFunction(name, call.hasArguments()))
        && !declarations.isSafeFunction(name);
  }

  private String foldName(Call call) {
    return dialect.foldIdentifier(call.name());
  }

  private StoredCode getStoredCode() {
    return requireNonNull(dialect.getStoredCode());
  }

  private final class Inspection {
    private final StoredCode storedCode = getStoredCode();
    private final CatalogReader reader;
    private final String namespace;
    private final Set<RelationName> visitedNames = new HashSet<>();
    private final Set<SqlBody> visitedBodies = new HashSet<>();
    private final Set<Spelling> foundTables = new HashSet<>();

    private final Set<String> functionVersions = new HashSet<>();
    private boolean hasCalls;
    private boolean callsSafeFunction;

    Inspection(CatalogReader reader, String namespace) {
      this.reader = reader;
      this.namespace = namespace;
    }

    void checkNames(Collection<Call> calls, List<Spelling> relations) throws SQLException {
      visitedNames.clear(); // An earlier lookup may have preceded the lock.
      visitedBodies.clear();
      String construct =
          findRefusedConstruct(calls, relations.stream().map(Spelling::name).toList(), null);
      if (construct != null) {
        throw SqlErrors.createRefusal(construct);
      }
    }

    /** The names belong to the query of {@code view}, or to a statement if that is null. */
    private @Nullable String findRefusedConstruct(
        Collection<Call> calls, Collection<RelationName> relations, @Nullable RelationName view)
        throws SQLException {
      callsSafeFunction |=
          calls.stream().anyMatch(call -> declarations.isSafeFunction(foldName(call)));
      String construct = inspectFunctions(findCandidates(calls), view);
      for (RelationName name : relations) {
        if (construct == null && visitedNames.add(name)) {
          construct = inspectRelation(name, view);
        }
      }
      return construct;
    }

    private @Nullable String inspectFunctions(List<Call> candidates, @Nullable RelationName view)
        throws SQLException {
      if (candidates.isEmpty()) {
        return null;
      }

      List<String> names =
          candidates.stream().map(CallInspector.this::foldName).distinct().toList();
      Set<String> foundNames = new HashSet<>();
      hasCalls = true;
      for (StoredCode.Function function :
          reader.readCatalog(connection -> storedCode.findFunctions(connection, names))) {
        String construct = inspectFunction(function, view);
        if (construct != null) {
          return construct;
        }

        foundNames.add(function.name());
        functionVersions.add(String.valueOf(function.version()));
      }
      for (Call call : candidates) {
        if (mayBeHidden(view) && call.name().isQuoted() && !foundNames.contains(foldName(call))) {
          return "the view %s, because the account cannot see its function %s; grant it EXECUTE"
              .formatted(view, call.name().text());
        }
      }
      return null;
    }

    private @Nullable String inspectFunction(
        StoredCode.Function function, @Nullable RelationName view) throws SQLException {
      SqlBody body = function.body();
      if (function.mayWrite()) {
        String privilege = body.text() == null ? storedCode.getBodyPrivilege() : null;
        return describeCall(function.name(), view == null ? "" : " in the view " + view)
            + (privilege == null
                ? ""
                : "; it has another sql_mode, or the account cannot see its body without GRANT "
                    + privilege);
      }
      // Where functions cannot be locked, the dialect reports their callees as implicit calls.
      SqlEffects effects =
          storedCode.locksAllNames() && visitedBodies.add(body)
              ? SqlEffects.findStaticEffects(body, dialect.getSyntax())
              : null;
      if (effects == null) {
        return null;
      }
      Identifier schema = new Identifier(body.schemas().get(0), true);
      return findRefusedConstruct(
          effects.calls(),
          effects.readRelations().stream()
              .map(name -> name.schema() == null ? new RelationName(schema, name.name()) : name)
              .toList(),
          null);
    }

    private @Nullable String inspectRelation(RelationName name, @Nullable RelationName view)
        throws SQLException {
      List<StoredCode.Relation> relations =
          reader.readCatalog(
              connection ->
                  storedCode.findRelations(connection, namespace, name.schema(), name.name()));
      if (relations.isEmpty()) {
        return mayBeHidden(view) && name.schema() != null
            ? "the view %s, because the account cannot see %s; grant it REFERENCES on that"
                .formatted(view, name)
            : null;
      } else if (relations.stream().allMatch(relation -> relation.viewQuery() == null)) {
        tableSpellings.add(new Spelling(namespace, name));
        foundTables.add(new Spelling(namespace, name));
        return null;
      }
      tableSpellings.remove(new Spelling(namespace, name));
      for (StoredCode.Relation relation : relations) {
        String query = relation.viewQuery();
        if (query == null) {
          continue;
        }
        if (query.isEmpty()) {
          return "the view %s, because the account cannot see its query; grant it SELECT and SHOW VIEW"
              .formatted(name);
        }
        FunctionCalls calls = FunctionCalls.findCalls(query, dialect.getSyntax());
        String construct = findRefusedConstruct(calls.calls(), calls.relations(), name);
        if (construct != null) {
          return construct;
        }
      }
      return null;
    }

    private boolean mayBeHidden(@Nullable RelationName view) {
      return view != null && storedCode.hidesObjects();
    }
  }
}
