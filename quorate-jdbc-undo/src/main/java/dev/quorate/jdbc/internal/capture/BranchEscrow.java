package dev.quorate.jdbc.internal.capture;

import dev.quorate.client.EscrowAmount;
import dev.quorate.client.EscrowRange;
import dev.quorate.jdbc.internal.catalog.EscrowEntry;
import dev.quorate.jdbc.internal.undo.Change;
import dev.quorate.jdbc.internal.undo.UndoRecord;
import dev.quorate.protocol.LockKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The {@link EscrowEntry entries} of one branch. Each addition in the undo record uses one, and
 * frees it when a replay or a savepoint removes the addition. So the prediction of a statement, its
 * execution and its replays all get the same entry.
 */
public final class BranchEscrow {
  /** What interchangeable entries have in common. */
  record Demand(LockKey rowKey, long counterKey, long debit, long credit, EscrowRange range) {
    EscrowEntry createEntry() {
      return new EscrowEntry(
          rowKey,
          new EscrowAmount(
              ThreadLocalRandom.current().nextLong(), counterKey, debit, credit, range));
    }
  }

  private static final class Pool {
    final List<EscrowEntry> entries = new ArrayList<>(1);
    int usedCount;
  }

  private record Use(Pool pool, int statementIndex, List<Change> statement) {}

  private final UndoRecord undoRecord;
  private final boolean supportsRanges;
  private final Map<Demand, Pool> pools = new HashMap<>();
  private final List<Use> uses = new ArrayList<>(0);

  public BranchEscrow(UndoRecord undoRecord, boolean supportsRanges) {
    this.undoRecord = undoRecord;
    this.supportsRanges = supportsRanges;
  }

  /** Returns whether amounts may have a range and be large, which needs format version 5. */
  boolean supportsRanges() {
    return supportsRanges;
  }

  /** Returns the entry for the addition that follows {@code skippedCount} further equal ones. */
  EscrowEntry getEntry(Demand demand, int skippedCount) {
    freeRemovedUses();
    Pool pool = pools.computeIfAbsent(demand, absent -> new Pool());
    while (pool.entries.size() <= pool.usedCount + skippedCount) {
      pool.entries.add(demand.createEntry());
    }
    return pool.entries.get(pool.usedCount + skippedCount);
  }

  /** Follows {@link #getEntry}, and an addition that the record's last statement has. */
  void recordUse(Demand demand) {
    Pool pool = pools.computeIfAbsent(demand, absent -> new Pool());
    int index = undoRecord.statements().size() - 1;
    uses.add(new Use(pool, index, undoRecord.statements().get(index)));
    pool.usedCount++;
  }

  @SuppressWarnings("ReferenceEquality") // An equal statement at that index is another execution.
  private void freeRemovedUses() {
    List<List<Change>> statements = undoRecord.statements();
    while (!uses.isEmpty()) {
      Use last = uses.get(uses.size() - 1);
      if (last.statementIndex < statements.size()
          && statements.get(last.statementIndex) == last.statement) {
        return;
      }
      uses.remove(uses.size() - 1).pool.usedCount--;
    }
  }
}
