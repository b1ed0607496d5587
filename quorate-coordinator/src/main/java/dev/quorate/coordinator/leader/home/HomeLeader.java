package dev.quorate.coordinator.leader.home;

import static java.util.Objects.requireNonNull;

import dev.quorate.coordinator.Counter;
import dev.quorate.coordinator.format.Decide;
import dev.quorate.coordinator.home.HomeObserver;
import dev.quorate.coordinator.home.Transaction;
import dev.quorate.coordinator.home.TransactionTable;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.coordinator.leader.context.SliceBudget;
import dev.quorate.coordinator.leader.session.ClientSession;
import dev.quorate.coordinator.leader.session.Request;
import dev.quorate.coordinator.leader.session.TransactionSigner;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.protocol.wire.BeginRequest;
import dev.quorate.protocol.wire.DecideRequest;
import dev.quorate.protocol.wire.OutcomeRequest;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.RollbackCause;
import dev.quorate.protocol.wire.Status;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** The leader in its home role: it serves initiators and enforces deadlines. */
public final class HomeLeader implements HomeObserver {

  public static final long NO_TRANSACTION_ID = 0;

  private static final long FIRST_DEADLINE_CHECK_MS = 500;

  private final LeaderContext context;
  private final TransactionSigner signer;
  private final TransactionTable table;
  private final OutcomeSender outcomeSender;
  private final MemberScan scan;
  private final BeginAdmission admission;
  private final KeyedBegins keyedBegins;
  private final VoteRequests voteRequests;
  private final Long2ObjectMap<List<Request>> commitsAwaitingVotes =
      new Long2ObjectOpenHashMap<>(256);
  private final DeadlineQueue deadlines = new DeadlineQueue();
  private final SliceBudget expiryBudget = new SliceBudget();

  /** The undecided transactions that a repeated begin can name. An unapplied one has no id. */
  private final Long2LongMap transactionIdsByToken = new Long2LongOpenHashMap();

  /** The start of a term skips sequence numbers, and is applied before its first begin. */
  private boolean isNextSequenceKnown;

  private int unappliedBeginCount;
  private long nextRetentionCheckMs;

  public HomeLeader(LeaderContext context, TransactionSigner signer) {
    this.signer = signer;
    this.context = context;
    this.table = context.state.getTransactions();
    this.outcomeSender = new OutcomeSender(context);
    this.scan = new MemberScan(context, outcomeSender);
    this.admission = new BeginAdmission(context, this::proposeBegin);
    this.voteRequests = new VoteRequests(context);
    this.keyedBegins =
        new KeyedBegins(
            context,
            begin -> handleBegin(begin.request().session(), begin.message(), begin.idListener()));
    for (Transaction transaction : table.streamTransactions().toList()) {
      if (!transaction.hasAllMembers()) {
        scan.addTransaction(transaction.getId());
      } else if (transaction.isDecided()) {
        outcomeSender.sendToAllMembers(transaction);
      }
      if (!transaction.isDecided()) {
        deadlines.add(transaction.getId(), transaction.getDeadlineMs());
        admission.recordInheritedTransaction(transaction);
        transactionIdsByToken.put(transaction.getInitiatorToken(), transaction.getId());
      }
      if (transaction.getPhase() == Transaction.Phase.COMMITTING) {
        onCommitSaved(transaction);
      } else if (transaction.getPhase() == Transaction.Phase.CLOSING) {
        voteRequests.addClosingTransaction(transaction.getId());
      }
    }
  }

  /**
   * Calls {@code idListener} once: with the id that the begin will get, directly after it is added
   * to the next entry, or else with {@link #NO_TRANSACTION_ID}. If that entry is lost, so is every
   * later one that has the id.
   */
  public void handleBegin(ClientSession session, BeginRequest begin, LongConsumer idListener) {
    var pending =
        new BeginAdmission.PendingBegin(
            new Request(session, begin.getRequestId()), begin, idListener);
    keyedBegins.recordEpoch(begin);
    if (tryAnswerRepetition(pending) || !checkKey(pending)) {
      return;
    } else if (checkBegin(pending.request(), begin)) {
      admission.addBegin(pending);
    } else {
      idListener.accept(NO_TRANSACTION_ID);
    }
  }

  /** It precedes the admission, so that a duplicate is never refused, and again the proposal. */
  private boolean checkKey(BeginAdmission.PendingBegin begin) {
    return !begin.message().hasBusinessKey() || keyedBegins.checkKey(begin);
  }

