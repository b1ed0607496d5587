package dev.quorate.spring.internal.local;

import dev.quorate.client.TransactionContext;
import dev.quorate.client.internal.participant.CallReceipts;
import dev.quorate.client.internal.participant.OpenBranches;
import dev.quorate.client.internal.participant.PendingWork;
import dev.quorate.spring.LocalSynchronization;
import java.util.IdentityHashMap;
import java.util.Objects;

/**
 * A rollback to a savepoint, as of a {@code NESTED} transaction, undoes only the writes of its own
 * connection. After a call, a task or another branch, it therefore rolls the global transaction
 * back.
 */
final class SavepointObserver implements LocalSynchronization {
  private final TransactionContext context;
  private final IdentityHashMap<Object, Integer> effectCounts = new IdentityHashMap<>(0);

  SavepointObserver(TransactionContext context) {
    this.context = context;
  }

  @Override
  public void savepoint(Object savepoint) {
    effectCounts.put(savepoint, countEffects());
  }

  @Override
  public void savepointRollback(Object savepoint) {
    if (!Objects.equals(effectCounts.get(savepoint), countEffects())) {
      context.markRollbackOnly(
          "a rollback to a savepoint that precedes a call, a task or another branch");
    }
  }

  private int countEffects() {
    return PendingWork.countBegunWork(context)
        + CallReceipts.forContext(context).countPreparedBranches()
        + OpenBranches.countLocalCommits(context);
  }
}
