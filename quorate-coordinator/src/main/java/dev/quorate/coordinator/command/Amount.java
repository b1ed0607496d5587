package dev.quorate.coordinator.command;

import java.util.ArrayList;
import java.util.List;

/**
 * An addition to the counter {@code key}, as in the client protocol's {@code EscrowAmount}. Neither
 * {@code debit} nor {@code credit} is negative. It has no range before format version 5.
 */
public record Amount(long id, long key, long debit, long credit, long minValue, long maxValue) {
  /** With the two words of a range. */
  public static final int WORD_COUNT = 6;

  /** Creates an amount without a range. */
  public Amount(long id, long key, long debit, long credit) {
    this(id, key, debit, credit, Long.MIN_VALUE, Long.MAX_VALUE);
  }

  public boolean hasRange() {
    return minValue != Long.MIN_VALUE || maxValue != Long.MAX_VALUE;
  }

  static List<Amount> readList(WordReader input, boolean hasRanges) {
    int stride = hasRanges ? WORD_COUNT : WORD_COUNT - 2;
    long[] words = input.readArray((int) input.read() * stride);
    List<Amount> amounts = new ArrayList<>(words.length / stride);
    for (int index = 0; index < words.length; index += stride) {
      amounts.add(
          new Amount(
              words[index],
              words[index + 1],
              words[index + 2],
              words[index + 3],
              hasRanges ? words[index + 4] : Long.MIN_VALUE,
              hasRanges ? words[index + 5] : Long.MAX_VALUE));
    }
    return amounts;
  }

  static void writeList(WordWriter output, List<Amount> amounts, boolean hasRanges) {
    output.write(amounts.size());
    for (Amount amount : amounts) {
      output.write(amount.id);
      output.write(amount.key);
      output.write(amount.debit);
      output.write(amount.credit);
      if (hasRanges) {
        output.write(amount.minValue);
        output.write(amount.maxValue);
      }
    }
  }
}