  /** Returns false unless an earlier copy of {@code begin} is appended and undecided (R15). */
  private boolean tryAnswerRepetition(BeginAdmission.PendingBegin begin) {
    long token = begin.message().getTransactionToken();
    if (token == 0 || !transactionIdsByToken.containsKey(token)) {
      return false;
    }
    begin.idListener().accept(NO_TRANSACTION_ID);
    context.proposals.runAfterApply(
        () -> {
          long transactionId = transactionIdsByToken.get(token);
          if (transactionId == NO_TRANSACTION_ID) {
            handleBegin(begin.request().session(), begin.message(), _ -> {});
          } else {
            replyWithId(begin.request(), transactionId);
          }
        });
    return true;
  }

  /** Refuses {@code request} and returns false if the group has reached a limit. */
  private boolean checkBegin(Request request, BeginRequest begin) {
    int openCount = table.getUndecidedCount() + admission.getWaitingCount() + unappliedBeginCount;
    if (begin.getTimeoutMs() < 1 || begin.getTimeoutMs() > Limits.MAX_TIMEOUT_MS) {
      request.refuse(
          Status.LIMIT_EXCEEDED,
          "The timeout is %s ms; it must be from 1 to %d ms"
              .formatted(Integer.toUnsignedString(begin.getTimeoutMs()), Limits.MAX_TIMEOUT_MS));
    } else if (openCount >= context.settings.maxOpenTransactionCount()) {
      context.counters.increment(Counter.OVERLOAD_REFUSALS);
      request.refuse(
          Status.OVERLOADED,
          "The group has reached its limit of "
              + context.settings.maxOpenTransactionCount()
              + " undecided transactions");
    } else if (context.proposals.isFull()) {
      context.counters.increment(Counter.OVERLOAD_REFUSALS);
      request.refuse(
          Status.OVERLOADED, "The group has reached its limit on entries that await a quorum");
    } else {
      return context.memory.checkBegin(request, admission.getWaitingCount());
    }
    return false;
  }

  public boolean isAnyCommitWaiting() {
    return !commitsAwaitingVotes.isEmpty();
  }

  public BeginAdmission getAdmission() {
    return admission;
  }

  public MemberScan getScan() {
    return scan;
  }

  public void handleDecide(ClientSession session, DecideRequest decide) {
    Request request = new Request(session, decide.getRequestId());
    if (!checkIsHome(request, decide.getTransactionId())) {
      return;
    }
    if ((!decide.hasRollbackCause() || decide.getCoveredBranchesCount() > 0)
        && !mayCommit(decide)) {
      request.refuse(
          Status.PERMISSION_DENIED,
          "Only the client that began transaction %s can commit it"
              .formatted(TransactionIds.format(decide.getTransactionId())));
      return;
    }
    if (decide.getReceiptedExecutionKeysCount() > Limits.MAX_EXECUTION_KEY_COUNT) {
      request.refuse(
          Status.LIMIT_EXCEEDED,
          "%d callees have made a call without a receipt, and the limit is %d"
              .formatted(decide.getReceiptedExecutionKeysCount(), Limits.MAX_EXECUTION_KEY_COUNT));
      return;
    }
    if (!checkCoveredBranches(request, decide.getCoveredBranchesCount())) {
      return;
    }
    if (decide.getIsLate()) {
      admission.recordLateDecision();
    }
    Decide.Builder command = Decide.newBuilder().setTransactionId(decide.getTransactionId());
    if (decide.hasRollbackCause()) {
      boolean isKnownCause = decide.getRollbackCause() != RollbackCause.UNRECOGNIZED;
      RollbackCause cause = isKnownCause ? decide.getRollbackCause() : RollbackCause.REQUESTED;
      command.setRollbackCause(cause.getNumber());
      context.diagnostics.recordFailure(
          decide.getTransactionId(),
          session.connection.getName(),
          cause,
          decide.getFailedResourceId(),
          decide.getRollbackReason());
    } else if (decide.hasReceiptedBranchCount()) {
      command.setReceiptedBranchCount(decide.getReceiptedBranchCount());
      if (context.proposals.getFormatVersion() >= FormatVersions.V4) {
        command.setImpliedIdSum(decide.getImpliedIdSum());
      }
      command.setListsExecutions(decide.getListsExecutions());
      command.addAllReceiptedExecutionKeys(decide.getReceiptedExecutionKeysList());
    }
    // At version 3, phase two still applies their records with those of the covering branches.
    if (context.proposals.getFormatVersion() >= FormatVersions.V4) {
      for (int index = 0; index < decide.getCoveredBranchesCount(); index++) {
        command.addCoveredBranches(decide.getCoveredBranches(index));
      }
    }
    proposeDecide(request, command.build());
  }

