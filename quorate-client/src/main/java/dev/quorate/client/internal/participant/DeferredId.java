package dev.quorate.client.internal.participant;

import dev.quorate.client.QuorateException;
import dev.quorate.protocol.TransactionHeader;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The id of a transaction whose begin waits for the first request that needs it. Thread-safe. */
public interface DeferredId {
  /** Returns null until a group has logged the begin. */
  @Nullable TransactionHeader findHeader();

  /**
   * Sends the begin unless it is sent, and blocks for its reply.
   *
   * @throws QuorateException if no group has accepted it, or the transaction has ended without it
   */
  TransactionHeader awaitHeader();

  /** Returns why no group has accepted the begin, or null. That is final. */
  @Nullable QuorateException findRefusal();

  /** Returns an upper bound of the transaction's deadline, in {@link System#nanoTime}. */
  long getDeadlineNanos();

  /**
   * Passes the id to {@code action}: now, or on the event loop before any other thread gets it.
   * Never calls it if the transaction does not begin.
   */
  void runWhenBegun(LongConsumer action);
}
