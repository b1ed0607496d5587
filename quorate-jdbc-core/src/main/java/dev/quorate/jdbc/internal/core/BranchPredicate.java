package dev.quorate.jdbc.internal.core;

import dev.quorate.client.PhaseTwoBatch.EndedBranch;
import java.util.ArrayList;
import java.util.List;

/**
 * Matches branches by {@code transaction_id} and {@code branch_id}. Branch ids are random, so two
 * lists are as exact as a list of pairs, which not every database looks up in an index.
 */
public record BranchPredicate(String sql, List<Long> parameters) {
  private static final int MAX_BRANCH_COUNT = 256;

  /** Pads each list to a power of two, so that few distinct statements are prepared. */
  public static List<BranchPredicate> splitBranches(List<EndedBranch> branches) {
    List<BranchPredicate> predicates = new ArrayList<>();
    for (int start = 0; start < branches.size(); start += MAX_BRANCH_COUNT) {
      int count = Math.min(MAX_BRANCH_COUNT, branches.size() - start);
      List<EndedBranch> padded = new ArrayList<>(branches.subList(start, start + count));
      while (Integer.bitCount(padded.size()) > 1) {
        padded.add(padded.get(0));
      }
      List<Long> parameters = new ArrayList<>();
      padded.forEach(branch -> parameters.add(branch.transactionId()));
      padded.forEach(branch -> parameters.add(branch.branchId()));
      // The addition keeps the planner from searching the index for every combination.
      predicates.add(
          new BranchPredicate(
              "transaction_id IN (%1$s) AND branch_id + 0 IN (%1$s)"
                  .formatted("?" + ", ?".repeat(padded.size() - 1)),
              parameters));
    }
    return predicates;
  }
}
