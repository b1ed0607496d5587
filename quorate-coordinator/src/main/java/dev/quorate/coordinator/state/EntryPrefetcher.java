package dev.quorate.coordinator.state;

import dev.quorate.coordinator.command.Acquire;
import dev.quorate.coordinator.command.Enlistment;
import dev.quorate.coordinator.command.Resolve;
import dev.quorate.coordinator.command.WordReader;
import dev.quorate.coordinator.format.CommandBatch;
import dev.quorate.coordinator.home.Transaction;
import dev.quorate.coordinator.home.TransactionTable;
import dev.quorate.coordinator.resource.LockTable;
import dev.quorate.coordinator.resource.Resource;
import java.util.List;

/**
 * Loads the records that an entry's commands will use into the processor's cache. A command misses
 * the cache several times in a row, while the misses of these short loops overlap. It changes no
 * state. See journal/decisions/coordinator/prefetching.md.
 */
final class EntryPrefetcher {
  /** The records of more commands would evict each other. */
  private static final int MAX_COUNT = 1_024;

  private final GroupState state;
  private final TransactionTable transactions;
  private final long[] transactionIds = new long[MAX_COUNT];
  private int count;

  /** The sum of the loaded words, without which the compiler would remove the loads. */
  @SuppressWarnings("UnusedVariable")
  private long checksum;

  EntryPrefetcher(GroupState state, TransactionTable transactions) {
    this.state = state;
    this.transactions = transactions;
  }

  void prefetchTransactions(CommandBatch commands) {
    count = 0;
    for (int index = 0; index < commands.getDeliveriesCount(); index++) {
      WordReader enlistments = new WordReader(commands.getDeliveries(index).getEnlistments());
      while (enlistments.hasNext()) {
        addTransactionId(Enlistment.readFrom(enlistments).transactionId());
      }
    }
    for (int index = 0; index < commands.getDecidesCount(); index++) {
      addTransactionId(commands.getDecides(index).getTransactionId());
    }
    for (int index = 0; index < commands.getSavedCommitTransactionIdsCount(); index++) {
      addTransactionId(commands.getSavedCommitTransactionIds(index));
    }
    for (int index = 0; index < commands.getForgottenTransactionIdsCount(); index++) {
      addTransactionId(commands.getForgottenTransactionIds(index));
    }
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += transactions.prefetchTransaction(transactionIds[index]);
    }
    checksum = sum;
  }

  /** Covers {@code outcomes}, and the local members of the transactions that the entry commits. */
  void prefetchParticipations(CommandBatch commands, List<Resolve> outcomes) {
    int commitCount = commands.getSavedCommitTransactionIdsCount();
    LockTable[] tables = new LockTable[Math.min(MAX_COUNT, outcomes.size() + 2 * commitCount)];
    count = 0;
    for (int index = 0; index < outcomes.size(); index++) {
      Resolve outcome = outcomes.get(index);
      addParticipation(tables, outcome.resourceId(), outcome.transactionId());
    }
    for (int index = 0; index < commitCount; index++) {
      if (transactions.find(commands.getSavedCommitTransactionIds(index))
          instanceof Transaction committed) {
        addLocalMembers(tables, committed);
      }
    }
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += tables[index].prefetchSlotIndex(transactionIds[index]);
    }
    for (int index = 0; index < count; index++) {
      sum += tables[index].prefetchSlot(transactionIds[index]);
    }
    for (int index = 0; index < count; index++) {
      sum += tables[index].prefetchHeldKey(transactionIds[index]);
    }
    checksum = sum;
  }

  void prefetchLocks(List<Acquire> acquires) {
    long sum = 0;
    for (int index = Math.min(MAX_COUNT, acquires.size()) - 1; index >= 0; index--) {
      Acquire acquire = acquires.get(index);
      if (state.findResource(acquire.resourceId()) instanceof Resource resource) {
        sum += resource.getLocks().prefetchAcquire(acquire.transactionId(), acquire.writeKeys());
      }
    }
    checksum = sum;
  }

  private void addLocalMembers(LockTable[] tables, Transaction committed) {
    for (int index = 0; index < committed.getMemberCount(); index++) {
      if (committed.getMemberGroupId(index) == transactions.getGroupId()) {
        addParticipation(tables, committed.getMemberResourceId(index), committed.getId());
      }
    }
  }

  private void addParticipation(LockTable[] tables, long resourceId, long transactionId) {
    if (count < tables.length && state.findResource(resourceId) instanceof Resource resource) {
      tables[count] = resource.getLocks();
      transactionIds[count++] = transactionId;
    }
  }

  private void addTransactionId(long transactionId) {
    if (count < MAX_COUNT) {
      transactionIds[count++] = transactionId;
    }
  }
}
