package dev.quorate.jdbc.internal.catalog;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An immutable sequence of image values, such as a row or its key. Equality is exact. */
public final class Tuple {
  private final @Nullable Object[] values;

  /** Takes ownership of {@code values}. */
  public Tuple(@Nullable Object[] values) {
    this.values = values;
  }

  public int size() {
    return values.length;
  }

  public @Nullable Object getValue(int index) {
    return values[index];
  }

  public @Nullable Object[] copyValues() {
    return values.clone();
  }

  public Tuple selectValues(int[] indexes) {
    @Nullable Object[] selected = new Object[indexes.length];
    for (int index = 0; index < indexes.length; index++) {
      selected[index] = values[indexes[index]];
    }
    return new Tuple(selected);
  }

  public Tuple selectPrefix(int length) {
    return new Tuple(Arrays.copyOf(values, length));
  }

  public boolean containsNull() {
    return containsValue(null);
  }

  /** Compares by identity. */
  @SuppressWarnings("ReferenceEquality")
  public boolean containsValue(@Nullable Object sentinel) {
    for (Object value : values) {
      if (value == sentinel) {
        return true;
      }
    }
    return false;
  }

  public boolean hasSameValue(Tuple other, int index) {
    return Objects.deepEquals(values[index], other.values[index]);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Tuple tuple && Arrays.deepEquals(values, tuple.values);
  }

  @Override
  public int hashCode() {
    return Arrays.deepHashCode(values);
  }

  @Override
  public String toString() {
    return Arrays.deepToString(values);
  }
}
