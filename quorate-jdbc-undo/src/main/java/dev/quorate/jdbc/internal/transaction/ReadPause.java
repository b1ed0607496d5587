package dev.quorate.jdbc.internal.transaction;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.quorate.client.ReadKey;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.WriterPause;
import dev.quorate.client.internal.participant.FutureWaits;
import java.time.Duration;
import java.util.Collection;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Pauses the new writers of what one statement reads, after its runs have kept meeting writers
 * (V12). The next run is validated as usual, so a pause only makes it succeed.
 */
public final class ReadPause implements AutoCloseable {
  /** Bounds the wait for the start of a pause, which deadlock detection does not see. */
  private static final Duration MAX_QUEUE_TIME = Duration.ofSeconds(1);

  /** The time after which the coordinator ends a pause by itself. */
  private static final Duration MAX_HOLD_TIME = Duration.ofSeconds(1);

  private static final int MAX_KEY_COUNT = 1_000;

  private final Participant participant;
  private @Nullable WriterPause pause;
  private long endNanos;

  public ReadPause(Participant participant) {
    this.participant = participant;
  }

  /** Returns whether the writers are probably still paused. */
  public boolean isActive() {
    return pause != null && System.nanoTime() - endNanos < 0;
  }

  /**
   * Returns once {@code keys} have no undecided writer, or no pause is possible within {@code
   * timeoutNanos}. The caller must hold no database lock.
   *
   * @param locks those of the caller's local transaction, whose ticket the pause ignores
   */
  void awaitPause(Collection<ReadKey> keys, @Nullable GlobalLocks locks, long timeoutNanos) {
    close();
    TransactionContext ticket = locks == null ? null : locks.findTicket();
    TransactionContext context = ticket == null ? TransactionContext.getCurrent() : ticket;
    WriterPause requested =
        participant
            .resource()
            .pauseWriters(
                context != null && context.hasId() ? context : null,
                keys.size() > MAX_KEY_COUNT ? Set.of(ReadKey.EVERY_WRITER) : keys,
                MAX_QUEUE_TIME);
    pause = requested;
    boolean isPaused = false;
    try {
      isPaused = FutureWaits.getResult(requested.getResult(), timeoutNanos, NANOSECONDS);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException | TimeoutException unanswered) {
      // The statement continues without a pause, and its validation reports any refusal.
    }
    endNanos = System.nanoTime() + MAX_HOLD_TIME.toNanos();
    if (!isPaused) {
      close();
    }
  }

  @Override
  public void close() {
    if (pause != null) {
      pause.close();
      pause = null;
    }
  }
}
