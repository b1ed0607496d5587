package dev.quorate.jdbc.outbox;

import dev.quorate.jdbc.outbox.OutboxTables.Entry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * The events that one worker passes to the listener in order. The relay's thread can take back
 * those whose call has not begun. It is thread-safe.
 */
final class DeliveryTask {
  record Item(Entry entry, OutboxEvent event) {}

  private final Deque<Item> remainingItems;
  private volatile List<Entry> calledEntries = List.of();

  DeliveryTask(List<Item> items) {
    remainingItems = new ArrayDeque<>(items);
  }

  /** Returns the events of the next call, whose size depends on its first one. */
  synchronized List<Item> takeBatch(ToIntFunction<Entry> batchSizeFunction) {
    List<Item> batch = new ArrayList<>();
    Item first = remainingItems.peek();
    int batchSize = first == null ? 0 : batchSizeFunction.applyAsInt(first.entry());
    while (batch.size() < batchSize && !remainingItems.isEmpty()) {
      batch.add(remainingItems.remove());
    }
    calledEntries = batch.stream().map(Item::entry).toList();
    return batch;
  }

  synchronized List<Entry> takeRemainingEntries() {
    List<Entry> entries = remainingItems.stream().map(Item::entry).toList();
    remainingItems.clear();
    return entries;
  }

  /** Returns the events of the latest call. */
  List<Entry> getCalledEntries() {
    return calledEntries;
  }
}
