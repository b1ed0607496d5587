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
import dev.quorate.raft.message.MessageBody.VoteRequest;
import dev.quorate.raft.message.MessageBody.VoteResponse;
import dev.quorate.raft.storage.LogEntry;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Encodes one message, or only measures it if there is no output buffer. */
final class MessageWriter {
  private final @Nullable ByteBuffer output;
  private final boolean isCompact;
  private int sizeBytes;

  MessageWriter(@Nullable ByteBuffer output, boolean isCompact) {
    this.output = output;
    this.isCompact = isCompact;
  }

  /** Returns the encoded size. */
  int writeMessage(Message message) {
    writeByte(isCompact ? MessageCodec.COMPACT_FORMAT_VERSION : MessageCodec.FORMAT_VERSION);
    writeInt(message.groupId());
    writeInt(message.senderNodeId());
    writeInt(message.recipientNodeId());
    writeLong(message.senderIncarnation());
    writeCounter(message.epoch());
    writeCounter(message.confirmedEpoch());
    writeCounter(message.term());
    writeAcknowledgement(message.recipientAcknowledgement());
    writeBody(message.body());
    return sizeBytes;
  }

  private void writeBody(MessageBody body) {
    switch (body) {
      case VoteRequest request -> {
        writeEnum(BodyType.VOTE_REQUEST);
        writeEnum(request.kind());
        writePosition(request.lastPosition());
        writeLong(request.voterIncarnation());
        writeLocalTime(request.sendTime());
      }
      case VoteResponse response -> {
        writeEnum(BodyType.VOTE_RESPONSE);
        writeEnum(response.kind());
        writeByte(response.isGranted() ? 1 : 0);
        writeCounter(response.requestTerm());
        writeClockOffset(response.clockOffset());
      }
      case AppendRequest request -> {
        writeEnum(BodyType.APPEND_REQUEST);
        writeAppendRequest(request);
      }
      case AppendResponse response -> {
        writeEnum(BodyType.APPEND_RESPONSE);
        writeCounter(response.round());
        writeCounter(response.matchIndex());
        writeCounter(response.appliedIndex());
        writeLocalTime(response.sendTime());
      }
      case AppendRejection rejection -> {
        writeEnum(BodyType.APPEND_REJECTION);
        writeCounter(rejection.round());
        writeCounter(rejection.retryIndex());
      }
      case SnapshotChunk chunk -> {
        writeEnum(BodyType.SNAPSHOT_CHUNK);
        writeCounter(chunk.transferId());
        writeCounter(chunk.snapshot().index());
        writeCounter(chunk.snapshot().term());
        writeCounter(chunk.snapshot().timeMs());
        writeByteString(chunk.snapshot().metadata());
        writeCounter(chunk.offset());
        writeByteString(chunk.data());
      }
      case SnapshotResponse response -> {
        writeEnum(BodyType.SNAPSHOT_RESPONSE);
        writeCounter(response.transferId());
        writeCounter(response.writtenBytes());
        writeByte(response.isAborted() ? 1 : 0);
      }
      case TimeoutNow timeout -> {
        writeEnum(BodyType.TIMEOUT_NOW);
        writePosition(timeout.lastPosition());
      }
      case MembershipQuery() -> writeEnum(BodyType.MEMBERSHIP_QUERY);
      case RemovalNotice notice -> {
        writeEnum(BodyType.REMOVAL_NOTICE);
        writePosition(notice.position());
      }
      case HaltNotice notice -> {
        writeEnum(BodyType.HALT_NOTICE);
        writeByteString(ByteString.copyFromUtf8(notice.reason()));
      }
    }
  }

  private void writeAppendRequest(AppendRequest request) {
    writeCounter(request.round());
    writeClockOffset(request.clockOffset());
    writePosition(request.previous());
    writeInt(request.entries().size());
    for (LogEntry entry : request.entries()) {
      // The index follows from the previous position.
      writeCounter(entry.term());
      writeCounter(entry.timeMs());
      writeByte(entry.type());
      writeInt(entry.payload().length);
      sizeBytes += entry.payload().length;
      if (output != null) {
        output.put(entry.payload());
      }
    }
    writeCounter(request.commitIndex());
    writeCounter(request.releasableIndex());
    writeInt(request.acknowledgements().size());
    for (Acknowledgement acknowledgement : request.acknowledgements()) {
      writeAcknowledgement(acknowledgement);
    }
  }

  private void writeAcknowledgement(Acknowledgement acknowledgement) {
    writeInt(acknowledgement.nodeId());
    writeLong(acknowledgement.incarnation());
    writeCounter(acknowledgement.term());
    writeCounter(acknowledgement.index());
    writeCounter(acknowledgement.committedIndex());
  }

  private void writeLocalTime(LocalTime time) {
    writeLong(time.clockId());
    writeLong(time.timeMs());
  }

  private void writeClockOffset(ClockOffset offset) {
    writeLong(offset.clockId());
    writeCounter(offset.term());
    writeLong(offset.offsetMs());
  }

  private void writePosition(LogPosition position) {
    writeCounter(position.term());
    writeCounter(position.index());
  }

  private void writeByteString(ByteString bytes) {
    writeInt(bytes.size());
    sizeBytes += bytes.size();
    if (output != null) {
      bytes.copyTo(output);
    }
  }

  @SuppressWarnings("EnumOrdinal") // The ordinal is the wire format.
  private void writeEnum(Enum<?> value) {
    writeByte(value.ordinal());
  }

  private void writeByte(int value) {
    sizeBytes += Byte.BYTES;
    if (output != null) {
      output.put((byte) value);
    }
  }

  private void writeInt(int value) {
    if (isCompact) {
      writeCounter(Integer.toUnsignedLong(value));
      return;
    }
    sizeBytes += Integer.BYTES;
    if (output != null) {
      output.putInt(value);
    }
  }

  /**
   * The compact form has seven bits per byte, lowest first, and the high bit means that more
   * follow.
   */
  private void writeCounter(long value) {
    if (!isCompact) {
      writeLong(value);
      return;
    }
    int byteCount = (Long.SIZE + 6 - Long.numberOfLeadingZeros(value | 1)) / 7;
    sizeBytes += byteCount;
    if (output != null) {
      long rest = value;
      for (int count = 1; count < byteCount; count++, rest >>>= 7) {
        output.put((byte) (rest | 0x80));
      }
      output.put((byte) rest);
    }
  }

  private void writeLong(long value) {
    sizeBytes += Long.BYTES;
    if (output != null) {
      output.putLong(value);
    }
  }
}
