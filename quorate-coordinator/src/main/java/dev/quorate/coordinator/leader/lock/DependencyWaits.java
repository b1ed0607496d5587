package dev.quorate.coordinator.leader.lock;

import dev.quorate.coordinator.resource.KeyMode;
import dev.quorate.coordinator.resource.LockTable;
import dev.quorate.coordinator.resource.Participation;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The requests of one resource that wait for the transactions which held a key on their arrival
 * (V6). A key can have millions of holders, so a wait does not list them. It counts them, and the
 * holders that are granted while a key is awaited are recorded instead.
 */
public final class DependencyWaits {
  private final LockTable locks;
  private final Map<HeldKey, AwaitedKey> awaitedKeys = new HashMap<>();

  /** The number of started waits, which orders them among the grants. */
  private long sequence;

  private int waitCount;

  record HeldKey(KeyMode mode, long hash) {}

  interface Listener {
    /** Reports the release of one awaited holder. It may end waits. */
    void onHolderReleased(boolean isUndone, boolean isLastHolder);
  }

  /** The holders of one key, other than {@code readerId}, at the start of a wait. */
  static final class Dependency {
    private final HeldKey key;
    private final long readerId;
    private final Listener listener;
    private int holderCount;
    private long sequence;

    Dependency(HeldKey key, long readerId, int holderCount, Listener listener) {
      this.key = key;
      this.readerId = readerId;
      this.holderCount = holderCount;
      this.listener = listener;
    }

    private boolean includesHolder(long holderId, long grantSequence) {
      return holderId != readerId && grantSequence < sequence;
    }
  }

  /** {@code grantSequences} omits, and so returns 0 for, the holders that precede every wait. */
  private record AwaitedKey(Set<Dependency> dependencies, Long2LongMap grantSequences) {}

  DependencyWaits(LockTable locks) {
    this.locks = locks;
  }

  public int getWaitCount() {
    return waitCount;
  }

  void startWait(List<Dependency> dependencies) {
    waitCount++;
    sequence++;
    for (Dependency dependency : dependencies) {
      dependency.sequence = sequence;
      awaitedKeys
          .computeIfAbsent(
              dependency.key,
              _ -> new AwaitedKey(new LinkedHashSet<>(), new Long2LongOpenHashMap(1)))
          .dependencies()
          .add(dependency);
    }
  }

  void endWait(List<Dependency> dependencies) {
    waitCount--;
    for (Dependency dependency : dependencies) {
      awaitedKeys.computeIfPresent(
          dependency.key,
          (_, awaited) -> {
            awaited.dependencies().remove(dependency);
            return awaited.dependencies().isEmpty() ? null : awaited;
          });
    }
  }

  /** Adds the remaining holders to {@code holders}, until it has {@code maxCount} elements. */
  void addHolders(Dependency dependency, LongSet holders, int maxCount) {
    if (dependency.holderCount > 0
        && awaitedKeys.get(dependency.key) instanceof AwaitedKey awaited) {
      LongIterator each = locks.getHolders(dependency.key.mode(), dependency.key.hash()).iterator();
      while (holders.size() < maxCount && each.hasNext()) {
        long holderId = each.nextLong();
        if (dependency.includesHolder(holderId, awaited.grantSequences().get(holderId))) {
          holders.add(holderId);
        }
      }
    }
  }

  public void onKeysGranted(long holderId, long[] writeKeys, long[] reservationKeys, long[] marks) {
    recordGrants(holderId, KeyMode.WRITE, writeKeys);
    recordGrants(holderId, KeyMode.RESERVATION, reservationKeys);
    recordGrants(holderId, KeyMode.MARK, marks);
  }

  public void onKeysReleased(Participation holder, boolean isUndone) {
    long holderId = holder.transactionId();
    reportReleases(holderId, KeyMode.WRITE, holder.writeKeys(), isUndone);
    reportReleases(holderId, KeyMode.RESERVATION, holder.reservationKeys(), isUndone);
    reportReleases(holderId, KeyMode.MARK, holder.marks(), isUndone);
  }

  private void recordGrants(long holderId, KeyMode mode, long[] keys) {
    for (int index = 0; waitCount > 0 && index < keys.length; index++) {
      if (awaitedKeys.get(new HeldKey(mode, keys[index])) instanceof AwaitedKey awaited) {
        awaited.grantSequences().put(holderId, sequence);
      }
    }
  }

  private void reportReleases(long holderId, KeyMode mode, long[] keys, boolean isUndone) {
    for (int index = 0; waitCount > 0 && index < keys.length; index++) {
      if (awaitedKeys.get(new HeldKey(mode, keys[index])) instanceof AwaitedKey awaited) {
        long grantSequence = awaited.grantSequences().remove(holderId);
        for (Dependency dependency : List.copyOf(awaited.dependencies())) {
          if (dependency.includesHolder(holderId, grantSequence)) {
            dependency.listener.onHolderReleased(isUndone, --dependency.holderCount == 0);
          }
        }
      }
    }
  }
}
