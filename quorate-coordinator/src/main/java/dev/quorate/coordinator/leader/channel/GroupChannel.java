package dev.quorate.coordinator.leader.channel;

import static dev.quorate.coordinator.admission.LoopAdmission.MAX_TARGET_DELAY_MS;

import dev.quorate.coordinator.GroupRuntime;
import dev.quorate.coordinator.collection.Prefetchable;
import dev.quorate.coordinator.command.BranchVote;
import dev.quorate.coordinator.command.Enlistment;
import dev.quorate.coordinator.command.Resolve;
import dev.quorate.coordinator.command.WordReader;
import dev.quorate.coordinator.command.WordWriter;
import dev.quorate.coordinator.format.Acknowledgement;
import dev.quorate.coordinator.format.CongestionReport;
import dev.quorate.coordinator.format.Delivery;
import dev.quorate.coordinator.format.EarlyAcceptance;
import dev.quorate.coordinator.format.GroupMessage;
import dev.quorate.coordinator.format.RedirectedResolve;
import dev.quorate.coordinator.home.EnlistmentResult;
import dev.quorate.protocol.CongestionMeter;
import dev.quorate.protocol.Timeouts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gets commands to the leader of another group, at least once. Commands are batched into
 * deliveries, a few deliveries are in flight, and each is repeated until that group has answered
 * it. The channel ends with its leader's term; the next leader derives what is owed from the
 * replicated state.
 */
public final class GroupChannel {
  private static final int MAX_IN_FLIGHT_COUNT = 32;
  private static final int MAX_COMMANDS_PER_DELIVERY = 1_024;

  /** Keeps a message with all deliveries in flight below the size limit of a frame. */
  private static final int MAX_BRANCH_IDS_PER_DELIVERY = 16_384;

  private static final int MAX_QUEUED_DELIVERY_COUNT = 256;
  private static final long RETRANSMIT_TIMEOUT_MS = Timeouts.SILENCE_MS;

  private static final long MAX_REPORT_DELAY_MS = 20;

  private final int sourceGroupId;
  private final long term;
  private final int targetGroupId;
  private final GroupRuntime runtime;
  private final Consumer<GroupChannel> onActive;
  private final ResolveRepeater repeater;
  private final RecentDeliveries receivedDeliveries = new RecentDeliveries();
  private final CongestionMeter branchMeter = new CongestionMeter(MAX_TARGET_DELAY_MS);
  private @Nullable Batch openBatch;

  /**
   * The unanswered deliveries, oldest first: those in flight, and then the queued ones. They are
   * linked, because a channel is rarely in the cache, and each collection would be two more misses.
   */
  private @Nullable Sealed oldest;

  private @Nullable Sealed firstQueued;
  private @Nullable Sealed newest;
  private int inFlightCount;
  private int queuedCount;
  private GroupMessage.@Nullable Builder message;
  private long nextSequence;
  private long retransmitMs;
  private long nextReportMs;
  private long targetTerm;
  private boolean isActive;

  @SuppressWarnings("UnusedVariable") // See Prefetchable.
  private long prefetchChecksum;

  private boolean isMessageUrgent;

  public enum VoteResult {
    LOGGED,
    /** A rollback may have been decided without the vote (R3). */
    LATE
  }

  /** One delivery's commands, and their callbacks in the same order. */
  private static final class Batch {
    final WordWriter enlistments = new WordWriter();
    final WordWriter votes = new WordWriter();
    final WordWriter resolves = new WordWriter();
    final List<Consumer<EnlistmentResult>> enlistmentCallbacks = new ArrayList<>();
    final List<Consumer<VoteResult>> voteCallbacks = new ArrayList<>();
    final List<Runnable> resolveCallbacks = new ArrayList<>();
    int commandCount;
    int resolvedBranchCount;
  }

  /** Sends an outcome again, because its resource has moved or is moving (G4). */
  @FunctionalInterface
  interface ResolveRepeater {
    void repeatResolve(Resolve outcome, Runnable onLogged, int groupId);
  }

  private static final class Sealed {
    final long sequence;
    final Delivery delivery;
    final Batch batch;
    @Nullable Sealed next;

