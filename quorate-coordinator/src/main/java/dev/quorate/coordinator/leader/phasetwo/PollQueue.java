package dev.quorate.coordinator.leader.phasetwo;

import static java.util.Comparator.comparingLong;

import dev.quorate.coordinator.leader.binding.DatabaseBinder;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.coordinator.leader.session.ClientSession;
import dev.quorate.coordinator.leader.session.Request;
import dev.quorate.protocol.Timeouts;
import dev.quorate.protocol.wire.OrderBatch;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The instances that wait for a resource's orders. Only those on the bound database get any. The
 * others get empty batches, which make them verify their database.
 */
final class PollQueue {
  private static final int MAX_POLL_COUNT = 10_000;

  /** Fewer failed batches in a row may only show that their orders are blocked everywhere. */
  private static final int DEMOTION_FAILURE_COUNT = 3;

  private static final long DEMOTION_MS = 10_000;

  /** The consecutive batches in which an instance has applied no first attempt. */
  private record Failures(int batchCount, long lastTimeMs) {}

  private final LeaderContext context;
  private final DatabaseBinder binder;
  private final long fencingTerm;
  private final ArrayDeque<Request> polls = new ArrayDeque<>();
  private final List<Request> foreignPolls = new ArrayList<>();

  /** By session, the number of its latest retry, unless that has applied every retried order. */
  private final Map<ClientSession, Long> retryNumbers = new HashMap<>();

  private final Map<ClientSession, Failures> failuresBySession = new HashMap<>();

  private long retryCount;
  private long nextVerificationMs;
  private @Nullable ClientSession preferredSession;

  PollQueue(LeaderContext context, DatabaseBinder binder, long fencingTerm) {
    this.fencingTerm = fencingTerm;
    this.context = context;
    this.binder = binder;
  }

  /** Returns the number of polls that may get orders. */
  int getPollCount() {
    return polls.size();
  }

  /** Makes the polls of {@code session} pass the others. */
  void setPreferredSession(@Nullable ClientSession session) {
    preferredSession = session;
  }

  void addPoll(Request poll) {
    if (polls.size() + foreignPolls.size() >= MAX_POLL_COUNT) {
      poll.refuse(Status.LIMIT_EXCEEDED, "A resource has at most " + MAX_POLL_COUNT + " instances");
    } else if (!binder.mayReceiveOrders(poll.session())) {
      foreignPolls.add(poll);
    } else if (poll.session().equals(preferredSession)) {
      polls.addFirst(poll);
    } else {
      polls.addLast(poll);
    }
  }

  /** A demoted instance gets the batch only if no other instance polls. */
  Request takePoll() {
    if (!failuresBySession.isEmpty()) {
      for (Request poll : polls) {
        if (!isDemoted(poll.session())) {
          polls.remove(poll);
          return poll;
        }
      }
    }
    return polls.remove();
  }

  private boolean isDemoted(ClientSession session) {
    return failuresBySession.get(session) instanceof Failures failures
        && failures.batchCount() >= DEMOTION_FAILURE_COUNT
        && context.nowMs - failures.lastTimeMs() < DEMOTION_MS;
  }

  void recordFailedFirstAttempts(ClientSession session) {
    int batchCount =
        failuresBySession.get(session) instanceof Failures failures ? failures.batchCount() : 0;
    failuresBySession.put(
        session, new Failures(Math.min(batchCount + 1, DEMOTION_FAILURE_COUNT), context.nowMs));
  }

  void recordAppliedFirstAttempt(ClientSession session) {
    failuresBySession.remove(session);
  }

  /** Follows a failed delivery, because only a demoted instance may reach the database. */
  void clearDemotions() {
    failuresBySession.clear();
  }

  /**
   * Takes the poll for a batch with blocked orders. Those batches have their own rotation, because
   * in that of all batches they can always fall to the instance that cannot apply them.
   */
  Request takeRetryPoll() {
    Request poll =
        Collections.min(
            polls, comparingLong(each -> retryNumbers.getOrDefault(each.session(), 0L)));
    polls.remove(poll);
    retryNumbers.put(poll.session(), ++retryCount);
    return poll;
  }

  /** Lets {@code session}, which has applied every retried order, have the next retries too. */
  void recordCompleteRetry(ClientSession session) {
    retryNumbers.remove(session);
  }

  void removeSession(ClientSession session) {
    retryNumbers.remove(session);
    failuresBySession.remove(session);
    polls.removeIf(poll -> poll.session().equals(session));
    foreignPolls.removeIf(poll -> poll.session().equals(session));
  }

  /** Follows a change of the bound server, or of a session's server. */
  void reclassifyPolls() {
    List<Request> allPolls = new ArrayList<>(polls);
    allPolls.addAll(foreignPolls);
    polls.clear();
    foreignPolls.clear();
    allPolls.forEach(this::addPoll);
    nextVerificationMs = 0;
  }

  void flush() {
    if (!foreignPolls.isEmpty() && context.nowMs >= nextVerificationMs) {
      // No database has this checkpoint, so the instance claims its database again.
      OrderBatch.Builder batch =
          OrderBatch.newBuilder().setTerm(fencingTerm).setMinCheckpoint(Long.MAX_VALUE);
      foreignPolls.forEach(poll -> poll.reply(Reply.newBuilder().setOrders(batch)));
      foreignPolls.clear();
      nextVerificationMs = context.nowMs + Timeouts.OUTAGE_MS;
    }
  }
}
