package dev.quorate.raft.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import java.util.Arrays;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class MessageCodecTest {
  private static final LogPosition POSITION = new LogPosition(11, 12);
  private static final Acknowledgement ACKNOWLEDGEMENT = new Acknowledgement(21, 22, 23, 24, 25);
  private static final LocalTime LOCAL_TIME = new LocalTime(-51, -52);
  private static final ClockOffset CLOCK_OFFSET = new ClockOffset(-61, 62, -63);
  private static final ByteString BYTES = ByteString.copyFromUtf8("bytes");

  // Every field has another value, so the round trip detects swapped fields.
  private static final List<MessageBody> BODIES =
      List.of(
          new VoteRequest(VoteKind.ELECTION, POSITION, 31, LOCAL_TIME),
          new VoteResponse(VoteKind.PRE_VOTE, true, 31, CLOCK_OFFSET),
          new AppendRequest(
              31,
              CLOCK_OFFSET,
              POSITION,
              List.of(
                  new LogEntry(13, 41, 42, 1, new byte[] {1, 2, 3}),
                  new LogEntry(14, 43, 44, 255, new byte[0])),
              33,
              34,
              List.of(ACKNOWLEDGEMENT)),
          new AppendResponse(31, 32, 33, LOCAL_TIME),
          new AppendRejection(31, 32),
          new SnapshotChunk(31, new SnapshotDescriptor(32, 33, 34, BYTES), 35, BYTES.substring(1)),
          new SnapshotResponse(31, 32, true),
          new TimeoutNow(POSITION),
          new MembershipQuery(),
          new RemovalNotice(POSITION),
          new HaltNotice("reason"));

  @Provide
  Arbitrary<Message> messages() {
    return Arbitraries.of(BODIES)
        .map(body -> new Message(1, 2, 3, 4, 5, 6, 7, ACKNOWLEDGEMENT, body));
  }

  @Example
  void samplesCoverEveryBodyType() {
    assertThat(BODIES).hasSameSizeAs(MessageBody.class.getPermittedSubclasses());
  }

  @Property(seed = "1")
  void decodeReversesEncode(@ForAll("messages") Message message, @ForAll boolean isCompact)
      throws Exception {
    assertThat(MessageCodec.decode(ByteBuffer.wrap(encodeMessage(message, isCompact))))
        .isEqualTo(message);
  }

  @Property(seed = "4")
  void compactCounterKeepsItsValue(@ForAll @IntRange(max = 60) int bitCount) throws Exception {
    MessageBody body = new AppendRejection(1L << bitCount, (1L << bitCount) - 1);
    Message message = new Message(Integer.MAX_VALUE, 2, 3, -4, 5, 6, 7, ACKNOWLEDGEMENT, body);

    assertThat(MessageCodec.decode(ByteBuffer.wrap(encodeMessage(message, /* isCompact= */ true))))
        .isEqualTo(message);
  }

  @Example
  void compactAppendRequestHasPinnedSize() {
    LogEntry entry = new LogEntry(1_000_001, 2, 100_000, 0, new byte[200]);
    MessageBody body =
        new AppendRequest(
            1_000_000,
            CLOCK_OFFSET,
            new LogPosition(2, 1_000_000),
            List.of(entry),
            999_990,
            999_980,
            List.of());
    Message message = new Message(1, 2, 3, 4, 0, 0, 2, ACKNOWLEDGEMENT, body);

    assertThat(encodeMessage(message, /* isCompact= */ false)).hasSize(200 + 175);
    assertThat(encodeMessage(message, /* isCompact= */ true)).hasSize(200 + 67);
  }

  @Property(seed = "2")
  void truncatedOrExtendedInputIsRejected(
      @ForAll("messages") Message message, @ForAll boolean isCompact) {
    byte[] bytes = encodeMessage(message, isCompact);
    for (int length = 0; length <= bytes.length + 1; length++) {
      ByteBuffer input = ByteBuffer.wrap(Arrays.copyOf(bytes, length));
      if (length != bytes.length) {
        assertThatThrownBy(() -> MessageCodec.decode(input))
            .isInstanceOf(MalformedMessageException.class);
      }
    }
  }

  @Property(seed = "3", tries = 30_000)
  void corruptedInputIsRejectedOrDecodedExactly(
      @ForAll("messages") Message message,
      @ForAll boolean isCompact,
      @ForAll @IntRange(max = 300) int offset,
      @ForAll @Size(min = 1, max = 8) byte[] replacement) {
    byte[] bytes = encodeMessage(message, isCompact);
    for (int position = 0; position < replacement.length; position++) {
      bytes[(offset + position) % bytes.length] = replacement[position];
    }
    try {
      Message decoded = MessageCodec.decode(ByteBuffer.wrap(bytes));
      // Invalid UTF-8 in a reason is replaced, so only that body need not encode as it came.
      if (!(decoded.body() instanceof HaltNotice)) {
        assertThat(encodeMessage(decoded, bytes[0] == MessageCodec.COMPACT_FORMAT_VERSION))
            .isEqualTo(bytes);
      }
    } catch (MalformedMessageException exception) {
      assertThat(exception).message().isNotBlank();
    }
  }

  private static byte[] encodeMessage(Message message, boolean isCompact) {
    ByteBuffer buffer = ByteBuffer.allocate(MessageCodec.getEncodedSize(message, isCompact));
    MessageCodec.encode(message, isCompact, buffer);
    assertThat(buffer.remaining()).isZero();
    return buffer.array();
  }
}
