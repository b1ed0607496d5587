package dev.quorate.jdbc.outbox;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/**
 * Passes a batch to a publisher in rounds, each with the next event of every key. A broker can
 * refuse one event and accept the next, so two of one key are never in flight together.
 */
record PublisherListener(EventPublisher publisher) implements OutboxBatchListener {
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
    for (List<OutboxEvent> round : rounds) {
      try {
        sendRound(round);
      } catch (ExecutionException failure) {
        throw failure.getCause() instanceof Exception cause ? cause : failure;
      }
    }
  }

  private void sendRound(List<OutboxEvent> round) throws Exception {
    List<Future<?>> results = new ArrayList<>();
    for (OutboxEvent event : round) {
      Future<?> result = publisher.sendEvent(event);
      if (result.isDone()) {
        result.get(); // A send can block until its timeout, and so would all later ones.
      } else {
        results.add(result);
      }
    }
    for (Future<?> result : results) {
      result.get();
    }
  }
}
