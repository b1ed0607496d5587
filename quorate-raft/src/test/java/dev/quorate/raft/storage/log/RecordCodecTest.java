package dev.quorate.raft.storage.log;

import static dev.quorate.raft.storage.TestNode.createBytes;
import static dev.quorate.raft.storage.TestNode.createDescriptor;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.quorate.raft.storage.LogEntry;
import dev.quorate.raft.storage.RecoveryReason;
import dev.quorate.raft.storage.directory.CorruptDataException;
import dev.quorate.raft.storage.snapshot.StoredSnapshot;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class RecordCodecTest {
  @Property(tries = 500, seed = "1")
  void decodingInvertsEncoding(@ForAll long seed) throws CorruptDataException {
    LogRecord record = createRecord(new SplittableRandom(seed));
    ByteBuffer encoded = encodeRecord(record);

    assertThat(RecordCodec.decodeRecord(encoded)).isEqualTo(record);
    assertThat(encoded.remaining()).isZero();
  }

  @Property(tries = 5000, seed = "1")
  void mutatedRecordIsRejectedOrDecodedExactly(@ForAll long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    ByteBuffer input = encodeRecord(createRecord(random));
    for (int count = random.nextInt(4); count > 0; count--) {
      input.put(random.nextInt(input.limit()), (byte) random.nextInt());
    }
    if (random.nextInt(4) == 0) {
      input.limit(random.nextInt(input.limit()));
    }

    try {
      LogRecord record = RecordCodec.decodeRecord(input);
      assertThat(encodeRecord(record)).isEqualTo(input.flip());
    } catch (CorruptDataException exception) {
      assertThat(exception.getMessage()).isNotBlank();
    }
  }

  private static ByteBuffer encodeRecord(LogRecord record) {
    ByteBuffer buffer = ByteBuffer.allocate(RecordCodec.estimateSize(record));
    RecordCodec.encodeRecord(record, buffer);
    return buffer.flip();
  }

  private static LogRecord createRecord(RandomGenerator random) {
    int groupId = random.nextInt();
    long index = random.nextLong(1, Long.MAX_VALUE);
    byte[] bytes = createBytes(index, random.nextInt(20));
    StoredSnapshot snapshot =
        new StoredSnapshot(
            createDescriptor(index, random.nextLong()), random.nextLong(), index / 3);
    RecoveryReason[] reasons = RecoveryReason.values();
    RecoveryReason reason = random.nextBoolean() ? null : reasons[random.nextInt(reasons.length)];
    return switch (random.nextInt(5)) {
      case 0 ->
          new LogRecord.Append(
              groupId,
              new LogEntry(
                  index, random.nextLong(), random.nextLong(), random.nextInt(256), bytes));
      case 1 -> new LogRecord.State(groupId, ByteString.copyFrom(bytes), reason);
      case 2 -> new LogRecord.Compact(groupId, snapshot);
      case 3 -> new LogRecord.Reset(groupId, snapshot);
      default -> new LogRecord.Drop(groupId);
    };
  }
}
