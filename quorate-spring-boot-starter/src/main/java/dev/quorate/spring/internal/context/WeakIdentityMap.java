package dev.quorate.spring.internal.context;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A concurrent map that compares its keys by identity, and does not keep them in the heap. */
final class WeakIdentityMap<V> {
  private final Map<Key, V> values = new ConcurrentHashMap<>();
  private final ReferenceQueue<Object> collectedKeys = new ReferenceQueue<>();

  private static final class Key extends WeakReference<Object> {
    private final int hash;

    Key(Object referent, @Nullable ReferenceQueue<Object> queue) {
      super(referent, queue);
      hash = System.identityHashCode(referent);
    }

    @Override
    public int hashCode() {
      return hash;
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean equals(@Nullable Object other) {
      Object referent = get();
      return this == other
          || (referent != null && other instanceof Key key && key.refersTo(referent));
    }
  }

  @Nullable V getValue(Object key) {
    return values.get(new Key(key, null));
  }

  /** Returns the existing value, or null if it has added {@code value}. */
  @Nullable V putIfAbsent(Object key, V value) {
    for (Reference<?> stale = collectedKeys.poll(); stale != null; stale = collectedKeys.poll()) {
      values.remove((Key) stale);
    }
    return values.putIfAbsent(new Key(key, collectedKeys), value);
  }
}
