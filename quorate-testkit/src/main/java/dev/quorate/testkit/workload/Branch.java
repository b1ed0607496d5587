package dev.quorate.testkit.workload;

import java.util.OptionalLong;

/**
 * One local transaction of a transaction type.
 *
 * @param rows how many distinct rows to draw; applies only to {@link KeySource.Draw}
 * @param value the value that an insert or absolute update writes; if empty, a value that is unique
 *     per transaction and branch
 * @param thinkTime the delay before this branch, with the transaction's default resolved
 * @param localCommitDelay the delay immediately before the local commit
 * @param isConcurrent whether it starts together with the previous branch, rather than after all
 *     earlier ones have ended
 */
public record Branch(
    Table table,
    Statement statement,
    CountRange rows,
    long delta,
    OptionalLong value,
    KeySource keySource,
    DurationRange thinkTime,
    DurationRange localCommitDelay,
    boolean isConcurrent) {}
