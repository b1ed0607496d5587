package dev.quorate.jdbc.internal.catalog;

import dev.quorate.jdbc.internal.sql.FunctionCalls.Call;
import dev.quorate.jdbc.internal.sql.FunctionCalls.RelationName;
import java.util.List;

/**
 * The names through which the statement {@code sql} can reach a stored function.
 *
 * @param relations the tables and views that it reads, except for the table that it writes
 * @param isWrite whether the definition of that table verifies the implicit calls
 */
public record UsedNames(
    String namespace,
    String sql,
    List<Call> calls,
    List<RelationName> relations,
    boolean isWrite) {}