  public void handleOutcomeQuery(ClientSession session, OutcomeRequest query) {
    Request request = new Request(session, query.getRequestId());
    if (checkIsHome(request, query.getTransactionId())) {
      context.runtime.runLinearizableRead(() -> answerQuery(request, query.getTransactionId()));
    }
  }

  public void handleAcknowledgement(long transactionId) {
    if (TransactionIds.getGroupId(transactionId) == context.groupId
        && !context.proposals.isFull()) {
      context.proposals.addDeferrable(Long.BYTES).addAcknowledgedTransactionIds(transactionId);
    }
  }

  public void flush() {
    expireTransactions();
    if (context.nowMs >= nextRetentionCheckMs) {
      nextRetentionCheckMs = context.nowMs + TransactionTable.MAX_COMMAND_INTERVAL_MS;
      if (table.getOutcomes().getOutcomeCount() > 0) {
        context
            .proposals
            .add()
            .setOutcomeRetentionMs(context.settings.outcomeRetention().toMillis());
      }
    }
    voteRequests.flush();
    keyedBegins.expireWaiters();
    admission.flush();
    scan.flush();
    outcomeSender.flush();
  }

  @Override
  public void onCommitSaved(Transaction transaction) {
    context.proposals.add(Long.BYTES).addSavedCommitTransactionIds(transaction.getId());
  }

  @Override
  public void onDecision(Transaction transaction) {
    countDecision(transaction);
    context.diagnostics.recordDecision(transaction, table.getTimeMs());
    admission.recordDecision(transaction);
    keyedBegins.handleDecision(transaction.getId());
    transactionIdsByToken.remove(transaction.getInitiatorToken(), transaction.getId());
    if (commitsAwaitingVotes.remove(transaction.getId()) instanceof List<Request> requests) {
      requests.forEach(request -> replyWithOutcome(request, transaction.getId()));
    }
    if (transaction.hasAllMembers()) {
      outcomeSender.sendNewDecision(transaction);
    } else {
      scan.sendToScannedGroups(transaction);
    }
  }

  @Override
  public void onMemberChanged(Transaction transaction, int index) {
    admission.recordActivity(transaction);
    context.diagnostics.recordMemberChange(transaction, index, table.getTimeMs());
  }

  @Override
  public void onMembersComplete(Transaction transaction) {
    if (transaction.isDecided()) {
      outcomeSender.sendToAllMembers(transaction);
    }
  }

  @Override
  public void onEnlistmentAfterDecision(Transaction transaction, long resourceId) {
    outcomeSender.sendAgain(transaction, resourceId);
  }

  /** The timeout counts from the request, so {@code waitMs} does not extend it. */
  private void proposeBegin(BeginAdmission.PendingBegin begin, long waitMs) {
    if (tryAnswerRepetition(begin) || !checkKey(begin)) {
      return;
    }
    long token = begin.message().getTransactionToken();
    long nextId =
        isNextSequenceKnown
            ? TransactionIds.create(context.groupId, table.getNextSequence() + unappliedBeginCount)
            : NO_TRANSACTION_ID;
    if (token != 0) {
      transactionIdsByToken.put(token, NO_TRANSACTION_ID);
      context
          .updateTime(); // Another group may have admitted it, and its acquire's wait starts now.
    }
    unappliedBeginCount++;
    context.proposals.addBegin(
        (int) Math.max(1, begin.message().getTimeoutMs() - waitMs),
        token != 0 ? token : begin.message().getInitiatorToken(),
        transaction -> finishBegin(begin, nextId, transaction));
    if (begin.message().hasBusinessKey()) {
      keyedBegins.proposeKey(begin.message().getBusinessKey());
    }
    begin.idListener().accept(nextId);
  }

  private void replyWithId(Request request, long transactionId) {
    request.reply(
        Reply.newBuilder()
            .setTransactionId(transactionId)
            .setTransactionSignature(
                signer.computeSignature(transactionId, context.state.getFormatVersion())));
  }

  private void finishBegin(
      BeginAdmission.PendingBegin begin, long expectedId, Transaction transaction) {
    if (expectedId != NO_TRANSACTION_ID && expectedId != transaction.getId()) {
      throw new IllegalStateException(
          "A begin has got the id %s instead of %s"
              .formatted(
                  TransactionIds.format(transaction.getId()), TransactionIds.format(expectedId)));
    }
    isNextSequenceKnown = true;
    if (begin.message().getTransactionToken() != 0) {
      transactionIdsByToken.put(transaction.getInitiatorToken(), transaction.getId());
    }
    unappliedBeginCount--;
    admission.recordLoggedBegin(transaction);
    context.counters.increment(Counter.TRANSACTIONS_BEGUN);
    replyWithId(begin.request(), transaction.getId());
    // Most transactions end before this first check, so long timeouts cost no memory for them.
    deadlines.add(
        transaction.getId(),
        Math.min(transaction.getDeadlineMs(), transaction.getBeginMs() + FIRST_DEADLINE_CHECK_MS));
  }

