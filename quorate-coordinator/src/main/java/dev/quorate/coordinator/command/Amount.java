package dev.quorate.coordinator.command;

import java.util.ArrayList;
import java.util.List;

/**
 * An addition to the counter {@code key}, as in the client protocol's {@code EscrowAmount}. Neither
 * {@code debit} nor {@code credit} is negative.
 */
public record Amount(long id, long key, long debit, long credit) {
  public static final int WORD_COUNT = 4;

  static List<Amount> readList(WordReader input) {
    long[] words = input.readArray((int) input.read() * WORD_COUNT);
    List<Amount> amounts = new ArrayList<>(words.length / WORD_COUNT);
    for (int index = 0; index < words.length; index += WORD_COUNT) {
      amounts.add(new Amount(words[index], words[index + 1], words[index + 2], words[index + 3]));
    }
    return amounts;
  }

  static void writeList(WordWriter output, List<Amount> amounts) {
    output.write(amounts.size());
    for (Amount amount : amounts) {
      output.write(amount.id);
      output.write(amount.key);
      output.write(amount.debit);
      output.write(amount.credit);
    }
  }
}
