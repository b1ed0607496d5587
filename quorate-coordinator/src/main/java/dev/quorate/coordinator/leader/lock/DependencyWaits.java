package dev.quorate.coordinator.leader.lock;

import static java.util.Objects.requireNonNull;

import dev.quorate.coordinator.leader.context.MemoryAdmission;
import dev.quorate.coordinator.leader.session.Request;
import dev.quorate.coordinator.resource.KeyMode;
import dev.quorate.coordinator.resource.LockTable;
import dev.quorate.coordinator.resource.Participation;
import dev.quorate.coordinator.resource.Resource;
import dev.quorate.protocol.MarkHashes;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;

/**
 * The requests of one resource that wait for the transactions which held a key on their arrival
 * (V6). A key can have millions of holders, so a wait does not list them. It counts them, and the
 * holders that are granted while a key is awaited are recorded instead.
 */
public final class DependencyWaits {
  private static final long SCAN_INTERVAL_MS = 50;

  /**
   * A step visits one holder or {@link #KEYS_PER_SCAN_STEP} of its keys. Probes get at least half.
   */
  private static final int SCAN_STEPS_PER_INTERVAL = 100_000;

  private static final int KEYS_PER_SCAN_STEP = 16;

  private final Resource resource;
  private final LockTable locks;
  private final MemoryAdmission memory;
  private final Map<HeldKey, AwaitedKey> awaitedKeys = new HashMap<>();

  /** These also await holders that their first copy did not, so they are scanned in turn. */
  final LinkedHashSet<ReadValidation> repeatedWaits = new LinkedHashSet<>();

  private long nextScanMs;
  private int remainingScanSteps;

  /** The number of awaited dependencies, which orders them among the grants. */
  private long sequence;

  private int waitCount;
  private long usedBytes;

  record HeldKey(KeyMode mode, long hash) {}

  interface Listener {
    /** Reports that phase two of an awaited holder has changed rows. It may end waits. */
    void onRowsChanged(boolean isUndone);

    /** Reports the release of the last holder of one dependency. It may end waits. */
    void onDependencyEnded();
  }

  /** The holders of one key, other than {@code readerId}, at the start of a wait. */
  static final class Dependency {
    private final HeldKey key;
    final long readerId;
    private final Listener listener;
    long sequence;

    /** 0 unless the request is repeated. */
    long firstArrivalIndex;

    Dependency(HeldKey key, long readerId, Listener listener) {
      this.key = key;
      this.readerId = readerId;
      this.listener = listener;
    }
  }

  DependencyWaits(Resource resource, MemoryAdmission memory) {
    this.memory = memory;
    this.resource = resource;
    this.locks = resource.getLocks();
  }

  public int getWaitCount() {
    return waitCount;
  }

  /** Refuses {@code request} and returns false, unless a wait of {@code sizeBytes} fits. */
  boolean checkMemory(Request request, long sizeBytes) {
    return memory.checkWait(request, usedBytes + sizeBytes);
  }

  void startWait(List<Dependency> dependencies, long sizeBytes) {
    addUsedBytes(sizeBytes);
    waitCount++;
    for (Dependency dependency : dependencies) {
      dependency.sequence = ++sequence;
      LongSet holders = getHolders(dependency);
      awaitedKeys
          .computeIfAbsent(dependency.key, _ -> new AwaitedKey(holders.size()))
          .addDependency(dependency, holders.contains(dependency.readerId));
    }
  }

  private void addUsedBytes(long changeBytes) {
    usedBytes += changeBytes;
    memory.addLeaderBytes(changeBytes);
  }

  void endWait(List<Dependency> dependencies, long sizeBytes) {
    addUsedBytes(-sizeBytes);
    waitCount--;
    for (Dependency dependency : dependencies) {
      awaitedKeys.computeIfPresent(
          dependency.key,
          (_, awaited) -> {
            awaited.removeDependency(dependency);
            return awaited.hasDependencies() ? awaited : null;
          });
    }
  }

  /** Adds the remaining holders to {@code holders}, until it has {@code maxCount} elements. */
  void addHolders(Dependency dependency, LongSet holders, int maxCount) {
    if (awaitedKeys.get(dependency.key) instanceof AwaitedKey awaited) {
      awaited.addIncludedHolders(dependency, getHolders(dependency), holders, maxCount);
    }
  }

