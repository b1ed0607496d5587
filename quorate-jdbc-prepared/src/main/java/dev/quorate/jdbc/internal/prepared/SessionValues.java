package dev.quorate.jdbc.internal.prepared;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gives each open connection of a branch its own PostgreSQL settings, or MySQL user variables. The
 * values that a connection has when it closes pass to the next one, as they would in a pool.
 */
final class SessionValues {
  /** A copy of one value of the session. */
  @FunctionalInterface
  interface SavedValue {
    void restoreValue() throws SQLException;
  }

  private final SessionSettings settings;

  /** For the current user, the values that it has replaced. For any other, its own. */
  private final Map<LogicalConnection, Map<String, SavedValue>> valuesByUser = new HashMap<>(0);

  private @Nullable LogicalConnection currentUser;
  private int copyCount;

  SessionValues(SessionSettings settings) {
    this.settings = settings;
  }

  /** Precedes the current user's change of {@code valueName}. */
  void recordChange(String valueName) throws SQLException {
    Map<String, SavedValue> values =
        valuesByUser.computeIfAbsent(currentUser, unused -> new LinkedHashMap<>());
    String name = valueName.toLowerCase(Locale.ROOT);
    if (!values.containsKey(name)) {
      values.put(name, settings.saveValue(name, copyCount++));
    }
  }

  /** Returns whether {@link #switchUser} would change a value. */
  boolean needsSwap(LogicalConnection user) {
    return !user.equals(currentUser)
        && (valuesByUser.containsKey(user)
            || (currentUser != null
                && valuesByUser.containsKey(currentUser)
                && !currentUser.isClosed()));
  }

  /** Precedes the savepoint and the statement of {@code user}. Returns whether a value changed. */
  boolean switchUser(LogicalConnection user) throws SQLException {
    LogicalConnection previous = currentUser;
    currentUser = user;
    if (user.equals(previous) || valuesByUser.isEmpty()) {
      return false;
    }
    valuesByUser.keySet().removeIf(LogicalConnection::isClosed);
    boolean hasRemovedValues = swapValues(previous, /* isLeaving= */ true);
    return swapValues(user, /* isLeaving= */ false) || hasRemovedValues;
  }

  /** Follows a rollback that has reverted every change. */
  void clearValues() {
    valuesByUser.clear();
  }

  /** The latest change is undone first, because an earlier one may have been to the role. */
  private boolean swapValues(@Nullable LogicalConnection user, boolean isLeaving)
      throws SQLException {
    Map<String, SavedValue> values = valuesByUser.getOrDefault(user, Map.of());
    List<Map.Entry<String, SavedValue>> entries = new ArrayList<>(values.entrySet());
    for (int index = 0; index < entries.size(); index++) {
      Map.Entry<String, SavedValue> entry =
          entries.get(isLeaving ? entries.size() - 1 - index : index);
      entry.setValue(settings.saveValue(entry.getKey(), copyCount++)).restoreValue();
    }
    return !entries.isEmpty();
  }
}
