package dev.quorate.jdbc.internal.reads;

import dev.quorate.jdbc.internal.catalog.Schema;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.StoredCode;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.session.SessionSupplier;
import dev.quorate.jdbc.internal.sql.FunctionCalls.Call;
import dev.quorate.jdbc.internal.sql.FunctionCalls.RelationName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Looks up the tables and routines that a session in {@code namespace} means by their names. */
record NameResolver(Dialect dialect, Schema schema, SessionSupplier sessions, String namespace) {
  private static final Set<String> SYSTEM_SCHEMAS =
      Set.of("information_schema", "performance_schema", "pg_catalog");

  Optional<TableName> resolveName(RelationName name) throws SQLException {
    return schema.resolveName(sessions, namespace, name.schema(), name.name());
  }

  /** Returns nothing for a system table, which no global transaction writes. */
  Optional<Table> resolveTable(RelationName name) throws SQLException {
    TableName resolved = resolveName(name).orElse(null);
    return resolved == null ? Optional.empty() : findTable(resolved);
  }

  Optional<Table> findTable(TableName name) throws SQLException {
    return SYSTEM_SCHEMAS.contains(name.schema())
        ? Optional.empty()
        : schema.findTable(sessions, name);
  }

  /** Returns every table that {@code name} can mean in stored code that uses {@code schemas}. */
  Set<Table> resolveTables(RelationName name, List<String> schemas) throws SQLException {
    Set<Table> tables = new LinkedHashSet<>();
    resolveTable(name).ifPresent(tables::add);
    for (String schemaName : name.schema() == null ? schemas : List.<String>of()) {
      resolveTable(new RelationName(new Identifier(schemaName, true), name.name()))
          .ifPresent(tables::add);
    }
    return tables;
  }

  /** Like {@link #resolveTables}, for the routines that {@code call} can mean. */
  List<StoredCode.Function> resolveRoutines(Call call, List<String> schemas) throws SQLException {
    StoredCode storedCode = dialect.getStoredCode();
    String name = dialect.foldIdentifier(call.name());
    if (storedCode == null
        || (call.isPlain() && storedCode.isBuiltInFunction(name, call.hasArguments()))) {
      return List.of();
    }
    List<StoredCode.Function> candidates = schema.findRoutines(sessions, name);
    List<StoredCode.Function> routines = new ArrayList<>();
    for (StoredCode.Function routine : candidates) {
      // A parse tree gives no qualifier, so a routine of any schema in this resource may be meant.
      if (isInScope(routine.schema(), call, schemas)
          || !sessions
              .getSession()
              .readDefinitions(
                  connection -> schema.isOtherResource(connection, routine.schema()))) {
        routines.add(routine);
      }
    }
    return routines.isEmpty() ? candidates : routines;
  }

  /** Returns the functions that the operators, casts and the like in {@code sql} may call. */
  List<StoredCode.Function> resolveImplicitCalls(String sql) throws SQLException {
    StoredCode storedCode = dialect.getStoredCode();
    if (storedCode == null || !storedCode.mayCallImplicitly(sql)) {
      return List.of();
    }
    return schema.findImplicitUses(sessions, storedCode).stream()
        .filter(use -> use.pattern().matcher(sql).find())
        .map(StoredCode.ImplicitUse::function)
        .toList();
  }

  private boolean isInScope(String schemaName, Call call, List<String> schemas) {
    Identifier qualifier = call.schema();
    return qualifier != null
        ? qualifier.text().equalsIgnoreCase(schemaName)
        : schemas.contains(schemaName) || List.of(namespace.split("\\W+", -1)).contains(schemaName);
  }

  boolean isSameName(Identifier first, @Nullable Identifier second) {
    return second != null && dialect.foldIdentifier(first).equals(dialect.foldIdentifier(second));
  }
}
