package dev.quorate.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class MarkHashesTest {
  private static final LockKey STOCK = LockKey.inNamespace("stock").build();

  /** The expected values were computed with another implementation of SHA-256. */
  @Test
  void hashesNeverChange() {
    assertThat(MarkHashes.hashValue(STOCK)).isEqualTo(0x6f3d8a5673abda73L);
    assertThat(MarkHashes.hashTable(STOCK)).isEqualTo(0xf3abda7300000000L);
    assertThat(MarkHashes.hashTable(STOCK, 0x500000003L)).isEqualTo(0xf3abda7300000006L);
  }

  @Property(seed = "1")
  void tableMarkBelongsToItsTableAndDiffersFromItsPattern(@ForAll long indexListHash) {
    long mark = MarkHashes.hashTable(STOCK, indexListHash);

    assertThat(mark).isNotEqualTo(MarkHashes.hashTable(STOCK)).matches(MarkHashes::isTable);
    assertThat(MarkHashes.getTableId(mark))
        .isEqualTo(MarkHashes.getTableId(MarkHashes.hashTable(STOCK)));
  }
}
