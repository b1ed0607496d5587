package dev.quorate.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.Size;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdentifiersTest {
  @Property(seed = "1")
  void transactionIdSurvivesItsTextForm(
      @ForAll @IntRange(max = Limits.MAX_GROUP_COUNT - 1) int groupId,
      @ForAll @LongRange(min = 1, max = (1L << 52) - 1) long sequence) {
    long transactionId =
        TransactionIds.parse(TransactionIds.format(TransactionIds.create(groupId, sequence)));

    assertThat(TransactionIds.getGroupId(transactionId)).isEqualTo(groupId);
    assertThat(TransactionIds.getSequence(transactionId)).isEqualTo(sequence);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "1", "0000000000000000", "ffffffffffffffff", "+000000000000001"})
  void malformedTransactionIdIsRefused(String text) {
    assertThatIllegalArgumentException().isThrownBy(() -> TransactionIds.parse(text));
  }

  @Property(seed = "2")
  void keysAreEqualOnlyIfTheirTuplesAre(
      @ForAll @Size(max = 2) List<@Chars({'a', ',', '\1'}) @StringLength(max = 2) String> first,
      @ForAll @Size(max = 2) List<@Chars({'a', ',', '\1'}) @StringLength(max = 2) String> second) {
    assertThat(createKey(first).equals(createKey(second))).isEqualTo(first.equals(second));
  }

  @Test
  void longKeysAreShortenedAndStayDistinct() {
    LockKey first = createKey(List.of("x".repeat(700) + "1"));

    assertThat(first.encoded().size()).isEqualTo(Limits.MAX_KEY_BYTES);
    assertThat(first).isNotEqualTo(createKey(List.of("x".repeat(700) + "2")));
    assertThat(first).hasToString("table/...");
  }

  @Test
  void encodingsNeverChange() {
    LockKey key = LockKey.inNamespace("t").addInteger(-300).addBytes(new byte[] {9}).build();

    assertThat(HexFormat.of().formatHex(key.encoded().toByteArray()))
        .isEqualTo("01017402d704030109");
    assertThat(key).hasToString("t/-300/09");
    assertThat(new ResourceName("abc").computeId()).isEqualTo(0xba7816bf8f01cfeaL);
    assertThat(new ResourceName("abc07").computeGroupId(12))
        .isEqualTo((Math.floorMod(0xba7816bf8f01cfeaL, 12) + 7) % 12);
  }

  @Test
  void numberedShardsTakeDistinctGroups() {
    assertThat(
            IntStream.range(0, 12)
                .map(index -> new ResourceName("stock-" + index).computeGroupId(12)))
        .doesNotHaveDuplicates();
  }

  private static LockKey createKey(List<String> components) {
    LockKey.Builder key = LockKey.inNamespace("table");
    components.forEach(key::addText);
    return key.build();
  }
}
