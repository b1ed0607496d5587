package dev.quorate.raft.message;

import com.google.protobuf.ByteString;
import dev.quorate.raft.message.MessageBody.AppendRejection;
import dev.quorate.raft.message.MessageBody.AppendRequest;
import dev.quorate.raft.message.MessageBody.AppendResponse;
import dev.quorate.raft.message.MessageBody.HaltNotice;
import dev.quorate.raft.message.MessageBody.MembershipQuery;
import dev.quorate.raft.message.MessageBody.RemovalNotice;
import dev.quorate.raft.message.MessageBody.SnapshotChunk;
import dev.quorate.raft.message.MessageBody.SnapshotResponse;
import dev.quorate.raft.message.MessageBody.TimeoutNow;
import dev.quorate.raft.message.MessageBody.VoteKind;
import dev.quorate.raft.message.MessageBody.VoteRequest;
import dev.quorate.raft.message.MessageBody.VoteResponse;
import dev.quorate.raft.storage.LogEntry;
import dev.quorate.raft.storage.SnapshotDescriptor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Decodes what {@link MessageWriter} wrote, and allocates only in proportion to its input. */
final class MessageReader {
  /** Bounds terms, indexes and times so that arithmetic on them cannot overflow. */
  private static final long MAX_COUNTER = 1L << 61;

  private static final List<BodyType> BODY_TYPES = List.of(BodyType.values());
  private static final List<VoteKind> VOTE_KINDS = List.of(VoteKind.values());
  private static final List<Boolean> BOOLEANS = List.of(false, true);

  private final ByteBuffer input;
  private boolean isCompact;

  MessageReader(ByteBuffer input) {
    this.input = input;
  }

  Message readMessage() throws MalformedMessageException {
    int version = input.get();
    isCompact = version == MessageCodec.COMPACT_FORMAT_VERSION;
    if (version != MessageCodec.FORMAT_VERSION && !isCompact) {
      throw new MalformedMessageException(
          "Raft message has format version %d, expected %d or %d"
              .formatted(
                  version, MessageCodec.FORMAT_VERSION, MessageCodec.COMPACT_FORMAT_VERSION));
    }
    return new Message(
        readInt(),
        readInt(),
        readInt(),
        input.getLong(),
        readCounter(),
        readCounter(),
        readCounter(),
        readAcknowledgement(),
        readBody());
  }

  private MessageBody readBody() throws MalformedMessageException {
    return switch (readTag(BODY_TYPES)) {
      case VOTE_REQUEST ->
          new VoteRequest(readTag(VOTE_KINDS), readPosition(), input.getLong(), readLocalTime());
      case VOTE_RESPONSE ->
          new VoteResponse(
              readTag(VOTE_KINDS), readTag(BOOLEANS), readCounter(), readClockOffset());
      case APPEND_REQUEST -> readAppendRequest();
      case APPEND_RESPONSE ->
          new AppendResponse(readCounter(), readCounter(), readCounter(), readLocalTime());
      case APPEND_REJECTION -> new AppendRejection(readCounter(), readCounter());
      case SNAPSHOT_CHUNK ->
          new SnapshotChunk(
              readCounter(),
              new SnapshotDescriptor(readCounter(), readCounter(), readCounter(), readByteString()),
              readCounter(),
              readByteString());
      case SNAPSHOT_RESPONSE ->
          new SnapshotResponse(readCounter(), readCounter(), readTag(BOOLEANS));
      case TIMEOUT_NOW -> new TimeoutNow(readPosition());
      case MEMBERSHIP_QUERY -> new MembershipQuery();
      case REMOVAL_NOTICE -> new RemovalNotice(readPosition());
      case HALT_NOTICE -> new HaltNotice(readByteString().toStringUtf8());
    };
  }

  private AppendRequest readAppendRequest() throws MalformedMessageException {
    long round = readCounter();
    ClockOffset clockOffset = readClockOffset();
    LogPosition previous = readPosition();
    int entryCount = readLength();
    List<LogEntry> entries = new ArrayList<>();
    for (int offset = 1; offset <= entryCount; offset++) {
      entries.add(readEntry(previous.index() + offset));
    }
    long commitIndex = readCounter();
    long releasableIndex = readCounter();
    List<Acknowledgement> acknowledgements = new ArrayList<>();
    for (int remaining = readLength(); remaining > 0; remaining--) {
      acknowledgements.add(readAcknowledgement());
    }
    return new AppendRequest(
        round, clockOffset, previous, entries, commitIndex, releasableIndex, acknowledgements);
  }

  private LogEntry readEntry(long index) throws MalformedMessageException {
    long term = readCounter();
    long timeMs = readCounter();
    int type = Byte.toUnsignedInt(input.get());
    byte[] payload = new byte[readLength()];
    input.get(payload);
    return new LogEntry(index, term, timeMs, type, payload);
  }

  private Acknowledgement readAcknowledgement() throws MalformedMessageException {
    return new Acknowledgement(
        readInt(), input.getLong(), readCounter(), readCounter(), readCounter());
  }

  private LocalTime readLocalTime() {
    return new LocalTime(input.getLong(), input.getLong());
  }

  private ClockOffset readClockOffset() throws MalformedMessageException {
    return new ClockOffset(input.getLong(), readCounter(), input.getLong());
  }

  private LogPosition readPosition() throws MalformedMessageException {
    return new LogPosition(readCounter(), readCounter());
  }

  private ByteString readByteString() throws MalformedMessageException {
    return ByteString.copyFrom(input, readLength());
  }

  private <T> T readTag(List<T> values) throws MalformedMessageException {
    int tag = Byte.toUnsignedInt(input.get());
    if (tag >= values.size()) {
      throw new MalformedMessageException("tag " + tag + " is not an index of " + values);
    }
    return values.get(tag);
  }

  private int readLength() throws MalformedMessageException {
    int length = readInt();
    if (length < 0 || length > input.remaining()) {
      throw new MalformedMessageException(
          "length " + length + " is outside 0.." + input.remaining());
    }
    return length;
  }

  private long readCounter() throws MalformedMessageException {
    long value = isCompact ? readVariableLength() : input.getLong();
    if (value < 0 || value > MAX_COUNTER) {
      throw new MalformedMessageException("counter " + value + " is outside 0.." + MAX_COUNTER);
    }
    return value;
  }

  private int readInt() throws MalformedMessageException {
    long value = isCompact ? readVariableLength() : Integer.toUnsignedLong(input.getInt());
    if (value >>> Integer.SIZE != 0) {
      throw new MalformedMessageException("integer " + value + " has more than 32 bits");
    }
    return (int) value;
  }

  /** Reads up to 63 bits, and accepts only the shortest encoding. */
  private long readVariableLength() throws MalformedMessageException {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE - 1; shift += 7) {
      byte next = input.get();
      value |= (next & 0x7FL) << shift;
      if (next > 0 || (next == 0 && shift == 0)) {
        return value;
      } else if (next == 0) {
        break;
      }
    }
    throw new MalformedMessageException("a variable-length number has too many bytes");
  }
}
