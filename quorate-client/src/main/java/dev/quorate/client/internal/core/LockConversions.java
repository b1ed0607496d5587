package dev.quorate.client.internal.core;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.quorate.client.ClientConfig;
import dev.quorate.client.EscrowAmount;
import dev.quorate.client.EscrowRange;
import dev.quorate.client.ReadKey;
import dev.quorate.client.ReadSet;
import dev.quorate.client.ReadStatus;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.wire.Read;
import dev.quorate.protocol.wire.ReadResult;
import dev.quorate.protocol.wire.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Maps the parts that acquires and checks share between the public API and wire messages. */
final class LockConversions {
  static final int NO_WAIT = 0;

  private LockConversions() {}

  static int convertWaitToMs(String parameterName, Duration wait) {
    return wait.isZero() ? NO_WAIT : ClientConfig.convertTimeoutToMs(parameterName, wait);
  }

  /** Returns the wait of a request that is sent, or repeated, after {@code elapsedNanos}. */
  static int computeRemainingWaitMs(int waitMs, long elapsedNanos) {
    return waitMs == NO_WAIT
        ? NO_WAIT
        : (int) Math.max(1, waitMs - NANOSECONDS.toMillis(elapsedNanos));
  }

  /**
   * Converts the reads of one request. Their related keys count toward a node's limit on a frame,
   * so the reads beyond {@link Limits#MAX_KEY_COUNT} of those become continuations (V11).
   */
  static List<Read> convertReads(List<ReadSet> reads) {
    List<Read> messages = new ArrayList<>(reads.size());
    long relatedKeyCount = 0;
    for (ReadSet read : reads) {
      relatedKeyCount += read.relatedKeys().size();
      messages.add(
          convertRead(
              read, relatedKeyCount <= Limits.MAX_KEY_COUNT || read.relatedKeys().isEmpty()));
    }
    return messages;
  }

  private static Read convertRead(ReadSet read, boolean listsRelatedKeys) {
    Read.Builder message =
        Read.newBuilder()
            .setPosition(read.position())
            .setCheckpoint(read.replicaCheckpoint())
            .setRejectsIntermediateState(true)
            .setMaxGrantIndex(read.maxGrantIndex())
            .setIsContinuation(read.isContinuation() || !listsRelatedKeys);
    for (ReadKey key : read.keys()) {
      if (key instanceof ReadKey.WriteLock lock) {
        message.addLockKeys(lock.key().encoded());
      } else {
        message.addMarkPatterns(((ReadKey.MarkPattern) key).pattern());
      }
    }
    for (ReadKey key : listsRelatedKeys ? read.relatedKeys() : List.<ReadKey>of()) {
      if (key instanceof ReadKey.WriteLock lock) {
        message.addRelatedLockKeys(lock.key().encoded());
      } else {
        message.addRelatedPatterns(((ReadKey.MarkPattern) key).pattern());
      }
    }
    return message.build();
  }

  static List<EscrowRange> convertRanges(Reply reply) {
    return reply.getEscrowMinValuesCount() == 0
        ? List.of()
        : IntStream.range(0, reply.getEscrowMinValuesCount())
            .mapToObj(
                index ->
                    new EscrowRange(
                        reply.getEscrowMinValues(index), reply.getEscrowMaxValues(index)))
            .toList();
  }

  static dev.quorate.protocol.wire.EscrowAmount convertAmount(EscrowAmount amount) {
    var message = dev.quorate.protocol.wire.EscrowAmount.newBuilder();
    if (!amount.range().equals(EscrowRange.ALL)) {
      message.setMinValue(amount.range().minValue()).setMaxValue(amount.range().maxValue());
    }
    return message
        .setId(amount.id())
        .setKey(amount.key())
        .setDebit(amount.debit())
        .setCredit(amount.credit())
        .build();
  }

  static List<ReadStatus> convertReadResults(Reply reply, int readCount) {
    return reply.getReadResultsCount() == 0
        ? Collections.nCopies(readCount, ReadStatus.VALID)
        : reply.getReadResultsList().stream().map(LockConversions::convertReadResult).toList();
  }

  private static ReadStatus convertReadResult(ReadResult result) {
    return switch (result) {
      case READ_VALID -> ReadStatus.VALID;
      case READ_UNDECIDED -> ReadStatus.UNDECIDED;
      case READ_STALE -> ReadStatus.STALE;
      case READ_STALE_AFTER_OTHER_BRANCH, UNRECOGNIZED -> ReadStatus.STALE_AFTER_OTHER_BRANCH;
    };
  }
}
