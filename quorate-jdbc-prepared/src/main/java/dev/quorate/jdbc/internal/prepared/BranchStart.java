package dev.quorate.jdbc.internal.prepared;

import org.jspecify.annotations.Nullable;

/**
 * The settings of a branch's database transaction.
 *
 * @param timeoutMs after which the server ends a statement or an idle transaction
 * @param isolation an SQL isolation level, or null for that of the connection
 */
record BranchStart(
    long transactionId, long lockTimeoutMs, long timeoutMs, @Nullable String isolation) {}
