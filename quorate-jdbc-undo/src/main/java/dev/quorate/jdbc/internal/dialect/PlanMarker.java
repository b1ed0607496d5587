package dev.quorate.jdbc.internal.dialect;

/**
 * Reveals whether the server has planned a query, where a fixed snapshot keeps a {@link CodeGuard}
 * from seeing DDL. Each instance gives a query another text. See
 * journal/decisions/migrations/code-guard.md.
 *
 * @param prefix marks the transaction when a query is planned, and fails only without its function
 * @param isUnmarkedSql a condition that holds while the transaction has run only cached plans
 */
public record PlanMarker(CodeGuard prefix, String isUnmarkedSql) {}
