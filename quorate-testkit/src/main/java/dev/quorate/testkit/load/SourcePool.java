package dev.quorate.testkit.load;

import dev.quorate.testkit.workload.TransactionType;
import dev.quorate.testkit.workload.Workload;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The committed transactions that {@code source_transaction} may select. It is thread-safe. */
public final class SourcePool {
  /** Past this size a new candidate replaces a random one, which keeps the selection random. */
  private static final int MAX_CANDIDATE_COUNT = 1_000_000;

  private static final class Candidates {
    final List<List<LongList>> unselected = new ArrayList<>();
    @Nullable List<LongList> lastSelection;
  }

  private final Map<Integer, Candidates> candidatesByType = new HashMap<>();
  private final BitSet sourceTypeIndexes = new BitSet();
  private final RandomGenerator random;

  public SourcePool(Workload workload) {
    random = new SplittableRandom(workload.seed());
    workload
        .transactionTypes()
        .forEach(type -> type.sourceTypeIndex().ifPresent(sourceTypeIndexes::set));
  }

  public void addCommitted(TransactionPlan plan) {
    if (sourceTypeIndexes.get(plan.typeIndex())) {
      synchronized (this) {
        List<List<LongList>> unselected = getCandidates(plan.typeIndex()).unselected;
        if (unselected.size() < MAX_CANDIDATE_COUNT) {
          unselected.add(plan.rowsByEntry());
        } else {
          unselected.set(random.nextInt(unselected.size()), plan.rowsByEntry());
        }
      }
    }
  }

  /** Returns the rows of each branch of a source for {@code type}, or null if there is none. */
  synchronized @Nullable List<LongList> selectSource(TransactionType type) {
    Candidates candidates = getCandidates(type.sourceTypeIndex().orElseThrow());
    if (candidates.lastSelection != null && random.nextDouble() < type.duplicateShare()) {
      return candidates.lastSelection;
    }
    List<List<LongList>> unselected = candidates.unselected;
    if (unselected.isEmpty()) {
      return null;
    }
    Collections.swap(unselected, random.nextInt(unselected.size()), unselected.size() - 1);
    candidates.lastSelection = unselected.removeLast();
    return candidates.lastSelection;
  }

  private Candidates getCandidates(int typeIndex) {
    return candidatesByType.computeIfAbsent(typeIndex, _ -> new Candidates());
  }
}
