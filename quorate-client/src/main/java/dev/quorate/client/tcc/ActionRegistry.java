package dev.quorate.client.tcc;

import dev.quorate.protocol.TransactionIds;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;

/** The actions of one participant, by name. */
final class ActionRegistry {
  private final Map<String, RegisteredAction> actionsByName = new HashMap<>();

  ActionRegistry(Collection<? extends BranchAction> actions) {
    for (BranchAction action : actions) {
      if (actionsByName.put(action.getName(), new RegisteredAction(action)) != null) {
        throw new IllegalArgumentException("Two actions have the name " + action.getName());
      }
    }
  }

  /** The random branch id makes the key unique across clusters too. */
  static String formatIdempotencyKey(BranchRecord record) {
    return TransactionIds.format(record.transactionId())
        + "-"
        + HexFormat.of().toHexDigits(record.branchId());
  }

  int getActionCount() {
    return actionsByName.size();
  }

  boolean hasAction(String name) {
    return actionsByName.containsKey(name);
  }

  RegisteredAction getAction(String name) {
    RegisteredAction action = actionsByName.get(name);
    if (action == null) {
      throw new IllegalArgumentException(
          "Action " + name + " is not registered; the actions are " + actionsByName.keySet());
    }
    return action;
  }
}
