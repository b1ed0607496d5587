package dev.quorate.jdbc.internal.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class KeyHintsTest {
  private final KeyHints hints = new KeyHints();

  @Test
  void hintIsReplacedAndRemoved() {
    assertThat(hints.findKey(0)).isEqualTo(KeyHints.NO_KEY);
    hints.putKey(0, 0);
    assertThat(hints.findKey(0)).isZero();
    hints.putKey(0, 7);
    assertThat(hints.findKey(0)).isEqualTo(7);
    hints.putKey(0, KeyHints.NO_KEY);
    assertThat(hints.findKey(0)).isEqualTo(KeyHints.NO_KEY);
  }

  @Test
  void keyThatDoesNotFitLeavesNoHint() {
    hints.putKey(1, 7);

    hints.putKey(1, Long.MAX_VALUE);

    assertThat(hints.findKey(1)).isEqualTo(KeyHints.NO_KEY);
  }

  @Test
  void retainsMostOfAHundredThousandKeys() {
    long[] hashes = new SplittableRandom(1).longs(100_000).toArray();
    for (int key = 0; key < hashes.length; key++) {
      hints.putKey(hashes[key], key);
    }

    assertThat(IntStream.range(0, hashes.length).filter(key -> hints.findKey(hashes[key]) == key))
        .hasSizeGreaterThan(90_000);
  }
}
