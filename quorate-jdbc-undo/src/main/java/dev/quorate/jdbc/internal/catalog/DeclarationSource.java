package dev.quorate.jdbc.internal.catalog;

import dev.quorate.client.LoggedDeclarations;
import dev.quorate.client.Resource;
import dev.quorate.protocol.FormatVersions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Adopts the logged declarations as soon as the client has received them (D2). Thread-safe. */
public final class DeclarationSource {
  private final Declarations configured;
  private final List<String> internalTables;
  private volatile Supplier<LoggedDeclarations> loggedSupplier = () -> LoggedDeclarations.NONE;
  private volatile Declarations current;
  private boolean trustsOwnExclusions = true;

  /**
   * The other excluded tables of {@code configured} than {@code excludedTables} are Quorate's own.
   */
  public DeclarationSource(Declarations configured, List<String> excludedTables) {
    this.configured = configured;
    internalTables = new ArrayList<>(configured.excludedTables());
    excludedTables.forEach(internalTables::remove);
    SharedDeclarations own =
        new SharedDeclarations(
            configured.counters(),
            configured.versions(),
            configured.modificationTimes(),
            excludedTables);
    current = configured.applyAgreement(Agreement.createUnlogged(own), internalTables, Set.of());
  }

  /** A client that has had no reply from the group does not know the format version. */
  public static boolean isBeforeSwitch(Resource resource) {
    return resource.getReadPosition() != 0 && resource.getFormatVersion() < FormatVersions.V4;
  }

  /** Follows the declarations of {@code resource} from now on. */
  public synchronized void attachResource(Resource resource) {
    // Until an exclusion is logged, another instance may write that table in global transactions.
    trustsOwnExclusions = false;
    loggedSupplier = resource::getDeclarations;
    publishDeclarations(current.agreement().own(), Set.of());
  }

  /** Returns the same object until something changes. It does no I/O. */
  public Declarations getDeclarations() {
    Declarations known = current;
    return known.agreement().version() == loggedSupplier.get().version()
        ? known
        : adoptDeclarations();
  }

  /**
   * Applies {@code version} to every statement that is planned from now on; false if it is not new.
   */
  public synchronized boolean addVersion(Declarations.Version version) {
    SharedDeclarations own = current.agreement().own();
    boolean isNew = !own.versions().contains(version);
    if (isNew) {
      List<Declarations.Version> versions =
          Stream.concat(own.versions().stream(), Stream.of(version)).toList();
      publishDeclarations(
          new SharedDeclarations(
              own.counters(), versions, own.modificationTimes(), own.excludedTables()),
          current.recordedCounters());
    }
    return isNew;
  }

  /** Sets the counters of unsettled undo records, which apply until declarations are logged. */
  public synchronized void setRecordedCounters(Set<Declarations.RecordedCounter> counters) {
    publishDeclarations(current.agreement().own(), counters);
  }

  private synchronized Declarations adoptDeclarations() {
    if (current.agreement().version() != loggedSupplier.get().version()) {
      publishDeclarations(current.agreement().own(), Set.of());
    }
    return current;
  }

  private void publishDeclarations(
      SharedDeclarations own, Set<Declarations.RecordedCounter> recordedCounters) {
    LoggedDeclarations received = loggedSupplier.get();
    SharedDeclarations logged =
        received.version() != 0
            ? SharedDeclarations.decodeText(received.content())
            : trustsOwnExclusions
                ? own
                : own.replaceBy(
                    new SharedDeclarations(own.counters(), List.of(), List.of(), List.of()));
    Agreement previous = current.agreement();
    // A version that the client has missed may have had any content.
    boolean isEquivalent =
        received.version() == previous.version()
            || (received.previousVersion() == previous.version()
                && logged
                    .mergeColumns(own)
                    .encodeText()
                    .equals(previous.mergeDeclarations().encodeText()));
    boolean keepsReadKeys =
        isEquivalent
            || (received.previousVersion() == previous.version()
                && logged.hasReadKeysOf(previous.logged()));
    Agreement agreement =
        new Agreement(
            received.version(),
            previous.epoch() + (isEquivalent ? 0 : 1),
            own,
            logged,
            keepsReadKeys ? previous.minSnapshotPosition() : received.version(),
            /* isReplica= */ false);
    current =
        configured.applyAgreement(
            agreement, internalTables, received.version() == 0 ? recordedCounters : Set.of());
  }
}
