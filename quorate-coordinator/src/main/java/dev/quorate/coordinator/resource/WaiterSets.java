package dev.quorate.coordinator.resource;

import static java.util.Comparator.comparingLong;

import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A sorted set of waiters for each key. Most keys have one waiter, which costs no set. */
final class WaiterSets<K> {
  private final Map<K, Waiter> firstWaiters = new Object2ObjectOpenHashMap<>();
  private final Map<K, TreeSet<Waiter>> laterWaiters = new Object2ObjectOpenHashMap<>();
  private final Comparator<Waiter> comparator;

  private WaiterSets(Comparator<Waiter> comparator) {
    this.comparator = comparator;
  }

  static <K> WaiterSets<K> createInPositionOrder() {
    return new WaiterSets<>(comparingLong(Waiter::getPosition));
  }

  static <K> WaiterSets<K> createInArrivalOrder() {
    return new WaiterSets<>(comparingLong(Waiter::id));
  }

  @Nullable Waiter findFirst(K key) {
    return firstWaiters.get(key);
  }

  List<Waiter> copyWaiters(K key) {
    if (!(findFirst(key) instanceof Waiter first)) {
      return List.of();
    }
    List<Waiter> waiters = new ArrayList<>(List.of(first));
    if (laterWaiters.get(key) instanceof TreeSet<Waiter> later) {
      waiters.addAll(later);
    }
    return List.copyOf(waiters);
  }

  /** Adds a waiter that the set of {@code key} does not contain. */
  void add(K key, Waiter waiter) {
    if (firstWaiters.putIfAbsent(key, waiter) instanceof Waiter first) {
      TreeSet<Waiter> later = laterWaiters.computeIfAbsent(key, _ -> new TreeSet<>(comparator));
      later.add(first);
      later.add(waiter);
      firstWaiters.put(key, later.removeFirst());
    }
  }

  /** Does nothing if the set of {@code key} does not contain {@code waiter}. */
  void remove(K key, Waiter waiter) {
    boolean wasFirst = firstWaiters.remove(key, waiter);
    if (laterWaiters.get(key) instanceof TreeSet<Waiter> later) {
      if (wasFirst) {
        firstWaiters.put(key, later.removeFirst());
      } else {
        later.remove(waiter);
      }
      if (later.isEmpty()) {
        laterWaiters.remove(key);
      }
    }
  }
}
