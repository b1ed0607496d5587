package dev.quorate.raft.storage.log;

import com.google.protobuf.ByteString;
import dev.quorate.raft.storage.LogEntry;
import dev.quorate.raft.storage.RecoveryReason;
import dev.quorate.raft.storage.SnapshotDescriptor;
import dev.quorate.raft.storage.directory.CorruptDataException;
import dev.quorate.raft.storage.snapshot.SnapshotCodec;
import dev.quorate.raft.storage.snapshot.StoredSnapshot;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The encoding of {@link LogRecord}s: a tag, the group id, and big-endian fields. */
final class RecordCodec {
  private static final byte APPEND_TAG = 1;
  private static final byte STATE_TAG = 2;
  private static final byte COMPACT_TAG = 3;
  private static final byte RESET_TAG = 4;
  private static final byte DROP_TAG = 5;

  /** An upper bound on the fixed-size fields of any record. */
  private static final int MAX_FIXED_BYTES = 64;

  private RecordCodec() {}

  /** Returns an upper bound on the encoded size of {@code record}. */
  static int estimateSize(LogRecord record) {
    return MAX_FIXED_BYTES
        + switch (record) {
          case LogRecord.Append append -> append.entry().payload().length;
          case LogRecord.State state -> state.hardState().size();
          case LogRecord.Compact compact -> compact.snapshot().descriptor().metadata().size();
          case LogRecord.Reset reset -> reset.snapshot().descriptor().metadata().size();
          case LogRecord.Drop _ -> 0;
        };
  }

  static void encodeRecord(LogRecord record, ByteBuffer output) {
    switch (record) {
      case LogRecord.Append(int groupId, LogEntry entry) -> {
        output.put(APPEND_TAG).putInt(groupId);
        output.putLong(entry.index()).putLong(entry.term()).putLong(entry.timeMs());
        output.put((byte) entry.type()).putInt(entry.payload().length).put(entry.payload());
      }
      case LogRecord.State state -> {
        output.put(STATE_TAG).putInt(state.groupId());
        encodeBytes(state.hardState(), output);
        output.put(encodeReason(state.recoveryReason()));
      }
      case LogRecord.Compact(int groupId, StoredSnapshot snapshot) ->
          encodeSnapshot(snapshot, output.put(COMPACT_TAG).putInt(groupId));
      case LogRecord.Reset(int groupId, StoredSnapshot snapshot) ->
          encodeSnapshot(snapshot, output.put(RESET_TAG).putInt(groupId));
      case LogRecord.Drop(int groupId) -> output.put(DROP_TAG).putInt(groupId);
    }
  }

  static LogRecord decodeRecord(ByteBuffer input) throws CorruptDataException {
    try {
      byte tag = input.get();
      int groupId = input.getInt();
      return switch (tag) {
        case APPEND_TAG -> new LogRecord.Append(groupId, decodeEntry(input));
        case STATE_TAG ->
            new LogRecord.State(
                groupId, ByteString.copyFrom(decodeBytes(input)), decodeReason(input.get()));
        case COMPACT_TAG -> new LogRecord.Compact(groupId, decodeSnapshot(input));
        case RESET_TAG -> new LogRecord.Reset(groupId, decodeSnapshot(input));
        case DROP_TAG -> new LogRecord.Drop(groupId);
        default -> throw new CorruptDataException("unknown record tag " + tag);
      };
    } catch (BufferUnderflowException | IllegalArgumentException exception) {
      throw new CorruptDataException("malformed record: " + exception);
    }
  }

  static byte encodeReason(@Nullable RecoveryReason reason) {
    return reason == null ? 0 : reason.getCode();
  }

  static @Nullable RecoveryReason decodeReason(byte code) throws CorruptDataException {
    if (code == 0) {
      return null;
    }
    for (RecoveryReason reason : RecoveryReason.values()) {
      if (reason.getCode() == code) {
        return reason;
      }
    }
    throw new CorruptDataException("unknown recovery reason " + code);
  }

  private static LogEntry decodeEntry(ByteBuffer input) throws CorruptDataException {
    return new LogEntry(
        input.getLong(),
        input.getLong(),
        input.getLong(),
        Byte.toUnsignedInt(input.get()),
        decodeBytes(input));
  }

  private static void encodeSnapshot(StoredSnapshot snapshot, ByteBuffer output) {
    SnapshotCodec.encodeDescriptor(snapshot.descriptor(), output);
    output.putLong(snapshot.fileNumber()).putLong(snapshot.sizeBytes());
  }

  private static StoredSnapshot decodeSnapshot(ByteBuffer input) throws CorruptDataException {
    SnapshotDescriptor descriptor =
        new SnapshotDescriptor(
            input.getLong(),
            input.getLong(),
            input.getLong(),
            ByteString.copyFrom(decodeBytes(input)));
    return new StoredSnapshot(descriptor, input.getLong(), input.getLong());
  }

  private static void encodeBytes(ByteString bytes, ByteBuffer output) {
    bytes.copyTo(output.putInt(bytes.size()));
  }

  private static byte[] decodeBytes(ByteBuffer input) throws CorruptDataException {
    int length = input.getInt();
    if (length < 0 || length > input.remaining()) {
      throw new CorruptDataException(
          "field length %d is not in 0..%d".formatted(length, input.remaining()));
    }
    byte[] bytes = new byte[length];
    input.get(bytes);
    return bytes;
  }
}
