package dev.quorate.coordinator.leader;

import dev.quorate.coordinator.resource.Participation;
import dev.quorate.coordinator.resource.Resource;
import dev.quorate.coordinator.state.GroupState;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the undos and confirms that were pending when an operator first asked this leader at the
 * group's current format version.
 */
final class EarlierCommands {
  private final GroupState state;
  private @Nullable Map<Long, LongList> transactionIdsByResourceId;
  private int formatVersion;

  EarlierCommands(GroupState state) {
    this.state = state;
  }

  /** Returns the names of the resources in which one of the commands is still pending or parked. */
  List<String> listUnsettledResourceNames() {
    Map<Long, LongList> pending = transactionIdsByResourceId;
    if (pending == null || formatVersion != state.getFormatVersion()) {
      formatVersion = state.getFormatVersion();
      pending = new LinkedHashMap<>();
      for (Resource resource : state.getResources()) {
        pending.put(resource.getId(), LongArrayList.wrap(resource.copyPendingIds()));
      }
      transactionIdsByResourceId = pending;
    }
    List<String> names = new ArrayList<>();
    pending.forEach(
        (resourceId, transactionIds) -> {
          if (state.findResource(resourceId) instanceof Resource resource) {
            transactionIds.removeIf(
                (long id) -> !(resource.find(id) instanceof Participation.Pending));
            if (!transactionIds.isEmpty()) {
              names.add(resource.getName().value());
            }
          }
        });
    return names;
  }
}
