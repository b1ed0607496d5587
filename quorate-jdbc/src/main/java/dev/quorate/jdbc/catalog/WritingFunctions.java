package dev.quorate.jdbc.catalog;

import dev.quorate.jdbc.dialect.Dependency;
import dev.quorate.jdbc.dialect.Dialect;
import dev.quorate.jdbc.sql.FunctionCalls;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The functions that may write and are not declared safe, and the views and column defaults that
 * call them. Names are lower-case and match in any schema, which errs towards a refusal.
 */
public final class WritingFunctions {
  private final Set<String> names = new HashSet<>();
  private final Map<String, String> namesByView = new HashMap<>();
  private final Map<String, String> namesByDefaultTable = new HashMap<>();

  WritingFunctions(Connection connection, Dialect dialect, Declarations declarations)
      throws SQLException {
    dialect.findWritingFunctions(connection).forEach(name -> names.add(foldName(name)));
    declarations.safeFunctions().forEach(name -> names.remove(foldName(name)));
    List<Dependency> dependencies =
        names.isEmpty() ? List.of() : dialect.findDependencies(connection);
    // A view can use another view, so this repeats until it finds no further one.
    for (boolean hasGrown = true; hasGrown; ) {
      hasGrown = false;
      for (Dependency dependency : dependencies) {
        String usedName = foldName(dependency.usedName());
        String name = names.contains(usedName) ? usedName : namesByView.get(usedName);
        Map<String, String> callers = dependency.isDefault() ? namesByDefaultTable : namesByView;
        hasGrown |=
            name != null && callers.putIfAbsent(foldName(dependency.relationName()), name) == null;
      }
    }
  }

  /** Describes a call of such a function that a statement may cause, or returns null. */
  public @Nullable String findCall(FunctionCalls calls, @Nullable String insertedTable) {
    for (String name : calls.names()) {
      if (names.contains(name)) {
        return describeCall(name, "");
      }
    }
    if (namesByView.isEmpty() && namesByDefaultTable.isEmpty()) {
      return null;
    }
    boolean assignsDefault = calls.identifiers().contains("default");
    for (String identifier : calls.identifiers()) {
      String viewCall = namesByView.get(identifier);
      String defaultCall = namesByDefaultTable.get(identifier);
      if (viewCall != null) {
        return describeCall(viewCall, " in the view " + identifier);
      } else if (defaultCall != null
          && (assignsDefault || identifier.equalsIgnoreCase(insertedTable))) {
        return describeCall(defaultCall, " in a column default of " + identifier);
      }
    }
    return null;
  }

  private static String describeCall(String name, String location) {
    return "a call of the function "
        + name
        + location
        + ", which may write and is not declared safe";
  }

  private static String foldName(String name) {
    return name.toLowerCase(Locale.ROOT);
  }
}
