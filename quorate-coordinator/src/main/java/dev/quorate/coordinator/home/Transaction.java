package dev.quorate.coordinator.home;

import static java.util.Objects.requireNonNull;

import dev.quorate.protocol.BranchIds;
import dev.quorate.protocol.wire.RollbackCause;
import dev.quorate.protocol.wire.Vote;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A transaction from its begin until every resource group has logged its outcome. Only its {@link
 * TransactionTable} changes it, and never after a snapshot has captured it.
 *
 * <p>The members are words of one array. Every command searches them, and an object per member
 * would cost a cache miss each.
 */
public final class Transaction {
  /** The receipted branch count of a transaction whose initiator has reported none. */
  public static final int NO_RECEIPTS = -1;

  private static final int BRANCH_ID = 0;
  private static final int RESOURCE_ID = 1;
  private static final int GROUP_ID_AND_VOTE = 2;
  private static final int WORDS_PER_MEMBER = 3;
  private static final int INITIAL_MEMBER_CAPACITY = 5;
  private static final int OVERHEAD_BYTES = 128;

  private final long id;
  private final long initiatorToken;
  private final long beginMs;
  private long deadlineMs;
  private Phase phase;
  private RollbackCause rollbackCause;
  private long[] memberWords = new long[INITIAL_MEMBER_CAPACITY * WORDS_PER_MEMBER];
  private int memberCount;
  private int voteCount;
  private boolean hasAllMembers;
  private int receiptedBranchCount = NO_RECEIPTS;

  /** That of the commit request, or 0. */
  private long impliedIdSum;

  /** Sorted, and never modified. Null unless the commit request has {@code lists_executions}. */
  private long @Nullable [] receiptedExecutionKeys;

  /** The number of snapshots that the table had captured when it stored this object. */
  int snapshotCount;

  public enum Phase {
    OPEN,
    /** Commit was requested. No branch can join, and a vote or a scan report is still missing. */
    CLOSING,
    /** The log has the decision to commit. It counts if a majority saved it in time (R12). */
    COMMITTING,
    COMMITTED,
    ROLLED_BACK
  }

  /** Creates a transaction without members. */
  Transaction(
      long id,
      long initiatorToken,
      long beginMs,
      long deadlineMs,
      Phase phase,
      RollbackCause rollbackCause) {
    this.id = id;
    this.initiatorToken = initiatorToken;
    this.beginMs = beginMs;
    this.deadlineMs = deadlineMs;
    this.phase = phase;
    this.rollbackCause = rollbackCause;
  }

  /** Creates a transaction that was read from a snapshot. */
  public Transaction(
      long id,
      long initiatorToken,
      long beginMs,
      long deadlineMs,
      Phase phase,
      RollbackCause rollbackCause,
      List<Member> members,
      boolean hasAllMembers,
      int receiptedBranchCount,
      long impliedIdSum,
      @Nullable List<Long> receiptedExecutionKeys) {
    this(id, initiatorToken, beginMs, deadlineMs, phase, rollbackCause);
    members.forEach(this::addMember);
    this.hasAllMembers = hasAllMembers;
    this.receiptedBranchCount = receiptedBranchCount;
    this.impliedIdSum = impliedIdSum;
    setReceiptedExecutionKeys(receiptedExecutionKeys);
  }

  public long getId() {
    return id;
  }

  /** Returns the secret that a commit request must present. */
  public long getInitiatorToken() {
    return initiatorToken;
  }

  public long getBeginMs() {
    return beginMs;
  }

  public long getDeadlineMs() {
    return deadlineMs;
  }

  public Phase getPhase() {
    return phase;
  }

  public RollbackCause getRollbackCause() {
    return rollbackCause;
  }

  public boolean isDecided() {
    return phase == Phase.COMMITTED || phase == Phase.ROLLED_BACK;
  }

  /** Returns whether a request or a vote can still affect the outcome. */
  boolean isAwaitingDecision() {
    return phase == Phase.OPEN || phase == Phase.CLOSING;
  }

