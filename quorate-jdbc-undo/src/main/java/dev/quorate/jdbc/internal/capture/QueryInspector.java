package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.catalog.Schema;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.SqlBody;
import dev.quorate.jdbc.internal.dialect.StoredCode;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.session.SessionSupplier;
import dev.quorate.jdbc.internal.sql.FunctionCalls;
import dev.quorate.jdbc.internal.sql.FunctionCalls.Call;
import dev.quorate.jdbc.internal.sql.FunctionCalls.RelationName;
import dev.quorate.jdbc.internal.sql.ParsedStatement.RowSelection;
import dev.quorate.jdbc.internal.sql.SqlEffects;
import dev.quorate.jdbc.internal.sql.SqlFragment;
import dev.quorate.jdbc.internal.sql.Volatility;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Determines whether the wrapper can evaluate a part of a statement in a query of its own. */
record QueryInspector(Dialect dialect, SessionSupplier sessions, Schema schema, String namespace) {
  /**
   * The properties of SQL text, including the stored functions that it calls.
   *
   * @param mayReadSnapshot whether it has a view or a function of MariaDB or MySQL. No locking
   *     clause reaches those, so they read the snapshot in a query and the latest rows in a write.
   */
  record QueryTraits(Volatility volatility, boolean mayReadSnapshot) {}

  /** {@code filter} covers the clauses that decide whether a row matches: all but ORDER BY. */
  record SelectionTraits(Volatility filter, Volatility order, boolean mayReadSnapshot) {
    Volatility getVolatility() {
      return filter.combineWith(order);
    }
  }

  Volatility findVolatility(SqlFragment fragment) throws SQLException {
    return inspectText(fragment.text()).volatility;
  }

  SelectionTraits inspectSelection(RowSelection selection) throws SQLException {
    QueryTraits filter =
        inspectText(
            "%s SELECT 1 FROM %s WHERE %s"
                .formatted(
                    selection.prefix().text(),
                    SqlFragment.joinFragments(", ", selection.sources()).text(),
                    selection.predicate().text()));
    QueryTraits order = inspectText(selection.orderClause().text());
    return new SelectionTraits(
        filter.volatility, order.volatility, filter.mayReadSnapshot || order.mayReadSnapshot);
  }

  QueryTraits inspectText(String sql) throws SQLException {
    return inspectText(sql, new HashSet<>());
  }

  private QueryTraits inspectText(String sql, Set<SqlBody> visitedBodies) throws SQLException {
    Volatility volatility = Volatility.classifyText(sql, dialect.getSyntax());
    FunctionCalls names = FunctionCalls.findCalls(sql, dialect.getSyntax());
    List<SqlBody> bodies = listViewQueries(names.relations());
    for (StoredCode.Function function : listFunctions(names.calls())) {
      bodies.add(function.body());
      if (function.mayWrite() && !schema.isSafeFunction(function.name())) {
        volatility = Volatility.SIDE_EFFECTS;
      }
    }
    for (SqlBody body : bodies) {
      if (body.text() != null
          && visitedBodies.add(body)
          && SqlEffects.findStaticEffects(body, dialect.getSyntax()) != null) {
        volatility = volatility.combineWith(inspectText(body.text(), visitedBodies).volatility);
      }
    }
    return new QueryTraits(volatility, dialect.locksSubqueriesOfWrites() && !bodies.isEmpty());
  }

  private List<StoredCode.Function> listFunctions(List<Call> calls) throws SQLException {
    StoredCode storedCode = dialect.getStoredCode();
    List<StoredCode.Function> functions = new ArrayList<>();
    for (Call call : calls) {
      String name = dialect.foldIdentifier(call.name());
      if (storedCode != null
          && !(call.isPlain() && storedCode.isBuiltInFunction(name, call.hasArguments()))) {
        functions.addAll(schema.findRoutines(sessions, name));
      }
    }
    return functions;
  }

  private List<SqlBody> listViewQueries(List<RelationName> relations) throws SQLException {
    List<SqlBody> queries = new ArrayList<>();
    for (RelationName relation :
        dialect.locksSubqueriesOfWrites() ? relations : List.<RelationName>of()) {
      Optional<TableName> name =
          schema.resolveName(sessions, namespace, relation.schema(), relation.name());
      if (name.isPresent()) {
        schema
            .findTable(sessions, name.get())
            .ifPresent(table -> queries.addAll(table.getMetadata().readDefinition().sources()));
      }
    }
    return queries;
  }
}
