package dev.quorate.jdbc.catalog;

import dev.quorate.jdbc.sql.FunctionCalls.Call;
import dev.quorate.jdbc.sql.FunctionCalls.RelationName;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The names whose meaning DDL can change between their lookup and the execution of a statement,
 * which {@link CallInspector#verifyCalls} looks up again before the commit.
 *
 * @param calls those that can denote a stored function that is not declared safe
 * @param relations the tables and views that are read
 * @param functionVersions the versions of the functions that the first lookup found, in views too
 */
public record UnverifiedCalls(
    Set<Call> calls, Set<RelationName> relations, Set<String> functionVersions) {
  public static UnverifiedCalls createEmpty() {
    return new UnverifiedCalls(new LinkedHashSet<>(), new LinkedHashSet<>(), new HashSet<>());
  }

  public boolean isEmpty() {
    return calls.isEmpty() && relations.isEmpty();
  }

  public void addAll(UnverifiedCalls other) {
    calls.addAll(other.calls);
    relations.addAll(other.relations);
    functionVersions.addAll(other.functionVersions);
  }
}
