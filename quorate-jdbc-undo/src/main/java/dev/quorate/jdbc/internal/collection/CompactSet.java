package dev.quorate.jdbc.internal.collection;

import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A set in insertion order that is small while it has few elements. A branch creates dozens of
 * sets, most of them empty, and a {@link LinkedHashSet} with one element takes 180 bytes. See
 * journal/decisions/coordinator/branch-allocation.md. Not thread-safe.
 */
public final class CompactSet<T> extends AbstractSet<T> {
  /** Up to this size, the elements are in an array that is searched linearly. */
  static final int MAX_ARRAY_LENGTH = 8;

  private static final Object[] NO_ELEMENTS = {};

  private Object[] elements = NO_ELEMENTS;
  private int elementCount;

  /** Holds all elements once there have been more than {@link #MAX_ARRAY_LENGTH}. */
  private @Nullable Set<T> largeSet;

  public CompactSet() {}

  public CompactSet(Collection<? extends T> source) {
    addAll(source);
  }

  @Override
  public int size() {
    return largeSet == null ? elementCount : largeSet.size();
  }

  @Override
  public boolean isEmpty() {
    return size() == 0;
  }

  @Override
  public boolean contains(@Nullable Object element) {
    return largeSet == null ? findIndex(element) >= 0 : largeSet.contains(element);
  }

  @Override
  public boolean add(T element) {
    if (largeSet != null) {
      return largeSet.add(element);
    } else if (findIndex(element) >= 0) {
      return false;
    } else if (elementCount == MAX_ARRAY_LENGTH) {
      Set<T> allElements = new LinkedHashSet<>(this);
      clear();
      largeSet = allElements;
      return allElements.add(element);
    }
    if (elementCount == elements.length) {
      elements = elementCount == 0 ? new Object[2] : Arrays.copyOf(elements, MAX_ARRAY_LENGTH);
    }
    elements[elementCount++] = element;
    return true;
  }

  @Override
  public boolean addAll(Collection<? extends T> source) {
    int previousSize = size();
    if (source instanceof CompactSet<? extends T> other && other.largeSet == null) {
      for (int index = 0; index < other.elementCount; index++) {
        add(other.getElement(index));
      }
    } else if (!source.isEmpty()) {
      source.forEach(this::add);
    }
    return size() != previousSize;
  }

  /** Adds the elements of {@code source} that {@code excluded} lacks. */
  public void addDifference(CompactSet<T> source, CompactSet<T> excluded) {
    if (source.largeSet != null) {
      source.largeSet.stream().filter(element -> !excluded.contains(element)).forEach(this::add);
    }
    for (int index = 0; index < source.elementCount; index++) {
      if (!excluded.contains(source.getElement(index))) {
        add(source.getElement(index));
      }
    }
  }

  @Override
  public boolean remove(@Nullable Object element) {
    if (largeSet != null) {
      return largeSet.remove(element);
    }
    int index = findIndex(element);
    if (index >= 0) {
      removeElement(index);
    }
    return index >= 0;
  }

  @Override
  public void clear() {
    elements = NO_ELEMENTS;
    elementCount = 0;
    largeSet = null;
  }

  @Override
  public void forEach(Consumer<? super T> action) {
    if (largeSet != null) {
      largeSet.forEach(action);
    }
    for (int index = 0; index < elementCount; index++) {
      action.accept(getElement(index));
    }
  }

  @Override
  public Object[] toArray() {
    if (largeSet != null) {
      return largeSet.toArray();
    }
    return elementCount == 0 ? NO_ELEMENTS : Arrays.copyOf(elements, elementCount);
  }

  @Override
  public Iterator<T> iterator() {
    if (largeSet != null) {
      return largeSet.iterator();
    }
    return elementCount == 0 ? Collections.emptyIterator() : new ArrayIterator();
  }

  @SuppressWarnings("unchecked") // Only add stores elements.
  private T getElement(int index) {
    return (T) elements[index];
  }

  private int findIndex(@Nullable Object element) {
    for (int index = 0; index < elementCount; index++) {
      if (Objects.equals(elements[index], element)) {
        return index;
      }
    }
    return -1;
  }

  /** The array's last slot keeps a reference until it is reused or the set is cleared. */
  private void removeElement(int index) {
    elementCount--;
    System.arraycopy(elements, index + 1, elements, index, elementCount - index);
    if (elementCount == 0) {
      elements = NO_ELEMENTS;
    }
  }

  private final class ArrayIterator implements Iterator<T> {
    private int nextIndex;
    private boolean canRemove;

    @Override
    public boolean hasNext() {
      return nextIndex < elementCount;
    }

    @Override
    public T next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      canRemove = true;
      return getElement(nextIndex++);
    }

    @Override
    public void remove() {
      if (!canRemove) {
        throw new IllegalStateException("remove must follow next");
      }
      canRemove = false;
      removeElement(--nextIndex);
    }
  }
}
