package dev.quorate.jdbc.outbox;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Passes a batch to a publisher in rounds, each with the next event of every key. A broker can
 * refuse one event and accept the next, so two of one key are never in flight together.
 */
record PublisherListener(EventPublisher publisher) implements OutboxBatchListener {
  private static final long MIN_BLOCKING_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  @Override
  public void handleEvents(List<OutboxEvent> events) throws Exception {
    List<List<OutboxEvent>> rounds = new ArrayList<>();
    Map<String, Integer> eventCountsByKey = new HashMap<>();
    for (OutboxEvent event : events) {
      int roundIndex =
          event.key() == null ? 0 : eventCountsByKey.merge(event.key(), 1, Integer::sum) - 1;
      if (roundIndex == rounds.size()) {
        rounds.add(new ArrayList<>());
      }
      rounds.get(roundIndex).add(event);
    }
    Batch batch = new Batch(publisher);
    for (List<OutboxEvent> round : rounds) {
      batch.sendRound(round);
    }
    if (!batch.failuresById.isEmpty()) {
      throw new PartialDeliveryException(batch.deliveredIds, batch.failuresById);
    }
  }

  /** The results so far. An event fails only itself, and holds back the later ones of its key. */
  private static final class Batch {
    final EventPublisher publisher;
    final Set<UUID> deliveredIds = new HashSet<>();
    final Map<UUID, Throwable> failuresById = new HashMap<>();
    final Set<String> failedKeys = new HashSet<>();

    /** A send can block until its timeout, and so would all later ones of its topic. */
    final Map<String, Throwable> blockingFailuresByTopic = new HashMap<>();

    Batch(EventPublisher publisher) {
      this.publisher = publisher;
    }

    void sendRound(List<OutboxEvent> round) throws InterruptedException {
      IdentityHashMap<OutboxEvent, Future<?>> results = new IdentityHashMap<>();
      for (OutboxEvent event : round) {
        if (!failedKeys.contains(event.key())) {
          results.put(event, startSend(event));
        }
      }
      for (Map.Entry<OutboxEvent, Future<?>> result : results.entrySet()) {
        OutboxEvent event = result.getKey();
        Throwable failure = waitForFailure(result.getValue());
        if (failure == null) {
          deliveredIds.add(event.id());
        } else {
          failuresById.put(event.id(), failure);
          if (event.key() != null) {
            failedKeys.add(event.key());
          }
        }
      }
    }

    private Future<?> startSend(OutboxEvent event) throws InterruptedException {
      Throwable earlierFailure = blockingFailuresByTopic.get(event.topic());
      if (earlierFailure != null) {
        return CompletableFuture.failedFuture(earlierFailure);
      }
      long startNanos = System.nanoTime();
      Future<?> result;
      try {
        result = publisher.sendEvent(event);
      } catch (InterruptedException interruption) {
        throw interruption;
      } catch (Exception failure) {
        result = CompletableFuture.failedFuture(failure);
      }
      if (System.nanoTime() - startNanos >= MIN_BLOCKING_NANOS && result.isDone()) {
        Throwable failure = waitForFailure(result);
        if (failure != null) {
          blockingFailuresByTopic.put(event.topic(), failure);
        }
      }
      return result;
    }

    /** Returns null after a success. */
    private static @Nullable Throwable waitForFailure(Future<?> result)
        throws InterruptedException {
      try {
        result.get();
        return null;
      } catch (ExecutionException failure) {
        return Objects.requireNonNullElse(failure.getCause(), failure);
      } catch (CancellationException cancellation) {
        return cancellation;
      }
    }
  }
}