  private void proposeDecide(Request request, Decide command) {
    context.proposals.addDecide(
        command, outcome -> finishDecide(request, command.getTransactionId(), outcome));
  }

  private void finishDecide(Request request, long transactionId, Status outcome) {
    if (outcome == Status.UNDECIDED) {
      commitsAwaitingVotes.computeIfAbsent(transactionId, _ -> new ArrayList<>(1)).add(request);
      Transaction transaction = requireNonNull(table.find(transactionId));
      if (transaction.getPhase() == Transaction.Phase.CLOSING) {
        request.session().stopAwaitingReply(request.id());
        deadlines.add(transactionId, transaction.getDeadlineMs());
        voteRequests.addClosingTransaction(transactionId);
      }
    } else {
      replyWithOutcome(request, transactionId);
    }
  }

  /** A query can overtake the expiry of a transaction, so an overdue one is decided first. */
  private void answerQuery(Request request, long transactionId) {
    context.updateTime();
    if (table.find(transactionId) instanceof Transaction open
        && !open.isDecided()
        && open.getDeadlineMs() <= context.nowMs) {
      proposeDecide(
          request,
          Decide.newBuilder()
              .setTransactionId(transactionId)
              .setRollbackCause(RollbackCause.TIMED_OUT_VALUE)
              .build());
    } else {
      replyWithOutcome(request, transactionId);
    }
  }

  private void expireTransactions() {
    while (deadlines.hasDue(context.nowMs)) {
      long transactionId = deadlines.removeNext();
      if (table.find(transactionId) instanceof Transaction open && !open.isDecided()) {
        if (open.getDeadlineMs() > context.nowMs) {
          deadlines.add(transactionId, open.getDeadlineMs());
        } else {
          context.proposals.add().addExpiredTransactionIds(transactionId);
          if (!expiryBudget.tryConsume(context.nowMs)) {
            return;
          }
        }
      }
    }
  }

  /** A commit of an id that is not issued yet could be applied after another client's begin. */
  private boolean mayCommit(DecideRequest commit) {
    return table.find(commit.getTransactionId()) instanceof Transaction transaction
        ? transaction.getInitiatorToken() == commit.getInitiatorToken()
        : TransactionIds.getSequence(commit.getTransactionId()) < table.getNextSequence();
  }

  private boolean checkCoveredBranches(Request request, int idCount) {
    boolean isValid = idCount % 2 == 0 && idCount / 2 <= Limits.MAX_COVERED_BRANCH_COUNT;
    if (!isValid) {
      request.refuse(
          Status.INVALID_REQUEST,
          "covered_branches has %d ids; it must have up to %d pairs"
              .formatted(idCount, Limits.MAX_COVERED_BRANCH_COUNT));
    }
    return isValid;
  }

  private boolean checkIsHome(Request request, long transactionId) {
    boolean isHome = TransactionIds.getGroupId(transactionId) == context.groupId;
    if (!isHome) {
      request.refuse(
          Status.INVALID_REQUEST,
          "Group %d is not the home of transaction %s"
              .formatted(context.groupId, TransactionIds.format(transactionId)));
    }
    return isHome;
  }

  /** Answers from applied state, so a client learns an outcome only from the log (R9). */
  private void replyWithOutcome(Request request, long transactionId) {
    Reply.Builder reply = Reply.newBuilder().setStatus(table.getOutcome(transactionId));
    if (reply.getStatus() == Status.ROLLED_BACK
        && table.find(transactionId) instanceof Transaction transaction) {
      reply.setRollbackCause(transaction.getRollbackCause());
    }
    request.reply(reply);
  }

  private void countDecision(Transaction transaction) {
    if (transaction.getPhase() == Transaction.Phase.COMMITTED) {
      context.counters.increment(Counter.TRANSACTIONS_COMMITTED);
      context.counters.recordCommitDuration(table.getTimeMs() - transaction.getBeginMs());
    } else {
      context.counters.increment(Counter.TRANSACTIONS_ROLLED_BACK);
      if (table.getTimeMs() >= transaction.getDeadlineMs()) {
        context.counters.increment(Counter.TRANSACTIONS_TIMED_OUT);
      }
    }
  }
}
