package dev.quorate.coordinator.resource;

import dev.quorate.coordinator.collection.LongTable;
import dev.quorate.coordinator.command.Acquire;
import dev.quorate.coordinator.resource.Participation.Open;
import java.util.Arrays;
import java.util.function.Supplier;

/**
 * The open participations of one resource that have only a few write locks and marks, and have
 * never waited. Each is a slot of one array, so that the usual one costs no object and one cache
 * line from its grant to its commit. Any other event first converts it to an {@link Open}, and no
 * result depends on the form. See journal/decisions/coordinator/compact-participations.md.
 *
 * <p>A slot has the time of the first grant, its used length, and its grants. A grant is a word
 * with its log index and two counts, its branch id, its new write keys and its new marks.
 */
final class CompactParticipations {
  static final int NO_SLOT = 0;

  /** Bounds the work of capturing a snapshot, and of indexing the marks. */
  static final int MAX_COUNT = 4_096;

  /** An odd number of cache lines, so that the slots' first lines spread over all cache sets. */
  private static final int SLOT_LENGTH = 24;

  private static final int FIRST_GRANT_MS = 0;

  /** In a free slot, this word is the next free slot. */
  private static final int USED_LENGTH = 1;

  private static final int HEADER_LENGTH = 2;
  private static final int GRANT_HEADER_LENGTH = 2;
  private static final int COUNT_BITS = 5;
  private static final int COUNT_MASK = (1 << COUNT_BITS) - 1;

  /** Keeps 0 from being a slot. */
  private static final int FIRST_SLOT = 1;

  private static final int INITIAL_CAPACITY = 4;
  private static final int MAX_RETAINED_CAPACITY = 32;

  private final LongTable slotsByTransactionId;
  private long[] words = LongArraySets.EMPTY;

  /** The last freed slot is reused first, because it is still in the cache. */
  private int freeSlot = NO_SLOT;

  private int endOffset = FIRST_SLOT;
  private int markCount;
  private int maxCount = MAX_COUNT;

  CompactParticipations() {
    this(new LongTable());
  }

  private CompactParticipations(LongTable slotsByTransactionId) {
    this.slotsByTransactionId = slotsByTransactionId;
  }

  /** Lets a test compare the results with those of a resource that has only objects. */
  void setMaxCount(int maxCount) {
    this.maxCount = maxCount;
  }

  int getCount() {
    return slotsByTransactionId.getSize();
  }

  int getMarkCount() {
    return markCount;
  }

  long estimateUnusedBytes() {
    return Long.BYTES * (words.length - (long) SLOT_LENGTH * getCount());
  }

  int findSlot(long transactionId) {
    return (int) slotsByTransactionId.getValue(transactionId);
  }

  long prefetchSlotIndex(long transactionId) {
    return slotsByTransactionId.prefetchKey(transactionId);
  }

  long prefetchSlot(long transactionId) {
    int slot = findSlot(transactionId);
    return slot == NO_SLOT
        ? 0
        : words[slot] + words[slot + HEADER_LENGTH + GRANT_HEADER_LENGTH + 1];
  }

  /** Returns the first key or mark of the transaction's slot, or any other word. */
  long readFirstKey(long transactionId) {
    int slot = findSlot(transactionId);
    return slot == NO_SLOT ? 0 : words[slot + HEADER_LENGTH + GRANT_HEADER_LENGTH];
  }

  long[] copyTransactionIds() {
    return slotsByTransactionId.copyKeys();
  }

  /** Copies two arrays. Any thread can then convert the slots, which takes far longer. */
  Supplier<Object[]> captureParticipations() {
    CompactParticipations copy = new CompactParticipations(slotsByTransactionId.copyTable());
    copy.words = words.clone();
    return () ->
        Arrays.stream(copy.copyTransactionIds())
            .mapToObj(id -> copy.convertToOpen(id, copy.findSlot(id)))
            .toArray();
  }

  long getFirstGrantMs(int slot) {
    return words[slot + FIRST_GRANT_MS];
  }

  /** Returns whether a grant of {@code request} fits {@code slot}, or a new one for NO_SLOT. */
  boolean canAddGrant(int slot, Acquire request) {
    int usedLength = slot == NO_SLOT ? HEADER_LENGTH : (int) words[slot + USED_LENGTH];
    return request.reservationKeys().length == 0
        && request.amounts().isEmpty()
        && request.writeKeys().length + request.marks().length
            <= SLOT_LENGTH - usedLength - GRANT_HEADER_LENGTH
        && (slot != NO_SLOT || getCount() < maxCount);
  }

  /** Returns a slot without grants. The caller must add one. */
  int addSlot(long transactionId, long timeMs) {
    int slot = freeSlot;
    if (slot != NO_SLOT) {
      freeSlot = (int) words[slot + USED_LENGTH];
    } else {
      slot = endOffset;
      endOffset += SLOT_LENGTH;
      if (endOffset > words.length) {
        int capacity = Math.max(INITIAL_CAPACITY, 2 * getCount());
        words = Arrays.copyOf(words, FIRST_SLOT + SLOT_LENGTH * capacity);
      }
    }
    words[slot + FIRST_GRANT_MS] = timeMs;
    words[slot + USED_LENGTH] = HEADER_LENGTH;
    slotsByTransactionId.putValue(transactionId, slot);
    return slot;
  }

