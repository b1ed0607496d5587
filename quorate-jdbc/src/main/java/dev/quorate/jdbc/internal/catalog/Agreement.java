package dev.quorate.jdbc.internal.catalog;

import dev.quorate.jdbc.internal.dialect.TableName;

/**
 * An instance's own declarations beside the logged ones. The logged ones decide its locks and read
 * keys. Its own only add checks, so its application keeps every protection that it has declared.
 *
 * @param version that of {@code logged}; with 0, nothing is logged yet and {@code logged} is
 *     derived from {@code own}
 * @param epoch changes whenever statements that were planned earlier may lack locks or read keys
 */
public record Agreement(
    long version, long epoch, SharedDeclarations own, SharedDeclarations logged) {
  /** For a catalog that belongs to no running instance. */
  public static final Agreement NONE =
      new Agreement(0, 0, SharedDeclarations.decodeText(""), SharedDeclarations.decodeText(""));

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
