package dev.quorate.server.core;

import dev.quorate.raft.CommitCondition;
import dev.quorate.raft.message.Message;
import dev.quorate.raft.message.MessageCodec;
import dev.quorate.server.wire.Directory;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;

/** The frame of a {@link PeerMessage}: a type byte and a body. The connection names the sender. */
public final class PeerMessageCodec {
  public static final int MAX_FRAME_BYTES = Byte.BYTES + MessageCodec.MAX_MESSAGE_BYTES;

  private static final byte RAFT = 1;
  private static final byte TO_LEADER = 2;
  private static final byte GOSSIP = 3;
  private static final byte RELAY = 4;

  /** From format version 5 on. */
  private static final byte CONDITIONAL = 5;

  private PeerMessageCodec() {}

  public static int getEncodedSize(PeerMessage message) {
    return Byte.BYTES
        + switch (message) {
          case PeerMessage.Raft raft ->
              MessageCodec.getEncodedSize(raft.message(), raft.isCompact());
          case PeerMessage.ToLeader toLeader -> Integer.BYTES + toLeader.payload().length;
          case PeerMessage.Relay relay -> Integer.BYTES + relay.message().payload().length;
          case PeerMessage.Conditional conditional ->
              2 * Integer.BYTES + 3 * Long.BYTES + conditional.message().payload().length;
          case PeerMessage.Gossip gossip -> gossip.directory().getSerializedSize();
        };
  }

  /** Writes {@link #getEncodedSize} bytes at the position of the big-endian {@code output}. */
  public static void encode(PeerMessage message, ByteBuffer output) {
    switch (message) {
      case PeerMessage.Raft raft ->
          MessageCodec.encode(raft.message(), raft.isCompact(), output.put(RAFT));
      case PeerMessage.ToLeader toLeader ->
          output.put(TO_LEADER).putInt(toLeader.groupId()).put(toLeader.payload());
      case PeerMessage.Relay relay ->
          output.put(RELAY).putInt(relay.message().groupId()).put(relay.message().payload());
      case PeerMessage.Conditional conditional ->
          output
              .put(CONDITIONAL)
              .putInt(conditional.groupId())
              .putLong(conditional.condition().term())
              .putLong(conditional.condition().index())
              .putLong(conditional.condition().incarnation())
              .putInt(conditional.message().groupId())
              .put(conditional.message().payload());
      case PeerMessage.Gossip gossip -> output.put(GOSSIP).put(gossip.directory().toByteArray());
    }
  }

  /** Reads all remaining bytes of {@code frame}. The result does not refer to them. */
  public static PeerMessage decode(int senderNodeId, ByteBuffer frame) throws IOException {
    try {
      byte type = frame.get();
      return switch (type) {
        case RAFT -> decodeRaftMessage(senderNodeId, frame);
        case TO_LEADER -> new PeerMessage.ToLeader(senderNodeId, frame.getInt(), readRest(frame));
        case RELAY ->
            new PeerMessage.Relay(
                new PeerMessage.ToLeader(senderNodeId, frame.getInt(), readRest(frame)));
        case CONDITIONAL ->
            new PeerMessage.Conditional(
                frame.getInt(),
                new CommitCondition(frame.getLong(), frame.getLong(), frame.getLong()),
                new PeerMessage.ToLeader(senderNodeId, frame.getInt(), readRest(frame)));
        case GOSSIP -> new PeerMessage.Gossip(senderNodeId, Directory.parseFrom(frame));
        default -> throw new IOException("Peer message has the unknown type " + type);
      };
    } catch (BufferUnderflowException e) {
      throw new IOException("Peer message is truncated", e);
    }
  }

  private static PeerMessage decodeRaftMessage(int senderNodeId, ByteBuffer body)
      throws IOException {
    boolean isCompact = MessageCodec.isCompact(body);
    Message message = MessageCodec.decode(body);
    if (message.senderNodeId() != senderNodeId) {
      throw new IOException(
          "Node " + senderNodeId + " sent a Raft message as node " + message.senderNodeId());
    }
    return new PeerMessage.Raft(message, isCompact);
  }

  private static byte[] readRest(ByteBuffer frame) {
    byte[] rest = new byte[frame.remaining()];
    frame.get(rest);
    return rest;
  }
}
