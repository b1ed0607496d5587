package dev.quorate.coordinator.leader.lock;

import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.Timeouts;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/** The resources whose instances keep presenting an epoch that this group lacks (G6). */
final class LostMoveRefusals {
  /** An instance that fails to start tries again within this time. */
  private static final long RETENTION_MS = Timeouts.IDLE_MS;

  /** An ordinary move causes single refusals too, but no series of this length. */
  private static final long MIN_DURATION_MS = 200;

  private record Series(long startMs, long endMs) {
    boolean isLasting() {
      return endMs - startMs >= MIN_DURATION_MS;
    }
  }

  private final SequencedMap<ResourceName, Series> seriesByName = new LinkedHashMap<>();

  void recordRefusal(ResourceName name, long nowMs) {
    long startMs =
        seriesByName.get(name) instanceof Series series
                && nowMs - series.endMs < (series.isLasting() ? RETENTION_MS : MIN_DURATION_MS / 2)
            ? series.startMs
            : nowMs;
    seriesByName.putLast(name, new Series(startMs, nowMs));
    if (seriesByName.size() > AttachedResources.MAX_RESOURCE_COUNT) {
      seriesByName.pollFirstEntry();
    }
  }

  List<ResourceName> listNames(long nowMs) {
    return seriesByName.entrySet().stream()
        .filter(
            entry -> entry.getValue().isLasting() && nowMs - entry.getValue().endMs < RETENTION_MS)
        .map(Map.Entry::getKey)
        .toList();
  }
}
