package dev.quorate.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The values that a {@link TransactionContext} creates once per key. Each call has a context, and
 * most have one to three values, so a linked list is smaller and faster than a hash map.
 * Thread-safe.
 */
final class ContextValues<K, V> {
  private record Node<K, V>(K key, V value, @Nullable Node<K, V> next) {}

  private volatile @Nullable Node<K, V> head;

  V getOrCreateValue(K key, Supplier<? extends V> factory) {
    V value = findValue(key);
    return value != null ? value : createValue(key, factory);
  }

  boolean isEmpty() {
    return head == null;
  }

  boolean hasMatchingValue(Predicate<V> predicate) {
    for (Node<K, V> node = head; node != null; node = node.next) {
      if (predicate.test(node.value)) {
        return true;
      }
    }
    return false;
  }

  /** Returns a snapshot, latest value first. */
  List<V> listValues() {
    List<V> values = new ArrayList<>(1);
    for (Node<K, V> node = head; node != null; node = node.next) {
      values.add(node.value);
    }
    return values;
  }

  private synchronized V createValue(K key, Supplier<? extends V> factory) {
    V value = findValue(key);
    if (value == null) {
      value = factory.get();
      head = new Node<>(key, value, head);
    }
    return value;
  }

  @Nullable V findValue(K key) {
    for (Node<K, V> node = head; node != null; node = node.next) {
      if (Objects.equals(key, node.key)) {
        return node.value;
      }
    }
    return null;
  }
}
