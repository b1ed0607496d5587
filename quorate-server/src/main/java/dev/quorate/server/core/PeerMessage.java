package dev.quorate.server.core;

import dev.quorate.raft.CommitCondition;
import dev.quorate.raft.message.Message;
import dev.quorate.raft.message.MessageBody;
import dev.quorate.server.wire.Directory;

/** A message between nodes, or between the loops of one. It may be lost, repeated or reordered. */
public sealed interface PeerMessage {
  int senderNodeId();

  /** Returns whether the message is large and not urgent, so that it should not delay others. */
  default boolean isBulk() {
    return switch (this) {
      case Raft raft -> raft.message().body().isBulk();
      case ToLeader toLeader -> toLeader.payload().length >= MessageBody.MIN_BULK_PAYLOAD_BYTES;
      case Relay relay -> relay.message().isBulk();
      default -> false;
    };
  }

  /** From one replica of a group to another. {@code isCompact} selects the encoding. */
  record Raft(Message message, boolean isCompact) implements PeerMessage {
    @Override
    public int senderNodeId() {
      return message.senderNodeId();
    }
  }

  /** From the coordinator of any group to that of the leader of {@code groupId}. */
  @SuppressWarnings("ArrayRecordComponent") // Nobody modifies the payload, or compares messages.
  record ToLeader(int senderNodeId, int groupId, byte[] payload) implements PeerMessage {}

  /** Asks the recipient to forward {@code message} to a leader that its sender cannot reach. */
  record Relay(ToLeader message) implements PeerMessage {
    @Override
    public int senderNodeId() {
      return message.senderNodeId();
    }
  }

  /**
   * Asks the recipient to forward {@code message} once its replica of {@code groupId} meets {@code
   * condition}.
   */
  record Conditional(int groupId, CommitCondition condition, ToLeader message)
      implements PeerMessage {
    @Override
    public int senderNodeId() {
      return message.senderNodeId();
    }
  }

  /** Addresses and leaders, for every loop of the recipient. */
  record Gossip(int senderNodeId, Directory directory) implements PeerMessage {}
}
