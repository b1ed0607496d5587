package dev.quorate.raft.message;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;

/**
 * The wire format of a {@link Message}: big-endian fields in declaration order, after a version.
 * The compact form, which releases up to 0.4 cannot read, gives counters a variable length.
 *
 * <p>It is not Protocol Buffers because generated parsers return a payload as a {@code ByteString},
 * which would have to be copied a second time into the array that the log and the state machine
 * share.
 */
public final class MessageCodec {
  /** An upper bound of {@link #getEncodedSize} for the messages that a replica sends. */
  public static final int MAX_MESSAGE_BYTES = 34 << 20;

  static final int FORMAT_VERSION = 2;
  static final int COMPACT_FORMAT_VERSION = 3;

  private MessageCodec() {}

  public static int getEncodedSize(Message message, boolean isCompact) {
    return new MessageWriter(null, isCompact).writeMessage(message);
  }

  /** Writes {@link #getEncodedSize} bytes at the position of the big-endian {@code output}. */
  public static void encode(Message message, boolean isCompact, ByteBuffer output) {
    new MessageWriter(output, isCompact).writeMessage(message);
  }

  /** Returns whether the message at the position of {@code input} has the compact form. */
  public static boolean isCompact(ByteBuffer input) {
    return input.hasRemaining() && input.get(input.position()) == COMPACT_FORMAT_VERSION;
  }

  /**
   * Reads a message that occupies all remaining bytes of the big-endian {@code input}. The result
   * does not refer to {@code input}.
   */
  public static Message decode(ByteBuffer input) throws MalformedMessageException {
    try {
      Message message = new MessageReader(input).readMessage();
      if (input.hasRemaining()) {
        throw new MalformedMessageException(input.remaining() + " bytes follow the Raft message");
      }
      return message;
    } catch (BufferUnderflowException exception) {
      throw new MalformedMessageException("Raft message is truncated", exception);
    } catch (IllegalArgumentException exception) {
      throw new MalformedMessageException("Raft message has an invalid field", exception);
    }
  }
}
