package dev.quorate.client;

import dev.quorate.protocol.LockKey;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;

/**
 * The keys and marks that a branch needs, and the completed reads to validate in the same round.
 * Any part may be empty. The collections are copied when the request is passed to a {@link Branch}.
 *
 * @param declarationsVersion that of the {@link LoggedDeclarations} from which the keys were
 *     computed. If present, the request is declined under any other version, even with a wait, and
 *     may be declined during a change if it has no wait
 * @param amounts granted with the keys; see {@link AcquireResult#getMargin}
 * @param additionColumn empty, or a column to which the write only adds. If the request waits,
 *     operators are told that it could be reservable
 * @param isReplayable whether a {@link WriterPause} declines the request if it has no wait, instead
 *     of deferring it
 */
public record LockRequest(
    Collection<LockKey> writeKeys,
    Collection<LockKey> reservationKeys,
    Collection<Mark> marks,
    List<ReadSet> reads,
    OptionalLong declarationsVersion,
    List<EscrowAmount> amounts,
    WaitKind waitKind,
    String additionColumn,
    boolean isReplayable) {
  /** How a request with a lock wait behaves. */
  public enum WaitKind {
    ORDINARY,
    /**
     * For one amount that is held already: waits for holders of opposite amounts that were granted
     * earlier, and omits later amounts from its margin. Repeat it until the margin is small enough.
     */
    EARLIER_AMOUNTS,
    /**
     * The same for an amount that moves the counter toward the bound that its margin would pass. It
     * fails with {@link ErrorCode#LOCK_QUEUE_FULL} if many additions of the counter already wait.
     */
    EARLIER_AMOUNTS_TOWARD_BOUND,
    /** In a deadlock, it fails instead of any other request. */
    PREFERRED_VICTIM
  }

  /** Creates a request with {@code amounts} that it does not hold yet. */
  public LockRequest(
      Collection<LockKey> writeKeys,
      Collection<LockKey> reservationKeys,
      Collection<Mark> marks,
      List<ReadSet> reads,
      OptionalLong declarationsVersion,
      List<EscrowAmount> amounts) {
    this(
        writeKeys,
        reservationKeys,
        marks,
        reads,
        declarationsVersion,
        amounts,
        WaitKind.ORDINARY,
        "");
  }

  /** Creates a request that is not replayable. */
  public LockRequest(
      Collection<LockKey> writeKeys,
      Collection<LockKey> reservationKeys,
      Collection<Mark> marks,
      List<ReadSet> reads,
      OptionalLong declarationsVersion,
      List<EscrowAmount> amounts,
      WaitKind waitKind,
      String additionColumn) {
    this(
        writeKeys,
        reservationKeys,
        marks,
        reads,
        declarationsVersion,
        amounts,
        waitKind,
        additionColumn,
        /* isReplayable= */ false);
  }

  public LockRequest toReplayable() {
    return new LockRequest(
        writeKeys,
        reservationKeys,
        marks,
        reads,
        declarationsVersion,
        amounts,
        waitKind,
        additionColumn,
        /* isReplayable= */ true);
  }

  /** Creates a request without amounts. */
  public LockRequest(
      Collection<LockKey> writeKeys,
      Collection<LockKey> reservationKeys,
      Collection<Mark> marks,
      List<ReadSet> reads,
      OptionalLong declarationsVersion) {
    this(writeKeys, reservationKeys, marks, reads, declarationsVersion, List.of());
  }

  /** Creates a request that is independent of the resource's declarations. */
  public LockRequest(
      Collection<LockKey> writeKeys,
      Collection<LockKey> reservationKeys,
      Collection<Mark> marks,
      List<ReadSet> reads) {
    this(writeKeys, reservationKeys, marks, reads, OptionalLong.empty());
  }

  /**
   * Returns the request that waits for {@link WaitKind#EARLIER_AMOUNTS} for the granted {@code
   * amount}, or for {@link WaitKind#EARLIER_AMOUNTS_TOWARD_BOUND} if it {@code approachesBound}.
   */
  public static LockRequest forEarlierAmounts(EscrowAmount amount, boolean approachesBound) {
    return new LockRequest(
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        OptionalLong.empty(),
        List.of(amount),
        approachesBound ? WaitKind.EARLIER_AMOUNTS_TOWARD_BOUND : WaitKind.EARLIER_AMOUNTS,
        "");
  }
}
