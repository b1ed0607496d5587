package dev.quorate.jdbc.internal.capture;

import dev.quorate.client.EscrowAmount;
import dev.quorate.client.EscrowRange;
import dev.quorate.client.Mark;
import dev.quorate.jdbc.internal.capture.BranchEscrow.Demand;
import dev.quorate.jdbc.internal.capture.ReservationShape.Amount;
import dev.quorate.jdbc.internal.catalog.EscrowEntry;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.protocol.LockKey;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** The row of one execution under a reservation, and the escrow entry of each of its amounts. */
final class Reservation {
  private record Part(Amount amount, CounterBounds bounds, Demand demand, EscrowEntry entry) {
    boolean fitsMargin(Tuple image, long margin) {
      return margin == 0 || bounds.fitsMargin(image, entry, margin);
    }

    /** Requires that {@code image} does not fit the margin. */
    boolean approachesBound(Tuple image) {
      if (entry.getMargin() == EscrowAmount.UNBOUNDED) {
        // The only bound is a guard that cannot be evaluated, which its own statement approaches.
        long ownDemand = amount.value().signum() < 0 ? demand.debit() : demand.credit();
        return ownDemand == EscrowAmount.UNBOUNDED;
      }
      boolean isNearLowerBound = bounds.fitsUpperMargin(image, entry, entry.getMargin());
      return amount.value().signum() == (isNearLowerBound ? -1 : 1);
    }
  }

  private final Table table;
  private final Tuple image;
  private final Tuple key;
  private final LockKey lockKey;
  private final List<Amount> amounts;
  private final List<Part> parts = new ArrayList<>(1);

  /** {@code image} precedes the execution. Only its key must be known. */
  Reservation(Table table, Tuple image, LockKey lockKey, List<Amount> amounts) {
    this.table = table;
    this.image = image;
    this.lockKey = lockKey;
    this.amounts = amounts;
    key = table.getKey().selectValues(image);
  }

  Tuple getImage() {
    return image;
  }

  Tuple getKey() {
    return key;
  }

  LockKey getLockKey() {
    return lockKey;
  }

  List<Amount> getAmounts() {
    return amounts;
  }

  /** Adds the entries to the locks of {@code capture}. It precedes the methods below. */
  void addEscrowEntries(Capture capture, boolean isPrediction) {
    Capture.BranchState branch = capture.getBranch();
    long rowHash = Mark.ofValue(lockKey).hash();
    for (Amount amount : amounts) {
      CounterBounds bounds = amount.counter().bounds();
      if (bounds != null && (amount.debitDemand() != 0 || amount.creditDemand() != 0)) {
        long counterKey = rowHash + bounds.getNameHash();
        // A local increment holds no amount, so only its own test uses its range.
        Demand demand =
            branch == null || branch.getEscrow().supportsRanges()
                ? bounds.createDemand(lockKey, counterKey, amount)
                : new Demand(
                    lockKey,
                    counterKey,
                    amount.debitDemand(),
                    amount.creditDemand(),
                    EscrowRange.ALL);
        EscrowEntry entry =
            branch == null
                ? demand.createEntry()
                : branch
                    .getEscrow()
                    .getEntry(demand, isPrediction ? capture.countPrediction(demand) : 0);
        parts.add(new Part(amount, bounds, demand, entry));
        capture.getLocks().addEscrowEntry(entry);
      }
    }
  }

  /** Returns whether each margin is granted, and the value in {@code row} fits it. */
  boolean fitsMargins(Tuple row) {
    return parts.stream()
        .allMatch(part -> part.entry.hasMargin() && part.fitsMargin(row, part.entry.getMargin()));
  }

  /** Returns whether each value in {@code row} is known, and has room for its amount alone. */
  boolean fitsBounds(Tuple row) {
    return parts.stream().allMatch(part -> part.bounds.hasRoom(row, part.amount.value()));
  }

  long getMargin(Amount amount) {
    return parts.stream()
        .filter(part -> part.amount.equals(amount))
        .mapToLong(part -> part.entry.getMargin())
        .max()
        .orElse(0);
  }

  /** Returns whether a guard narrows the bounds to which a margin applies. */
  boolean hasRange() {
    return parts.stream().anyMatch(part -> !part.entry.getRange().equals(EscrowRange.ALL));
  }

  boolean hasMarginGuards() {
    return parts.stream().anyMatch(part -> part.entry.getMargin() != 0);
  }

  void appendMarginGuards(SqlBuilder sql) {
    for (Part part : parts) {
      if (part.entry.getMargin() != 0) {
        part.bounds.appendMarginGuards(sql, part.entry);
      }
    }
  }

  /** Throws unless {@code row}, which precedes the execution, fits the known margins. */
  void checkMargins(Tuple row) throws SQLException {
    for (Part part : parts) {
      if (!part.fitsMargin(row, part.entry.getMargin())) {
        throw new MarginConflictException(
            table + "." + table.getColumn(part.amount.counter().columnIndex()).name(),
            part.entry,
            part.approachesBound(row));
      }
    }
  }

  /** Follows the execution, once {@code capture} has its changes. */
  void recordExecution(Capture capture) {
    Capture.BranchState branch = capture.getBranch();
    for (Part part : parts) {
      if (branch == null) {
        part.entry.setPendingCheck(
            margin -> part.bounds.fitsUpperMargin(image, part.entry, margin));
      } else if (!part.entry.hasMargin()) {
        part.entry.setPendingCheck(margin -> part.fitsMargin(image, margin));
      }
      if (branch != null && amounts.stream().anyMatch(amount -> amount.value().signum() != 0)) {
        branch.getEscrow().recordUse(part.demand);
      }
    }
  }
}