  /**
   * Like {@link #addHolders}, without those that got the key after the first arrival. Returns false
   * if the result is incomplete because this interval has no scan steps left.
   */
  boolean addEarlierHolders(Dependency dependency, LongSet holders, int maxCount) {
    remainingScanSteps--;
    for (LongIterator each = getHolders(dependency).iterator();
        each.hasNext() && holders.size() < maxCount; ) {
      if (remainingScanSteps <= 0) {
        return false;
      }
      long holderId = each.nextLong();
      if (!isLaterHolder(requireNonNull(resource.find(holderId)), dependency)
          && holderId != dependency.readerId) {
        holders.add(holderId);
      }
    }
    return true;
  }

  /** Returns whether {@code holder} is known to have got the key after the first arrival. */
  private boolean isLaterHolder(Participation holder, Dependency dependency) {
    if (dependency.firstArrivalIndex == 0 || remainingScanSteps <= 0) {
      return false;
    }
    LongList laterKeys =
        resource.listKeysGrantedAfter(holder, dependency.key.mode(), dependency.firstArrivalIndex);
    remainingScanSteps -= 1 + laterKeys.size() / KEYS_PER_SCAN_STEP;
    return laterKeys.contains(dependency.key.hash());
  }

  public void flush(long nowMs) {
    if (nowMs < nextScanMs) {
      return;
    }
    nextScanMs = nowMs + SCAN_INTERVAL_MS;
    remainingScanSteps = SCAN_STEPS_PER_INTERVAL / 2;
    for (int count = repeatedWaits.size(); count > 0 && remainingScanSteps > 0; count--) {
      ReadValidation validation = repeatedWaits.getFirst();
      repeatedWaits.addLast(validation);
      validation.skipLaterHolders();
    }
    remainingScanSteps += SCAN_STEPS_PER_INTERVAL / 2;
  }

  private LongSet getHolders(Dependency dependency) {
    return locks.getHolders(dependency.key.mode(), dependency.key.hash());
  }

  public void onKeysGranted(long holderId, long[] writeKeys, long[] reservationKeys, long[] marks) {
    recordGrants(holderId, KeyMode.WRITE, writeKeys);
    recordGrants(holderId, KeyMode.RESERVATION, reservationKeys);
    recordGrants(holderId, KeyMode.MARK, marks);
  }

  public void onKeysReleased(Participation holder, boolean isUndone) {
    reportReleases(holder, KeyMode.WRITE, holder.writeKeys(), isUndone);
    reportReleases(holder, KeyMode.RESERVATION, holder.reservationKeys(), isUndone);
    reportReleases(holder, KeyMode.MARK, holder.marks(), isUndone);
    if (waitCount > 0 && holder.amounts().length > 0) {
      reportReleases(holder, KeyMode.AMOUNT, new long[] {holder.transactionId()}, isUndone);
    }
  }

  private void recordGrants(long holderId, KeyMode mode, long[] keys) {
    for (int index = 0; waitCount > 0 && index < keys.length; index++) {
      if (awaitedKeys.get(new HeldKey(mode, keys[index])) instanceof AwaitedKey awaited) {
        awaited.addHolder(holderId, sequence);
      }
    }
  }

  private void reportReleases(Participation holder, KeyMode mode, long[] keys, boolean isUndone) {
    boolean mayConfirmCounters = mode == KeyMode.MARK && holder instanceof Participation.Pending;
    for (int index = 0; waitCount > 0 && index < keys.length; index++) {
      HeldKey key = new HeldKey(mode, keys[index]);
      if (awaitedKeys.get(key) instanceof AwaitedKey awaited) {
        if (isUndone || (mayConfirmCounters && MarkHashes.isCounter(key.hash()))) {
          awaited
              .listObservers(
                  holder.transactionId(), isUndone, each -> isUndone && isLaterHolder(holder, each))
              .forEach(dependency -> dependency.listener.onRowsChanged(isUndone));
        }
        awaited
            .removeHolder(holder.transactionId())
            .forEach(dependency -> dependency.listener.onDependencyEnded());
      }
    }
  }
}
