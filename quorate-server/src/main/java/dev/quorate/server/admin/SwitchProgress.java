package dev.quorate.server.admin;

import dev.quorate.coordinator.replica.GroupCoordinator;
import java.util.List;

/**
 * The state of one group's format switch.
 *
 * @param unsettledResourceNames the resources with an undo or confirm that an instance of the
 *     previous release may have received
 */
public record SwitchProgress(boolean isLogged, List<String> unsettledResourceNames) {
  /** Makes the leader {@code coordinator} log {@code version}. Repeat it until it is complete. */
  public static SwitchProgress advanceSwitch(GroupCoordinator coordinator, int version) {
    coordinator.raiseFormatVersion(version);
    boolean isLogged = coordinator.getState().getFormatVersion() >= version;
    return new SwitchProgress(
        isLogged,
        isLogged ? coordinator.getInspector().listResourcesWithEarlierCommands() : List.of());
  }

  public boolean isComplete() {
    return isLogged && unsettledResourceNames.isEmpty();
  }
}
