package dev.quorate.testkit.simulation.invariant;

import dev.quorate.protocol.ResourceName;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * A version of a database's declarations has one content. A branch writes under other declarations
 * than an unsettled writer only if that writer's transaction has committed (D1, D2).
 */
final class LockHoldersShareDeclarations implements Invariant {
  private record Version(ResourceName database, long version) {}

  private final History history;
  private final Map<Version, String> contentsByVersion = new HashMap<>();

  /** By database, the content that each unsettled transaction has used. */
  private final Map<ResourceName, Map<Long, String>> usedContents = new HashMap<>();

  LockHoldersShareDeclarations(History history) {
    this.history = history;
  }

  @Override
  public void checkObservation(Observation observation, long nowNanos) {
    switch (observation) {
      case Observation.DeclarationsReceived received -> {
        String earlier =
            contentsByVersion.put(
                new Version(received.database(), received.version()), received.content());
        if (earlier != null && !earlier.equals(received.content())) {
          throw createViolation("%s had the content %s", received, earlier);
        }
      }
      case Observation.DeclarationsUsed used -> addWriter(used);
      case Observation.Settled settled ->
          getUsedContents(settled.database()).remove(settled.transactionId());
      case Observation.LocalCommitLost loss ->
          getUsedContents(loss.database()).remove(loss.commit().transactionId());
      default -> {}
    }
  }

  private void addWriter(Observation.DeclarationsUsed used) {
    LostTransactions lostTransactions = history.getLostTransactions();
    if (lostTransactions.mayLackEntry(used.transactionId())) {
      return;
    }
    Map<Long, String> contents = getUsedContents(used.database());
    contents.keySet().removeIf(lostTransactions::mayLackEntry);
    String ownContent = contents.put(used.transactionId(), used.content());
    if (ownContent != null && !ownContent.equals(used.content())) {
      throw createViolation("%s follows a branch that used %s", used, ownContent);
    }
    contents.forEach(
        (transactionId, content) -> {
          if (!content.equals(used.content())) {
            history.recordObservation(
                new Observation.OutcomeShown(transactionId, true, used.toString()));
          }
        });
  }

  private Map<Long, String> getUsedContents(ResourceName database) {
    return usedContents.computeIfAbsent(database, _ -> new LinkedHashMap<>());
  }
}
