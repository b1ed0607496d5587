package dev.quorate.raft.simulation;

import dev.quorate.raft.message.MalformedMessageException;
import dev.quorate.raft.message.Message;
import dev.quorate.raft.message.MessageCodec;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Delivers encoded messages with loss, duplication, reordering and one-way splits. */
final class SimulatedNetwork {
  /**
   * The behaviour of every link.
   *
   * @param lateProbability the share of messages that arrive up to {@link #MAX_LATE_MS} late
   */
  record Conditions(
      int maxJitterMs,
      double lossProbability,
      double duplicateProbability,
      double lateProbability) {
    static final Conditions RELIABLE = new Conditions(0, 0, 0, 0);
  }

  private record Link(int senderNodeId, int recipientNodeId) {}

  private static final int MAX_LATE_MS = 1_500;

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Set<Link> blockedLinks = new HashSet<>();
  private Conditions conditions = Conditions.RELIABLE;
  private Predicate<Message> filter = _ -> true;
  private long messageCount;

  SimulatedNetwork(Scheduler scheduler, RandomGenerator random) {
    this.scheduler = scheduler;
    this.random = random;
  }

  long getMessageCount() {
    return messageCount;
  }

  void setConditions(Conditions newConditions) {
    conditions = newConditions;
  }

  /** Drops every message that {@code newFilter} does not accept. */
  void setFilter(Predicate<Message> newFilter) {
    filter = newFilter;
  }

  void blockLink(int senderNodeId, int recipientNodeId) {
    blockedLinks.add(new Link(senderNodeId, recipientNodeId));
  }

  void unblockLinks() {
    blockedLinks.clear();
  }

  void sendMessage(Message message, Consumer<Message> recipient) {
    messageCount++;
    if (blockedLinks.contains(new Link(message.senderNodeId(), message.recipientNodeId()))
        || !filter.test(message)
        || random.nextDouble() < conditions.lossProbability()) {
      return;
    }
    Message copy = copyThroughCodec(message);
    do {
      boolean isLate = random.nextDouble() < conditions.lateProbability();
      int delayMs = 1 + random.nextInt(1 + (isLate ? MAX_LATE_MS : conditions.maxJitterMs()));
      scheduler.schedule(delayMs, () -> recipient.accept(copy));
    } while (random.nextDouble() < conditions.duplicateProbability());
  }

  private static Message copyThroughCodec(Message message) {
    ByteBuffer buffer =
        ByteBuffer.allocate(MessageCodec.getEncodedSize(message, /* isCompact= */ true));
    MessageCodec.encode(message, /* isCompact= */ true, buffer);
    try {
      return MessageCodec.decode(buffer.flip());
    } catch (MalformedMessageException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
