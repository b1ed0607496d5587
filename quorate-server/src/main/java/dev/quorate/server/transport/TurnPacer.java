package dev.quorate.server.transport;

import io.netty.channel.ManualIoEventLoop;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Decides when the next turn of an {@link EventLoop} starts. With nearby peers a wake-up costs more
 * than a packet, so a busy loop polls. Between machines a packet costs more than a wait that is
 * small beside the round trip, so input accumulates. See journal/pacing.md and
 * journal/network-batching.md.
 */
final class TurnPacer {
  private static final long WAIT_FOR_INPUT = 0;
  private static final long DO_NOT_WAIT = -1;

  /** Waking a thread costs about this much, so a busy loop polls for as long before it sleeps. */
  private static final long POLL_NANOS = 100_000;

  /** A loop that last waited longer than this is idle, and sleeps at once. */
  private static final long MAX_BUSY_WAIT_NANOS = 1_000_000;

  private static final int TURNS_PER_ROUND_TRIP = 4;
  private static final long MAX_TURN_INTERVAL_NANOS = 1_000_000;

  private final ManualIoEventLoop nettyLoop;
  private final BooleanSupplier isStopping;
  private long minRoundTripNanos = Long.MAX_VALUE;
  private long turnIntervalNanos;
  private long turnStartNanos = System.nanoTime();
  private boolean isBusy;
  private boolean isOutputPending;

  TurnPacer(ManualIoEventLoop nettyLoop, BooleanSupplier isStopping) {
    this.nettyLoop = nettyLoop;
    this.isStopping = isStopping;
  }

  /** Records the round trip to a peer. The shortest one sets the interval between turns. */
  void recordRoundTrip(long roundTripNanos) {
    minRoundTripNanos = Math.min(minRoundTripNanos, roundTripNanos);
    turnIntervalNanos = Math.min(minRoundTripNanos / TURNS_PER_ROUND_TRIP, MAX_TURN_INTERVAL_NANOS);
  }

  long getRoundTripNanos() {
    return minRoundTripNanos;
  }

  /** While output is pending, a turn follows each interval even if no input has accumulated. */
  void setOutputPending(boolean isPending) {
    isOutputPending = isPending;
  }

  /** Returns whether the loop leaves an interval between its turns. */
  boolean isAccumulatingInput() {
    return turnIntervalNanos > POLL_NANOS;
  }

  /** Handles the ready sockets and tasks. Unless {@code hasWork}, it first waits for some. */
  void handleInput(boolean hasWork) {
    if (hasWork) {
      nettyLoop.run(DO_NOT_WAIT);
    } else if (isAccumulatingInput()) {
      accumulateInput();
    } else {
      pollForInput();
    }
  }

  private void pollForInput() {
    long startNanos = System.nanoTime();
    while (isBusy && System.nanoTime() - startNanos < POLL_NANOS) {
      if (nettyLoop.run(DO_NOT_WAIT) > 0) {
        return;
      }
    }
    awaitInput();
    isBusy = System.nanoTime() - startNanos < MAX_BUSY_WAIT_NANOS;
  }

  private void accumulateInput() {
    LockSupport.parkNanos(turnStartNanos + turnIntervalNanos - System.nanoTime());
    turnStartNanos = System.nanoTime();
    if (nettyLoop.run(DO_NOT_WAIT) == 0 && !isOutputPending) {
      awaitInput();
      turnStartNanos = System.nanoTime();
    }
  }

  /** A poll may have consumed the wake-up that announced the stop. */
  private void awaitInput() {
    if (!isStopping.getAsBoolean()) {
      nettyLoop.run(WAIT_FOR_INPUT);
    }
  }
}