  /** Returns false while release 0.2 may have accepted members that the log lacks (M2). */
  public boolean hasAllMembers() {
    return hasAllMembers;
  }

  /** Returns the count in the commit request, or {@link #NO_RECEIPTS}. */
  public int getReceiptedBranchCount() {
    return receiptedBranchCount;
  }

  public long getImpliedIdSum() {
    return impliedIdSum;
  }

  public @Nullable List<Long> listReceiptedExecutionKeys() {
    return receiptedExecutionKeys == null
        ? null
        : Arrays.stream(receiptedExecutionKeys).boxed().toList();
  }

  public int getMemberCount() {
    return memberCount;
  }

  public Member getMember(int index) {
    int offset = index * WORDS_PER_MEMBER;
    long groupIdAndVote = memberWords[offset + GROUP_ID_AND_VOTE];
    return new Member(
        getMemberGroupId(index),
        memberWords[offset + RESOURCE_ID],
        memberWords[offset + BRANCH_ID],
        requireNonNull(Vote.forNumber((int) groupIdAndVote)));
  }

  public List<Member> listMembers() {
    return IntStream.range(0, memberCount).mapToObj(this::getMember).toList();
  }

  /** Returns the index of the first member in the resource, or -1. */
  public int findFirstMemberIn(long resourceId) {
    return findFirstMember(RESOURCE_ID, resourceId);
  }

  public int getMemberGroupId(int index) {
    return (int) (memberWords[index * WORDS_PER_MEMBER + GROUP_ID_AND_VOTE] >>> Integer.SIZE);
  }

  public long getMemberResourceId(int index) {
    return memberWords[index * WORDS_PER_MEMBER + RESOURCE_ID];
  }

  /** Loads the cache lines of a usual transaction, and returns an arbitrary value. */
  long prefetchMembers() {
    return id
        + snapshotCount
        + memberWords[0]
        + memberWords[7]
        + memberWords[INITIAL_MEMBER_CAPACITY * WORDS_PER_MEMBER - 1];
  }

  public boolean isFirstInResource(int index) {
    return findFirstMemberIn(memberWords[index * WORDS_PER_MEMBER + RESOURCE_ID]) == index;
  }

  /** Returns the index of a branch of the initiator in the resource, or -1. */
  int findInitiatorMemberIn(long resourceId) {
    for (int index = 0; index < memberCount; index++) {
      if (memberWords[index * WORDS_PER_MEMBER + RESOURCE_ID] == resourceId
          && !BranchIds.isReceipted(getBranchId(index))) {
        return index;
      }
    }
    return -1;
  }

  /** Returns the index of the member, or -1. */
  int findMember(long branchId) {
    return findFirstMember(BRANCH_ID, branchId);
  }

  /** Returns whether every member has voted, or the commit request implies its vote (M4). */
  boolean hasAllVotes() {
    return hasAllMembers
        && (voteCount == memberCount || (impliedIdSum != 0 && impliedIdSum == sumImpliableIds()));
  }

  boolean hasVoted(int index) {
    return getVoteNumber(index) != Vote.VOTE_UNSPECIFIED_VALUE;
  }

  /** Includes the entries for this transaction in its table and in the leader's deadline queue. */
  int estimateSizeBytes() {
    int keyCount = receiptedExecutionKeys == null ? 0 : receiptedExecutionKeys.length;
    return OVERHEAD_BYTES + (memberWords.length + keyCount) * Long.BYTES;
  }

  Transaction copy() {
    Transaction copy =
        new Transaction(id, initiatorToken, beginMs, deadlineMs, phase, rollbackCause);
    copy.memberWords = memberWords.clone();
    copy.memberCount = memberCount;
    copy.voteCount = voteCount;
    copy.hasAllMembers = hasAllMembers;
    copy.receiptedBranchCount = receiptedBranchCount;
    copy.impliedIdSum = impliedIdSum;
    copy.receiptedExecutionKeys = receiptedExecutionKeys;
    return copy;
  }

