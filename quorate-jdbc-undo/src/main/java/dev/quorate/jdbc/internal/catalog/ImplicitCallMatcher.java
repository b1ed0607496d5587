package dev.quorate.jdbc.internal.catalog;

import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.ImplicitCall;
import dev.quorate.jdbc.internal.sql.FunctionCalls.RelationName;
import dev.quorate.jdbc.internal.sql.SqlCache;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Selects the implicit calls of a database that one statement can make. Thread-safe. */
final class ImplicitCallMatcher {
  private record Match(
      List<ImplicitCall> calls, List<RelationName> relations, List<ImplicitCall> selectedCalls) {}

  private final Dialect dialect;
  private final SqlCache<Match> matches = new SqlCache<>();

  ImplicitCallMatcher(Dialect dialect) {
    this.dialect = dialect;
  }

  @SuppressWarnings("ReferenceEquality") // Each load of the calls is a new list.
  List<ImplicitCall> selectCalls(
      List<ImplicitCall> calls, String sql, List<RelationName> relations) {
    if (calls.isEmpty()) {
      return calls;
    }
    Match match = matches.findValue(sql);
    if (match == null || match.calls != calls || !match.relations.equals(relations)) {
      match = new Match(calls, relations, matchCalls(calls, sql, relations));
      matches.putValue(sql, match);
    }
    return match.selectedCalls;
  }

  private List<ImplicitCall> matchCalls(
      List<ImplicitCall> calls, String sql, List<RelationName> relations) {
    Set<ImplicitCall.Cause> reads = new HashSet<>();
    relations.forEach(
        name -> reads.add(new ImplicitCall.Read(dialect.foldIdentifier(name.name()))));
    return calls.stream()
        .filter(
            call ->
                call.cause() instanceof ImplicitCall.Text text
                    ? text.pattern().matcher(sql).find()
                    : reads.contains(call.cause()))
        .toList();
  }
}