  /** Adds a grant in the entry {@code index}, and returns those of {@code marks} that are new. */
  long[] addGrant(int slot, long index, long branchId, long[] newWriteKeys, long[] marks) {
    int grant = getEndOffset(slot);
    int marksOffset = grant + GRANT_HEADER_LENGTH + newWriteKeys.length;
    words[grant + 1] = branchId;
    for (int keyIndex = 0; keyIndex < newWriteKeys.length; keyIndex++) {
      words[grant + GRANT_HEADER_LENGTH + keyIndex] = newWriteKeys[keyIndex];
    }
    int end = marksOffset;
    for (long mark : marks) {
      if (!hasMark(slot, mark) && !containsWord(marksOffset, end, mark)) {
        words[end++] = mark;
      }
    }
    int newMarkCount = end - marksOffset;
    words[grant] = (((index << COUNT_BITS) | newWriteKeys.length) << COUNT_BITS) | newMarkCount;
    words[slot + USED_LENGTH] = (long) end - slot;
    markCount += newMarkCount;
    return newMarkCount == marks.length ? marks : copyWords(marksOffset, end);
  }

  boolean hasMark(int slot, long mark) {
    for (int grant = slot + HEADER_LENGTH; grant < getEndOffset(slot); grant = skipGrant(grant)) {
      if (containsWord(getMarksOffset(grant), skipGrant(grant), mark)) {
        return true;
      }
    }
    return false;
  }

  boolean hasBranch(int slot, long branchId) {
    for (int grant = slot + HEADER_LENGTH; grant < getEndOffset(slot); grant = skipGrant(grant)) {
      if (words[grant + 1] == branchId) {
        return true;
      }
    }
    return false;
  }

  boolean hasOtherBranch(int slot, long branchId) {
    for (int grant = slot + HEADER_LENGTH; grant < getEndOffset(slot); grant = skipGrant(grant)) {
      if (words[grant + 1] != branchId) {
        return true;
      }
    }
    return false;
  }

  boolean isAnyKeyAwaited(int slot, WaitQueues queues) {
    for (int grant = slot + HEADER_LENGTH; grant < getEndOffset(slot); grant = skipGrant(grant)) {
      for (int offset = grant + GRANT_HEADER_LENGTH; offset < getMarksOffset(grant); offset++) {
        if (queues.isAwaited(words[offset])) {
          return true;
        }
      }
    }
    return false;
  }

  /** Removes the write keys of {@code slot} from {@code writerByKey}. */
  void removeWriteKeys(int slot, LongTable writerByKey) {
    for (int grant = slot + HEADER_LENGTH; grant < getEndOffset(slot); grant = skipGrant(grant)) {
      for (int offset = grant + GRANT_HEADER_LENGTH; offset < getMarksOffset(grant); offset++) {
        writerByKey.removeKey(words[offset]);
      }
    }
  }

  long[] copyMarks(int slot) {
    long[] marks = LongArraySets.EMPTY;
    for (int grant = slot + HEADER_LENGTH; grant < getEndOffset(slot); grant = skipGrant(grant)) {
      marks = LongArraySets.join(marks, copyWords(getMarksOffset(grant), skipGrant(grant)));
    }
    return marks;
  }

  Open convertToOpen(long transactionId, int slot) {
    long[] writeKeys = LongArraySets.EMPTY;
    long[] branchIds = LongArraySets.EMPTY;
    int earlierMarkCount = 0;
    Grant lastGrant = null;
    for (int grant = slot + HEADER_LENGTH; grant < getEndOffset(slot); grant = skipGrant(grant)) {
      if (skipGrant(grant) > grant + GRANT_HEADER_LENGTH) {
        long index = words[grant] >>> (2 * COUNT_BITS);
        lastGrant = new Grant(index, writeKeys.length, 0, earlierMarkCount, lastGrant);
      }
      writeKeys =
          LongArraySets.join(
              writeKeys, copyWords(grant + GRANT_HEADER_LENGTH, getMarksOffset(grant)));
      branchIds = LongArraySets.add(branchIds, words[grant + 1]);
      earlierMarkCount += skipGrant(grant) - getMarksOffset(grant);
    }
    long[] marks = copyMarks(slot);
    return new Open(
        transactionId,
        getFirstGrantMs(slot),
        writeKeys,
        LongArraySets.EMPTY,
        Arrays.equals(marks, Acquire.UNDECLARED_MARKS) ? Acquire.UNDECLARED_MARKS : marks,
        HeldAmount.NONE,
        LongArraySets.EMPTY,
        lastGrant,
        branchIds[0],
        branchIds);
  }

  void removeSlot(long transactionId, int slot) {
    for (int grant = slot + HEADER_LENGTH; grant < getEndOffset(slot); grant = skipGrant(grant)) {
      markCount -= (int) words[grant] & COUNT_MASK;
    }
    slotsByTransactionId.removeKey(transactionId);
    words[slot + USED_LENGTH] = freeSlot;
    freeSlot = slot;
    if (getCount() == 0 && words.length > FIRST_SLOT + SLOT_LENGTH * MAX_RETAINED_CAPACITY) {
      words = LongArraySets.EMPTY;
      freeSlot = NO_SLOT;
      endOffset = FIRST_SLOT;
    }
  }

  private int getEndOffset(int slot) {
    return slot + (int) words[slot + USED_LENGTH];
  }

  private int getMarksOffset(int grant) {
    return grant + GRANT_HEADER_LENGTH + (((int) words[grant] >>> COUNT_BITS) & COUNT_MASK);
  }

  /** Returns the offset after the grant at the offset {@code grant}. */
  private int skipGrant(int grant) {
    return getMarksOffset(grant) + ((int) words[grant] & COUNT_MASK);
  }

  private boolean containsWord(int start, int end, long word) {
    for (int offset = start; offset < end; offset++) {
      if (words[offset] == word) {
        return true;
      }
    }
    return false;
  }

  private long[] copyWords(int start, int end) {
    return start == end ? LongArraySets.EMPTY : Arrays.copyOfRange(words, start, end);
  }
}
