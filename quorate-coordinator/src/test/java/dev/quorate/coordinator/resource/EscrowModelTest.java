package dev.quorate.coordinator.resource;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.coordinator.command.Amount;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Rule C2 on the real {@link EscrowTable}: grants, statements, decisions and undos of one counter
 * interleave at random, and no subset of undos may leave its bounds.
 */
final class EscrowModelTest {
  private static final int RUN_COUNT = 30_000;
  private static final int MAX_VALUE = 12;
  private static final long KEY = 1;

  /** Each omits a part of the rule. */
  enum Mutation {
    NONE,
    /** A statement tests only the bound that it moves towards. */
    ONE_BOUND,
    /** The margin omits the amounts of the statement's own direction. */
    OPPOSITE_SUM_ONLY,
    RELEASE_BEFORE_UNDO
  }

  @Test
  void noSubsetOfUndosLeavesTheBounds() {
    assertThat(findViolatingSeeds(Mutation.NONE)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void eachPartOfTheRuleIsNeeded(Mutation mutation) {
    assertThat(findViolatingSeeds(mutation)).isNotEmpty();
  }

  private static long[] findViolatingSeeds(Mutation mutation) {
    return LongStream.range(0, RUN_COUNT)
        .filter(seed -> !new Run(seed, mutation).isSafe())
        .limit(1)
        .toArray();
  }

  private static final class Transaction {
    final long id;
    final List<HeldAmount> held = new ArrayList<>();
    Amount pendingAmount;
    long margin;
    long appliedSum;
    boolean isRolledBack;
    boolean isReleased;

    Transaction(long id) {
      this.id = id;
    }
  }

  private static final class Run {
    private final EscrowTable table = new EscrowTable();
    private final List<Transaction> transactions = new ArrayList<>();
    private final Random random;
    private final Mutation mutation;
    private long value;
    private long index;

    Run(long seed, Mutation mutation) {
      random = new Random(seed);
      this.mutation = mutation;
      value = random.nextInt(MAX_VALUE + 1);
    }

    boolean isSafe() {
      for (index = 1; index <= 60; index++) {
        if (transactions.size() < 4) {
          transactions.add(new Transaction(index));
        }
        runStep(transactions.get(random.nextInt(transactions.size())));
        long creditSum =
            transactions.stream().mapToLong(each -> Math.max(0, each.appliedSum)).sum();
        long debitSum =
            transactions.stream().mapToLong(each -> Math.max(0, -each.appliedSum)).sum();
        if (value - creditSum < 0 || value + debitSum > MAX_VALUE) {
          return false;
        }
      }
      return true;
    }

    private void runStep(Transaction transaction) {
      if (transaction.isRolledBack) {
        value -= transaction.appliedSum;
        endTransaction(transaction);
      } else if (random.nextInt(12) == 0) {
        transaction.isRolledBack = true;
        if (mutation == Mutation.RELEASE_BEFORE_UNDO) {
          releaseAmounts(transaction);
        }
      } else if (transaction.pendingAmount != null) {
        runStatement(transaction);
      } else if (transaction.held.isEmpty() || random.nextInt(4) == 0) {
        long amount = random.nextInt(1, 4);
        transaction.pendingAmount =
            random.nextBoolean()
                ? new Amount(index, KEY, amount, 0)
                : new Amount(index, KEY, 0, amount);
        transaction.held.addAll(
            List.of(table.grantAmounts(transaction.id, List.of(transaction.pendingAmount), index)));
        updateMargin(transaction, /* omitsLaterAmounts= */ false);
      } else {
        endTransaction(transaction);
      }
    }

    private void runStatement(Transaction transaction) {
      Amount amount = transaction.pendingAmount;
      long sum = value + amount.credit() - amount.debit();
      long margin = transaction.margin;
      boolean fitsLowerBound = margin == 0 || value - (margin - amount.credit()) >= 0;
      boolean fitsUpperBound = margin == 0 || value + (margin - amount.debit()) <= MAX_VALUE;
      if (sum < 0 || sum > MAX_VALUE) {
        transaction.pendingAmount = null;
      } else if (mutation == Mutation.ONE_BOUND
          ? (amount.debit() > 0 ? fitsLowerBound : fitsUpperBound)
          : fitsLowerBound && fitsUpperBound) {
        transaction.appliedSum += sum - value;
        transaction.pendingAmount = null;
        value = sum;
      } else {
        updateMargin(transaction, /* omitsLaterAmounts= */ true);
        if (table.findEarlierHolders(transaction.id, KEY, 1).isEmpty()
            && mutation == Mutation.NONE) {
          assertThat(transaction.margin).as("margin after the wait").isZero();
        }
      }
    }

    private void updateMargin(Transaction transaction, boolean omitsLaterAmounts) {
      Amount own = transaction.pendingAmount;
      LongList margins = table.computeMargins(transaction.id, List.of(own), omitsLaterAmounts);
      transaction.margin = margins.isEmpty() ? 0 : margins.getLong(0);
      if (mutation == Mutation.OPPOSITE_SUM_ONLY && transaction.margin != 0) {
        transaction.margin =
            own.debit()
                + own.credit()
                + transactions.stream()
                    .flatMap(each -> each.held.stream())
                    .mapToLong(
                        held -> own.debit() > 0 ? held.amount().credit() : held.amount().debit())
                    .sum();
      }
    }

    private void endTransaction(Transaction transaction) {
      releaseAmounts(transaction);
      transactions.remove(transaction);
    }

    private void releaseAmounts(Transaction transaction) {
      if (!transaction.isReleased) {
        table.releaseAmounts(transaction.held.toArray(HeldAmount.NONE));
        transaction.isReleased = true;
      }
    }
  }
}
