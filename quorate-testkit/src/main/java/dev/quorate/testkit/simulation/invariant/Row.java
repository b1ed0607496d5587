package dev.quorate.testkit.simulation.invariant;

import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.ResourceName;

/** A row of a model database. It holds one counter, whose lower bound is 0. */
public record Row(ResourceName database, int index) {
  public static final long INITIAL_VALUE = 100;

  public LockKey toLockKey() {
    return LockKey.inNamespace("row").addInteger(index).build();
  }

  @Override
  public String toString() {
    return database + "/" + index;
  }
}