    Sealed(Delivery delivery, Batch batch) {
      this.sequence = delivery.getSequence();
      this.delivery = delivery;
      this.batch = batch;
    }
  }

  GroupChannel(
      int sourceGroupId,
      long term,
      int targetGroupId,
      GroupRuntime runtime,
      Consumer<GroupChannel> onActive,
      ResolveRepeater repeater) {
    this.repeater = repeater;
    this.sourceGroupId = sourceGroupId;
    this.term = term;
    this.targetGroupId = targetGroupId;
    this.runtime = runtime;
    this.onActive = onActive;
  }

  public void sendEnlistment(Enlistment enlistment, Consumer<EnlistmentResult> onResult) {
    Batch batch = addCommand();
    enlistment.writeTo(batch.enlistments);
    batch.enlistmentCallbacks.add(onResult);
  }

  public void sendVote(BranchVote vote, Consumer<VoteResult> onResult) {
    Batch batch = addCommand();
    vote.writeTo(batch.votes);
    batch.voteCallbacks.add(onResult);
  }

  public void sendResolve(Resolve outcome, Runnable onLogged) {
    Batch batch = addCommand();
    outcome.writeTo(batch.resolves);
    batch.resolvedBranchCount +=
        outcome.preparedBranchIds().length + outcome.unvotedBranchIds().length;
    batch.resolveCallbacks.add(onLogged);
  }

  /** Returns the message of this turn, for content that is sent once and may be lost. */
  public GroupMessage.Builder getMessage() {
    isMessageUrgent = true;
    return getDeferrableMessage();
  }

  private GroupMessage.Builder getDeferrableMessage() {
    if (message == null) {
      message = GroupMessage.newBuilder().setSourceGroupId(sourceGroupId).setSourceTerm(term);
      activate();
    }
    return message;
  }

  public void setTargetDelayMs(int targetDelayMs) {
    branchMeter.setTargetDelayMs(Math.max(1, targetDelayMs));
  }

  /**
   * Records the wait of a lock request, which the next message reports to its home group. Its
   * weight grows with {@code leaderDelayMs}, the part spent at this leader: one slow node delays a
   * minority of the branches but most transactions, and no client can relieve it.
   */
  public void recordQueueDelay(long delayMs, long leaderDelayMs) {
    branchMeter.recordDelay(delayMs, Math.max(1, leaderDelayMs / MAX_TARGET_DELAY_MS));
    activate();
  }

  /** Returns whether so much awaits the target that requests which add more should be refused. */
  public boolean isFull() {
    return queuedCount >= MAX_QUEUED_DELIVERY_COUNT;
  }

  /** Notes the term of a message from the target. Returns whether it has a new leader. */
  public boolean raiseTargetTerm(long observedTerm) {
    boolean isHigher = observedTerm > targetTerm;
    targetTerm = Math.max(targetTerm, observedTerm);
    return isHigher;
  }

  public void scheduleRetransmission() {
    retransmitMs = 0;
  }

  /**
   * Returns whether {@code delivery}, which the other group sent, must be appended. Logging its
   * retransmissions would multiply the load of a leader that is already slow. See
   * journal/decisions/coordinator/delivery-retransmission.md.
   */
  public boolean receiveDelivery(Delivery delivery) {
    if (receivedDeliveries.tryAddDelivery(delivery)) {
      return true;
    }
    if (receivedDeliveries.findAnswer(delivery) instanceof Acknowledgement acknowledgement) {
      getMessage().addAcknowledgements(acknowledgement);
    }
    return false;
  }

  public void sendAcknowledgement(Delivery delivery, Acknowledgement acknowledgement) {
    receivedDeliveries.recordAnswer(delivery, acknowledgement);
    // No request waits for the acknowledgement of a vote or an outcome.
    (delivery.getEnlistments().isEmpty() ? getDeferrableMessage() : getMessage())
        .addAcknowledgements(acknowledgement);
  }

