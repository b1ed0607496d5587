package dev.quorate.coordinator.leader.home;

import dev.quorate.coordinator.Counter;
import dev.quorate.coordinator.home.TransactionTable;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.coordinator.leader.home.BeginAdmission.PendingBegin;
import dev.quorate.coordinator.leader.session.Request;
import dev.quorate.protocol.BusinessKey;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.wire.BeginRequest;
import dev.quorate.protocol.wire.BusinessKeyHash;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.Status;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Lets a begin with a business key reach the log only if the key's latest transaction has rolled
 * back (K1). A leader has applied all earlier terms, so the state and its own unapplied begins are
 * all that can have the key.
 *
 * <p>A waiting begin only gets the outcome, and its client then begins again. So a wait never
 * starts a transaction for a caller that has given up.
 */
final class KeyedBegins {
  private static final int MAX_WAITER_COUNT = 10_000;
  private static final int MAX_CLIENT_COUNT = 4_096;

  private record Waiter(Request request, long transactionId, long deadlineMs) {}

  private final LeaderContext context;
  private final TransactionTable table;
  private final Consumer<PendingBegin> beginHandler;
  private final Set<BusinessKeyHash> unappliedKeys = new HashSet<>();

  /** In the order of their deadlines. */
  private final LinkedHashSet<Waiter> waiters = new LinkedHashSet<>();

  private final Map<Long, ArrayDeque<Waiter>> waitersByTransactionId = new HashMap<>();

  /** By initiator token, the latest connection epoch of the clients that have reconnected. */
  private final Long2LongLinkedOpenHashMap epochsByClient = new Long2LongLinkedOpenHashMap(2);

  /** {@code beginHandler} serves a begin again that has waited for an entry with its key. */
  KeyedBegins(LeaderContext context, Consumer<PendingBegin> beginHandler) {
    this.context = context;
    this.beginHandler = beginHandler;
    table = context.state.getTransactions();
  }

  /** Precedes {@link #checkKey}, also for a repeated begin and for one without a key. */
  void recordEpoch(BeginRequest begin) {
    if (begin.getConnectionEpoch() != 0 && !isSuperseded(begin)) {
      epochsByClient.putAndMoveToLast(begin.getInitiatorToken(), begin.getConnectionEpoch());
      if (epochsByClient.size() > MAX_CLIENT_COUNT) {
        epochsByClient.removeFirstLong();
      }
    }
  }

  /** Returns whether {@code begin} may be appended now. Otherwise this object answers it. */
  boolean checkKey(PendingBegin begin) {
    boolean isFree = checkRequest(begin.request(), begin.message()) && checkHolder(begin);
    if (!isFree) {
      begin.idListener().accept(HomeLeader.NO_TRANSACTION_ID);
    }
    return isFree;
  }

  /** Directly follows {@code Proposals.addBegin} for a begin that has passed {@link #checkKey}. */
  void proposeKey(BusinessKeyHash key) {
    unappliedKeys.add(key);
    context.proposals.addKeyToLastBegin(key, () -> unappliedKeys.remove(key));
  }

  void handleDecision(long transactionId) {
    if (!waiters.isEmpty()
        && waitersByTransactionId.remove(transactionId) instanceof ArrayDeque<Waiter> released) {
      for (Waiter waiter : released) {
        waiters.remove(waiter);
        replyWithOutcome(waiter.request(), transactionId);
      }
    }
  }

  void expireWaiters() {
    while (!waiters.isEmpty() && waiters.getFirst().deadlineMs() <= context.nowMs) {
      Waiter waiter = waiters.removeFirst();
      waitersByTransactionId.computeIfPresent(
          waiter.transactionId(),
          (_, queue) -> {
            queue.remove();
            return queue.isEmpty() ? null : queue;
          });
      replyWithOutcome(waiter.request(), waiter.transactionId());
    }
  }

  /** TCP can deliver a request after its client has closed the connection and used another. */
  private boolean isSuperseded(BeginRequest begin) {
    return begin.getConnectionEpoch() < epochsByClient.get(begin.getInitiatorToken());
  }

  private boolean checkRequest(Request request, BeginRequest begin) {
    if (isSuperseded(begin)) {
      request.refuse(
          Status.INVALID_REQUEST, "The client has replaced the connection of this begin");
      return false;
    }
    int keyGroupId = BusinessKey.computeGroupId(begin.getBusinessKey(), context.foundingGroupCount);
    boolean isValid =
        context.proposals.getFormatVersion() >= FormatVersions.V4
            && begin.getTransactionToken() != 0
            && keyGroupId == context.groupId;
    if (!isValid) {
      request.refuse(
          Status.INVALID_REQUEST,
          "A begin with this business key needs format version 4, a token and group " + keyGroupId);
    }
    return isValid;
  }

  private boolean checkHolder(PendingBegin begin) {
    BusinessKeyHash key = begin.message().getBusinessKey();
    if (unappliedKeys.contains(key)) {
      context.proposals.runAfterApply(
          () -> beginHandler.accept(new PendingBegin(begin.request(), begin.message(), _ -> {})));
      return false;
    }
    long transactionId = table.findKeyTransactionId(key.getHigh(), key.getLow());
    Status outcome =
        transactionId == HomeLeader.NO_TRANSACTION_ID
            ? Status.EXPIRED
            : table.getOutcome(transactionId);
    switch (outcome) {
      case COMMITTED -> replyWithOutcome(begin.request(), transactionId);
      case UNDECIDED -> addWaiter(begin.request(), transactionId);
      default -> {
        return context.memory.checkBusinessKey(begin.request());
      }
    }
    return false;
  }

  private void addWaiter(Request request, long transactionId) {
    if (waiters.size() >= MAX_WAITER_COUNT) {
      context.counters.increment(Counter.OVERLOAD_REFUSALS);
      request.refuse(
          Status.OVERLOADED,
          "The group has " + MAX_WAITER_COUNT + " begins that wait for their business keys");
      return;
    }
    request.session().stopAwaitingReply(request.id());
    var waiter = new Waiter(request, transactionId, context.nowMs + BusinessKey.MAX_LEADER_WAIT_MS);
    if (waiters.add(waiter)) {
      waitersByTransactionId.computeIfAbsent(transactionId, _ -> new ArrayDeque<>(1)).add(waiter);
    }
  }

  private void replyWithOutcome(Request request, long transactionId) {
    request.reply(
        Reply.newBuilder()
            .setStatus(table.getOutcome(transactionId))
            .setTransactionId(transactionId));
  }
}
