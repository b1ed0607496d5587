package dev.quorate.coordinator.state;

import dev.quorate.coordinator.home.Transaction;
import dev.quorate.coordinator.resource.AcquireOutcome;
import dev.quorate.protocol.wire.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The recipients of the results of one entry's commands. Each is called directly after its command,
 * and may read the state but not change it.
 *
 * @param completions run after the whole entry, for commands without a result
 */
public record CommandCallbacks(
    List<Consumer<Transaction>> begins,
    List<Consumer<Status>> decides,
    List<Consumer<Boolean>> conflictResolutions,
    List<Consumer<AcquireOutcome>> acquires,
    List<Runnable> completions) {
  /** For an entry that another leader appended. */
  public static final CommandCallbacks NONE =
      new CommandCallbacks(List.of(), List.of(), List.of(), List.of(), List.of());

  /** Creates empty lists, to which a leader adds as it builds the entry. */
  public CommandCallbacks() {
    this(
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>());
  }

  static <T> void reportResult(List<Consumer<T>> callbacks, int commandIndex, T result) {
    if (!callbacks.isEmpty()) {
      callbacks.get(commandIndex).accept(result);
    }
  }
}
