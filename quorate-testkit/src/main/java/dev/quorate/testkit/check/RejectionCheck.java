package dev.quorate.testkit.check;

import dev.quorate.testkit.history.BranchResult;
import dev.quorate.testkit.history.BranchWrite;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.history.DatabaseEntry;
import dev.quorate.testkit.history.HistoryClock;
import dev.quorate.testkit.history.RowValues;
import dev.quorate.testkit.history.Settlements;
import dev.quorate.testkit.workload.Statement;
import dev.quorate.testkit.workload.Table;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Finds the rejected deltas that nothing explains. A rejection is valid if the row's committed
 * value plus all concurrent negative deltas would pass the lower bound. An invalid one is no
 * violation, but it counts against the commit share.
 */
final class RejectionCheck {
  private record RowReference(int tableIndex, long row) {}

  /** A value that changes over time. */
  private static final class StepFunction {
    private final TreeMap<Long, Long> values = new TreeMap<>();

    StepFunction(long initialValue) {
      values.put(Long.MIN_VALUE, initialValue);
    }

    long getValue(long timeUs) {
      return values.floorEntry(timeUs).getValue();
    }

    static StepFunction accumulateDeltas(Map<Long, Long> deltasByTime) {
      StepFunction sums = new StepFunction(0);
      new TreeMap<>(deltasByTime)
          .forEach((timeUs, delta) -> sums.values.put(timeUs, sums.getValue(timeUs) + delta));
      return sums;
    }
  }

  private final Catalog catalog;
  private final Supplier<Settlements> settlements;
  private final Findings findings;

  RejectionCheck(Catalog catalog, Supplier<Settlements> settlements, Findings findings) {
    this.catalog = catalog;
    this.settlements = settlements;
    this.findings = findings;
  }

  /** {@code branches} are those of one database, in serial order. */
  void checkRejections(List<BranchEvidence> branches) {
    List<BranchEvidence> rejections =
        branches.stream().filter(branch -> branch.result() == BranchResult.REJECTED).toList();
    if (rejections.isEmpty()) {
      return;
    }
    Map<RowReference, List<BranchEvidence>> branchesByRow = new HashMap<>();
    rejections.stream()
        .flatMap(RejectionCheck::streamRows)
        .forEach(row -> branchesByRow.putIfAbsent(row, new ArrayList<>()));
    for (BranchEvidence branch : branches) {
      streamRows(branch)
          .map(branchesByRow::get)
          .filter(Objects::nonNull)
          .forEach(list -> list.add(branch));
    }
    LongSet validIds = new LongOpenHashSet();
    branchesByRow.forEach((row, rowBranches) -> findValidRejections(row, rowBranches, validIds));
    rejections.stream()
        .filter(rejection -> !validIds.contains(rejection.transactionId()))
        .forEach(rejection -> findings.addInvalidRejection(rejection.transactionId()));
  }

  private void findValidRejections(
      RowReference row, List<BranchEvidence> branches, LongSet validIds) {
    Table table = catalog.getTable(row.tableIndex());
    StepFunction committedValue = new StepFunction(RowValues.getInitialValue(table, row.row()));
    TreeMap<Long, Long> absoluteValues = new TreeMap<>();
    Map<Long, Long> debitStarts = new HashMap<>();
    Map<Long, Long> debitEnds = new HashMap<>();
    for (BranchEvidence branch : branches) {
      BranchWrite write = branch.write();
      long timeUs = branch.requestTimeUs();
      if (branch.isCommitted()) {
        committedValue.values.put(timeUs, write.computeValue(committedValue.getValue(timeUs)));
      }
      boolean mayHaveWritten =
          branch.result() == BranchResult.SUCCEEDED || branch.result() == BranchResult.NO_RESPONSE;
      if (mayHaveWritten && write.isDelta() && write.operand() < 0) {
        debitStarts.merge(branch.beginTimeUs(), write.operand(), Long::sum);
        debitEnds.merge(
            branch.isCommitted() ? timeUs : findUndoTimeUs(branch), write.operand(), Long::sum);
      } else if (mayHaveWritten && !write.isDelta() && write.statement() != Statement.DELETE) {
        absoluteValues.merge(timeUs, write.operand(), Math::min);
      }
    }
    StepFunction startedDebits = StepFunction.accumulateDeltas(debitStarts);
    StepFunction endedDebits = StepFunction.accumulateDeltas(debitEnds);
    for (BranchEvidence branch : branches) {
      if (branch.result() == BranchResult.REJECTED) {
        long startUs = branch.beginTimeUs();
        long endUs = Math.max(startUs, branch.requestTimeUs());
        long concurrentDebits = startedDebits.getValue(endUs) - endedDebits.getValue(startUs);
        if (Stream.concat(
                Stream.of(committedValue.getValue(startUs)),
                absoluteValues.subMap(startUs, true, endUs, true).values().stream())
            .filter(value -> value != DatabaseEntry.ABSENT)
            .anyMatch(
                value ->
                    branch.write().checkPrecondition(table, value + concurrentDebits)
                        == BranchResult.REJECTED)) {
          validIds.add(branch.transactionId());
        }
      }
    }
  }

  /** A branch that never had a phase two wrote nothing. */
  private long findUndoTimeUs(BranchEvidence branch) {
    long timeUs =
        settlements.get().getSettleTimeUs(branch.transactionId(), branch.write().databaseIndex());
    return timeUs == HistoryClock.NEVER ? branch.beginTimeUs() : timeUs;
  }

  private static Stream<RowReference> streamRows(BranchEvidence branch) {
    return branch
        .write()
        .rows()
        .longStream()
        .mapToObj(row -> new RowReference(branch.write().tableIndex(), row));
  }
}