  void setReceipts(int receiptedBranchCount, long impliedIdSum) {
    this.receiptedBranchCount = receiptedBranchCount;
    this.impliedIdSum = impliedIdSum;
  }

  void setReceiptedExecutionKeys(@Nullable List<Long> executionKeys) {
    receiptedExecutionKeys =
        executionKeys == null
            ? null
            : executionKeys.isEmpty()
                ? LongArrays.EMPTY_ARRAY
                : executionKeys.stream().mapToLong(Long::longValue).sorted().toArray();
  }

  /** Every branch in a receipt is a member, so equal counts mean equal sets (R13). */
  boolean matchesReceipts() {
    if (receiptedBranchCount == NO_RECEIPTS) {
      return true;
    }
    int preparedCount = 0;
    boolean hasLegacyId = false;
    for (int index = 0; index < memberCount; index++) {
      if (getVoteNumber(index) != Vote.READ_ONLY_VALUE
          && BranchIds.isReceipted(getBranchId(index))) {
        preparedCount++;
      }
      hasLegacyId |= LegacyCallIds.isLegacyId(getBranchId(index));
    }
    return preparedCount == receiptedBranchCount && !(hasLegacyId && hasRepeatedLegacyCall());
  }

  private boolean hasRepeatedLegacyCall() {
    List<Member> members = listMembers();
    return LegacyCallIds.hasRepeatedExecution(
        members.stream().mapToLong(Member::branchId).toArray(),
        members.stream()
            .filter(member -> member.vote() != Vote.READ_ONLY)
            .mapToLong(Member::branchId)
            .toArray(),
        receiptedExecutionKeys);
  }

  void markMembersComplete() {
    hasAllMembers = true;
  }

  void addMember(Member member) {
    addMember(member.groupId(), member.resourceId(), member.branchId());
    if (member.hasVoted()) {
      recordVote(memberCount - 1, member.vote());
    }
  }

  void addMember(int groupId, long resourceId, long branchId) {
    int offset = memberCount++ * WORDS_PER_MEMBER;
    if (offset == memberWords.length) {
      memberWords = Arrays.copyOf(memberWords, 2 * offset);
    }
    memberWords[offset + BRANCH_ID] = branchId;
    memberWords[offset + RESOURCE_ID] = resourceId;
    memberWords[offset + GROUP_ID_AND_VOTE] = (long) groupId << Integer.SIZE;
  }

  /** Records the vote of the member at {@code index}, which has not voted yet. */
  void recordVote(int index, Vote vote) {
    memberWords[index * WORDS_PER_MEMBER + GROUP_ID_AND_VOTE] |= vote.getNumber();
    voteCount++;
  }

  void markClosing(long voteDeadlineMs) {
    deadlineMs = Math.min(deadlineMs, voteDeadlineMs);
    phase = Phase.CLOSING;
  }

  void markCommitting() {
    phase = Phase.COMMITTING;
  }

  void markCommitted() {
    phase = Phase.COMMITTED;
  }

  void markRolledBack(RollbackCause cause) {
    phase = Phase.ROLLED_BACK;
    rollbackCause = cause;
  }

  private int getVoteNumber(int index) {
    return (int) memberWords[index * WORDS_PER_MEMBER + GROUP_ID_AND_VOTE];
  }

  private long getBranchId(int index) {
    return memberWords[index * WORDS_PER_MEMBER + BRANCH_ID];
  }

  /** Ids are unpredictable, so an equal sum means that the receipts cover exactly these members. */
  private long sumImpliableIds() {
    long sum = 0;
    for (int index = 0; index < memberCount; index++) {
      if (!hasVoted(index) || getVoteNumber(index) == Vote.PREPARED_IMPLIED_VALUE) {
        sum += getBranchId(index);
      }
    }
    return sum;
  }

  private int findFirstMember(int field, long value) {
    for (int index = 0; index < memberCount; index++) {
      if (memberWords[index * WORDS_PER_MEMBER + field] == value) {
        return index;
      }
    }
    return -1;
  }
}