  public void handleAcknowledgement(Acknowledgement acknowledgement, long nowMs) {
    // An answer to an earlier leader may precede this leader's entry for the branch (R1).
    if (acknowledgement.getDeliveryTerm() != term) {
      return;
    }
    Sealed previous = null;
    Sealed answered = oldest;
    while (answered != null && answered.sequence != acknowledgement.getDeliverySequence()) {
      previous = answered;
      answered = answered.next;
    }
    if (answered == null || (firstQueued != null && answered.sequence >= firstQueued.sequence)) {
      return;
    }
    // Only the oldest delivery restarts the timeout, so a lost one is not overlooked.
    if (previous == null && retransmitMs != 0) {
      retransmitMs = nowMs + RETRANSMIT_TIMEOUT_MS;
    }
    removeInFlight(previous, answered);
    if (acknowledgement.getRedirectedResolvesCount() > 0) {
      repeatRedirectedResolves(answered, acknowledgement);
    }
    runCallbacks(answered.batch, acknowledgement);
  }

  /** The delivery stays in flight until its acknowledgement, which has the other results. */
  public void handleEarlyAcceptance(EarlyAcceptance acceptance) {
    Sealed answered = acceptance.getDeliveryTerm() == term ? oldest : null;
    while (answered != null && answered.sequence != acceptance.getDeliverySequence()) {
      answered = answered.next;
    }
    if (answered == null) {
      return;
    }
    List<Consumer<EnlistmentResult>> callbacks = answered.batch.enlistmentCallbacks;
    prefetchChecksum = Prefetchable.prefetchAll(callbacks);
    for (long mask = acceptance.getEnlistmentMask(); mask != 0; mask &= mask - 1) {
      callbacks.set(Long.numberOfTrailingZeros(mask), _ -> {}).accept(EnlistmentResult.ACCEPTED);
    }
  }

  /** Sends what is due. Returns true if the channel is now idle and needs no further flush. */
  boolean flush(long nowMs, int targetDelayMs) {
    if (inFlightCount == 0 || nowMs >= retransmitMs) {
      retransmitMs = nowMs + RETRANSMIT_TIMEOUT_MS;
      Sealed sent = oldest;
      for (int count = 0; count < inFlightCount && sent != null; count++, sent = sent.next) {
        getMessage().addDeliveries(sent.delivery);
      }
    }
    if (openBatch != null && inFlightCount + queuedCount < MAX_IN_FLIGHT_COUNT) {
      sealBatch(openBatch);
    }
    while (inFlightCount < MAX_IN_FLIGHT_COUNT && firstQueued instanceof Sealed queued) {
      firstQueued = queued.next;
      queuedCount--;
      inFlightCount++;
      getMessage().addDeliveries(queued.delivery);
    }
    if (branchMeter.getSampleCount() > 0 && nowMs >= nextReportMs) {
      getDeferrableMessage(); // Not every lock request causes a message (R1, M3).
    }
    if (message != null) {
      nextReportMs = nowMs + MAX_REPORT_DELAY_MS;
      if (branchMeter.getSampleCount() > 0) {
        message.setCongestion(
            CongestionReport.newBuilder()
                .setRequestCount(branchMeter.getSampleCount())
                .setLevel((float) branchMeter.takeLevel()));
      }
      byte[] encoded = message.setTargetDelayMs(targetDelayMs).build().toByteArray();
      if (isMessageUrgent) {
        runtime.sendToGroup(targetGroupId, encoded);
      } else {
        runtime.sendDeferrableToGroup(targetGroupId, encoded);
      }
      message = null;
      isMessageUrgent = false;
    }
    isActive = inFlightCount > 0 || branchMeter.getSampleCount() > 0;
    return !isActive;
  }

  private Batch addCommand() {
    if (openBatch != null
        && (openBatch.commandCount == MAX_COMMANDS_PER_DELIVERY
            || openBatch.resolvedBranchCount >= MAX_BRANCH_IDS_PER_DELIVERY)) {
      sealBatch(openBatch);
    }
    Batch batch = openBatch == null ? new Batch() : openBatch;
    openBatch = batch;
    batch.commandCount++;
    activate();
    return batch;
  }

