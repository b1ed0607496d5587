package dev.quorate.jdbc.catalog;

import static java.util.Objects.requireNonNull;

import dev.quorate.jdbc.dialect.Dialect;
import dev.quorate.jdbc.dialect.StoredCode;
import dev.quorate.jdbc.session.CatalogReader;
import dev.quorate.jdbc.sql.FunctionCalls;
import dev.quorate.jdbc.sql.FunctionCalls.Call;
import dev.quorate.jdbc.sql.FunctionCalls.RelationName;
import dev.quorate.jdbc.sql.SqlErrors;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds calls of functions that may write and are not declared safe, also inside views. Functions
 * and views are looked up before every execution, when only the fact that a name denotes a table
 * may be cached, and again before the commit. Function names match in any schema, which errs
 * towards a refusal. Thread-safe.
 */
public final class CallInspector {
  private record Spelling(String namespace, RelationName name) {}

  private final Dialect dialect;
  private final Declarations declarations;
  private final Set<Spelling> tableSpellings = ConcurrentHashMap.newKeySet();

  CallInspector(Dialect dialect, Declarations declarations) {
    this.dialect = dialect;
    this.declarations = declarations;
  }

  /**
   * Refuses a statement of a session in {@code namespace} if it can call such a function.
   *
   * @param writtenTable is skipped, because the commit verifies its whole definition
   * @return what its transaction must verify; null if nothing
   */
  public @Nullable UnverifiedCalls checkCalls(
      CatalogReader reader,
      String namespace,
      FunctionCalls calls,
      @Nullable RelationName writtenTable)
      throws SQLException {
    StoredCode storedCode = dialect.getStoredCode();
    if (storedCode == null) {
      return null;
    }
    Inspection inspection = new Inspection(storedCode, reader, namespace, true);
    Set<Call> candidates = new LinkedHashSet<>(inspection.findCandidates(calls.calls()));
    Set<RelationName> relations = new LinkedHashSet<>(calls.relations());
    relations.remove(writtenTable);
    inspection.checkNames(candidates, relations);
    UnverifiedCalls unverified =
        new UnverifiedCalls(candidates, relations, inspection.functionVersions);
    return unverified.isEmpty() ? null : unverified;
  }

  /**
   * Fails if the executed statements can have called such a function. Their transaction must be
   * open, so that it still locks the tables and views that they read.
   *
   * @param connection that of the transaction; null if it has left {@code namespace}
   */
  public void verifyCalls(
      CatalogReader reader,
      @Nullable Connection connection,
      String namespace,
      UnverifiedCalls unverified)
      throws SQLException {
    StoredCode storedCode = requireNonNull(dialect.getStoredCode());
    List<StoredCode.Name> cachedTables = new ArrayList<>();
    Collection<RelationName> uncachedNames = new ArrayList<>();
    for (RelationName name : unverified.relations()) {
      if (tableSpellings.contains(new Spelling(namespace, name))) {
        cachedTables.add(new StoredCode.Name(name.schema(), name.name()));
      } else {
        uncachedNames.add(name);
      }
    }
    boolean isCacheCurrent =
        cachedTables.isEmpty()
            || (connection != null && storedCode.excludesViews(connection, cachedTables));
    Inspection inspection = new Inspection(storedCode, reader, namespace, false);
    inspection.checkNames(
        unverified.calls(), isCacheCurrent ? uncachedNames : unverified.relations());
    // A version in between may have written.
    if (!inspection.functionVersions.containsAll(unverified.functionVersions())) {
      throw SqlErrors.createSerializationFailure(
          "a function that it called was redefined or dropped before its commit", null);
    }
  }

  static String describeCall(String name, String location) {
    return "a call of the function %s%s, which may write and is not declared safe"
        .formatted(name, location);
  }

  private final class Inspection {
    private final StoredCode storedCode;
    private final CatalogReader reader;
    private final String namespace;
    private final boolean usesCache;
    private final Set<RelationName> visitedNames = new HashSet<>();
    private final Set<String> functionVersions = new HashSet<>();

    Inspection(StoredCode storedCode, CatalogReader reader, String namespace, boolean usesCache) {
      this.storedCode = storedCode;
      this.reader = reader;
      this.namespace = namespace;
      this.usesCache = usesCache;
    }

    void checkNames(Collection<Call> calls, Collection<RelationName> relations)
        throws SQLException {
      String construct = findRefusedConstruct(calls, relations, null);
      if (construct != null) {
        throw SqlErrors.createRefusal(construct);
      }
    }

    List<Call> findCandidates(Collection<Call> calls) {
      return calls.isEmpty() ? List.of() : calls.stream().filter(this::mayBeUnsafe).toList();
    }

    /** The names belong to the query of {@code view}, or to a statement if that is null. */
    private @Nullable String findRefusedConstruct(
        Collection<Call> calls, Collection<RelationName> relations, @Nullable RelationName view)
        throws SQLException {
      String construct = inspectFunctions(findCandidates(calls), view);
      for (RelationName name : relations) {
        if (construct == null
            && !(usesCache && tableSpellings.contains(new Spelling(namespace, name)))
            && visitedNames.add(name)) {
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
      List<String> names = candidates.stream().map(this::foldName).distinct().toList();
      Set<String> foundNames = new HashSet<>();
      for (StoredCode.Function function :
          reader.readCatalog(connection -> storedCode.findFunctions(connection, names))) {
        if (function.mayWrite()) {
          return describeCall(function.name(), view == null ? "" : " in the view " + view);
        }
        String version = function.version();
        if (version != null) {
          functionVersions.add(version);
        }
        foundNames.add(function.name());
      }
      for (Call call : candidates) {
        if (mayBeHidden(view) && call.name().isQuoted() && !foundNames.contains(foldName(call))) {
          return "the view %s, because the account cannot see its function %s; grant it EXECUTE"
              .formatted(view, call.name().text());
        }
      }
      return null;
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

    private boolean mayBeUnsafe(Call call) {
      String name = foldName(call);
      return !(call.isPlain() && storedCode.isBuiltInFunction(name, call.hasArguments()))
          && !declarations.isSafeFunction(name);
    }

    private String foldName(Call call) {
      return dialect.foldIdentifier(call.name());
    }

    private boolean mayBeHidden(@Nullable RelationName view) {
      return view != null && storedCode.hidesObjects();
    }
  }
}
