package dev.quorate.jdbc.internal.catalog;

import dev.quorate.jdbc.internal.product.TableName;

/**
 * An instance's own declarations beside the logged ones. The logged ones decide its locks and read
 * keys. Its own only add checks, so its application keeps every protection that it has declared.
 *
 * @param version that of {@code logged}; with 0, nothing is logged yet and {@code logged} is
 *     derived from {@code own}
 * @param epoch changes whenever statements that were planned earlier may lack locks or read keys
 * @param minSnapshotPosition a snapshot from before this read position may contain undone writes
 *     that the read keys of these declarations do not match
 * @param isReplica whether the queries run on a server that may lack the undos of any earlier
 *     declarations
 */
public record Agreement(
    long version,
    long epoch,
    SharedDeclarations own,
    SharedDeclarations logged,
    long minSnapshotPosition,
    boolean isReplica) {
  /** For a catalog that belongs to no running instance. */
  public static final Agreement NONE = createUnlogged(SharedDeclarations.decodeText(""));

  static Agreement createUnlogged(SharedDeclarations own) {
    return new Agreement(0, 0, own, own, 0, false);
  }

  Agreement createReplicaView() {
    return new Agreement(
        version, epoch, own, logged, /* minSnapshotPosition= */ 0, /* isReplica= */ true);
  }

  /** Returns whether a query may see global writes from before the exclusion of {@code table}. */
  boolean ignoresExclusion(TableName table) {
    return isReplica && Declarations.containsTable(logged.excludedTables(), table);
  }

  /**
   * Returns whether global transactions must not write {@code table} through this instance, even if
   * the logged declarations do not exclude it.
   */
  public boolean isLocalOnly(TableName table) {
    return (!own.excludedTables().isEmpty()
            && Declarations.containsTable(own.excludedTables(), table))
        || (!logged.endingExclusions().isEmpty()
            && Declarations.containsTable(logged.endingExclusions(), table));
  }

  /** Returns whether only other instances have declared {@code counter}. */
  boolean isAdopted(Declarations.Counter counter) {
    return version != 0 && !own.counters().contains(counter);
  }

  boolean isAdopted(Declarations.Version column) {
    return version != 0 && !own.versions().contains(column);
  }

  /** Returns the declarations by which statements are planned. */
  SharedDeclarations mergeDeclarations() {
    return logged.mergeColumns(own);
  }
}