  private void sealBatch(Batch batch) {
    Delivery delivery =
        Delivery.newBuilder()
            .setSourceGroupId(sourceGroupId)
            .setSourceTerm(term)
            .setSequence(nextSequence++)
            .setEnlistments(batch.enlistments.takeWords())
            .setVotes(batch.votes.takeWords())
            .setResolves(batch.resolves.takeWords())
            .build();
    Sealed sealed = new Sealed(delivery, batch);
    if (newest == null) {
      oldest = sealed;
    } else {
      newest.next = sealed;
    }
    newest = sealed;
    if (queuedCount++ == 0) {
      firstQueued = sealed;
    }
    openBatch = null;
  }

  private void removeInFlight(@Nullable Sealed previous, Sealed answered) {
    if (previous == null) {
      oldest = answered.next;
    } else {
      previous.next = answered.next;
    }
    if (answered.next == null) {
      newest = previous;
    }
    answered.next = null; // Otherwise a promoted delivery would keep all later ones alive.
    inFlightCount--;
  }

  private void activate() {
    if (!isActive) {
      isActive = true;
      onActive.accept(this);
    }
  }

  /** Takes their callbacks out of the batch. */
  private void repeatRedirectedResolves(Sealed answered, Acknowledgement acknowledgement) {
    List<Resolve> outcomes = new ArrayList<>();
    for (WordReader words = new WordReader(answered.delivery.getResolves()); words.hasNext(); ) {
      outcomes.add(Resolve.readFrom(words));
    }
    for (RedirectedResolve redirected : acknowledgement.getRedirectedResolvesList()) {
      repeater.repeatResolve(
          outcomes.get(redirected.getIndex()),
          answered.batch.resolveCallbacks.set(redirected.getIndex(), () -> {}),
          redirected.getGroupId());
    }
  }

  private void runCallbacks(Batch batch, Acknowledgement acknowledgement) {
    prefetchChecksum = Prefetchable.prefetchAll(batch.enlistmentCallbacks);
    if (!batch.enlistmentCallbacks.isEmpty()) {
      runEnlistmentCallbacks(batch, acknowledgement);
    }
    if (!batch.voteCallbacks.isEmpty()) {
      runVoteCallbacks(batch, acknowledgement);
    }
    for (int index = 0; index < batch.resolveCallbacks.size(); index++) {
      batch.resolveCallbacks.get(index).run();
    }
  }

  private static void runEnlistmentCallbacks(Batch batch, Acknowledgement acknowledgement) {
    EnlistmentResult[] enlistmentResults = new EnlistmentResult[batch.enlistmentCallbacks.size()];
    Arrays.fill(enlistmentResults, EnlistmentResult.ACCEPTED);
    for (int index = 0; index < acknowledgement.getRefusedEnlistmentIndexesCount(); index++) {
      enlistmentResults[acknowledgement.getRefusedEnlistmentIndexes(index)] =
          EnlistmentResult.REFUSED;
    }
    for (int index = 0; index < acknowledgement.getNonMemberEnlistmentIndexesCount(); index++) {
      enlistmentResults[acknowledgement.getNonMemberEnlistmentIndexes(index)] =
          EnlistmentResult.NOT_MEMBER;
    }
    for (int index = 0; index < acknowledgement.getOverLimitEnlistmentIndexesCount(); index++) {
      enlistmentResults[acknowledgement.getOverLimitEnlistmentIndexes(index)] =
          EnlistmentResult.OVER_LIMIT;
    }

    for (int index = 0; index < enlistmentResults.length; index++) {
      batch.enlistmentCallbacks.get(index).accept(enlistmentResults[index]);
    }
  }

  private static void runVoteCallbacks(Batch batch, Acknowledgement acknowledgement) {
    VoteResult[] voteResults = new VoteResult[batch.voteCallbacks.size()];
    Arrays.fill(voteResults, VoteResult.LOGGED);
    for (int index : acknowledgement.getLateVoteIndexesList()) {
      voteResults[index] = VoteResult.LATE;
    }
    for (int index = 0; index < voteResults.length; index++) {
      batch.voteCallbacks.get(index).accept(voteResults[index]);
    }
  }
}
