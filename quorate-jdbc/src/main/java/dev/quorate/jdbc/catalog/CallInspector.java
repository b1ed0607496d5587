package dev.quorate.jdbc.catalog;

import dev.quorate.jdbc.dialect.Dialect;
import dev.quorate.jdbc.dialect.StoredCode;
import dev.quorate.jdbc.session.CatalogReader;
import dev.quorate.jdbc.sql.FunctionCalls;
import dev.quorate.jdbc.sql.FunctionCalls.Call;
import dev.quorate.jdbc.sql.FunctionCalls.RelationName;
import dev.quorate.jdbc.sql.SqlErrors;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds calls of functions that may write and are not declared safe, also inside views. Functions
 * and views are looked up for every execution; only that a name denotes a table is cached. Function
 * names match in any schema, which errs towards a refusal. Thread-safe.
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
   * @return whether it uses a view or a stored function
   */
  public boolean checkCalls(CatalogReader reader, String namespace, FunctionCalls calls)
      throws SQLException {
    StoredCode storedCode = dialect.getStoredCode();
    if (storedCode == null) {
      return false;
    }
    Inspection inspection = new Inspection(storedCode, reader, namespace);
    String construct = inspection.findRefusedConstruct(calls, null);
    if (construct != null) {
      throw SqlErrors.createRefusal(construct);
    }
    return inspection.usesStoredCode;
  }

  static String describeCall(String name, String location) {
    return "a call of the function %s%s, which may write and is not declared safe"
        .formatted(name, location);
  }

  private final class Inspection {
    private final StoredCode storedCode;
    private final CatalogReader reader;
    private final String namespace;
    private final Set<RelationName> visitedNames = new HashSet<>();
    private boolean usesStoredCode;

    Inspection(StoredCode storedCode, CatalogReader reader, String namespace) {
      this.storedCode = storedCode;
      this.reader = reader;
      this.namespace = namespace;
    }

    /** {@code calls} belong to the query of {@code view}, or to the statement if that is null. */
    @Nullable String findRefusedConstruct(FunctionCalls calls, @Nullable RelationName view)
        throws SQLException {
      String construct = calls.calls().isEmpty() ? null : inspectFunctions(calls.calls(), view);
      for (RelationName name : calls.relations()) {
        if (construct == null
            && !tableSpellings.contains(new Spelling(namespace, name))
            && visitedNames.add(name)) {
          construct = inspectRelation(name, view);
        }
      }
      return construct;
    }

    private @Nullable String inspectFunctions(List<Call> calls, @Nullable RelationName view)
        throws SQLException {
      List<Call> candidates = calls.stream().filter(this::mayBeUnsafe).toList();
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
        usesStoredCode = true;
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
      usesStoredCode = true;
      for (StoredCode.Relation relation : relations) {
        String query = relation.viewQuery();
        if (query == null) {
          continue;
        }
        String construct =
            query.isEmpty()
                ? "the view %s, because the account cannot see its query; grant it SELECT and SHOW VIEW"
                    .formatted(name)
                : findRefusedConstruct(FunctionCalls.findCalls(query, dialect.getSyntax()), name);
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
