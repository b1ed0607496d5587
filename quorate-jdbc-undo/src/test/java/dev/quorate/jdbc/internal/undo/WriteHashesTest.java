package dev.quorate.jdbc.internal.undo;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.Mark;
import dev.quorate.client.ReadKey;
import dev.quorate.jdbc.internal.catalog.LockSet;
import dev.quorate.protocol.LockKey;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WriteHashesTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void storedHashesMatchTheSameReadsAsTheirLocks() {
    for (int count = 0; count < 2_000; count++) {
      LockSet locks = new LockSet();
      for (int rowCount = random.nextInt(1, 4); rowCount > 0; rowCount--) {
        locks.addWriteKey(drawKey("row"));
        locks.addReservationKey(drawKey("row"));
        locks.addMark(Mark.ofValue(drawKey("value")));
        locks.addMark(Mark.ofCounter(drawKey("value")));
        locks.addMark(Mark.ofTable(drawKey("table"), drawIndexListHash()));
      }
      WriteHashes written = WriteHashes.hashLocks(locks);
      byte[] payload = new byte[HashPrefix.countBytes(written) + 3];
      HashPrefix.writePrefix(written, payload);
      LongStream.Builder stored = LongStream.builder();
      HashPrefix.readHashes(HashPrefix.replaceRecord(payload, new byte[20]), stored);
      WriteHashes hashes = new WriteHashes(stored.build().toArray());

      for (ReadKey key :
          List.of(
              ReadKey.EVERY_WRITER,
              ReadKey.ofLock(drawKey("row")),
              ReadKey.ofValue(drawKey("value")),
              ReadKey.ofCounter(drawKey("value")),
              ReadKey.ofTable(drawKey("table")),
              ReadKey.ofOtherIndexLists(drawKey("table"), drawIndexListHash()))) {
        assertThat(hashes.matchesAnyKey(List.of(key))).isEqualTo(locks.matchesRead(key));
      }
    }
  }

  @Test
  void branchWithoutMarksMatchesEveryPattern() {
    WriteHashes hashes = WriteHashes.hashLocks(new LockSet());

    assertThat(hashes.matchesAnyKey(List.of(ReadKey.ofValue(drawKey("value"))))).isTrue();
    assertThat(hashes.matchesAnyKey(List.of(ReadKey.ofLock(drawKey("row"))))).isFalse();
  }

  private LockKey drawKey(String namespace) {
    return LockKey.inNamespace(namespace).addInteger(random.nextInt(5)).build();
  }

  /** Includes the lowest and the highest mark of a table. */
  private long drawIndexListHash() {
    return List.of(1L, 2L, 0xFFFF_FFFFL).get(random.nextInt(3));
  }
}
