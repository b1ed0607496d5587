package dev.quorate.spring.internal.hibernate;

import dev.quorate.spring.internal.jdbc.WrappedDatabases;
import java.util.ArrayList;
import java.util.List;
import org.hibernate.boot.Metadata;
import org.hibernate.mapping.Collection;
import org.hibernate.mapping.PersistentClass;
import org.hibernate.mapping.RootClass;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits the second-level cache to tables that global transactions do not write. Any instance may
 * apply an undo, without Hibernate, so no cache learns of it. See
 * journal/decisions/spring/spring-hibernate.md.
 */
final class SecondLevelCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(SecondLevelCache.class);

  private SecondLevelCache() {}

  static void disableForUndoableTables(Metadata metadata, WrappedDatabases databases) {
    List<String> uncachedNames = new ArrayList<>();
    for (PersistentClass entity : metadata.getEntityBindings()) {
      if (entity instanceof RootClass root
          && root.getCacheConcurrencyStrategy() != null
          && !databases.areExcluded(MappedTables.listHierarchyTables(root))) {
        root.setCacheConcurrencyStrategy(null);
        if (root.isCached()) {
          uncachedNames.add(root.getEntityName());
        }
      }
    }
    for (Collection collection : metadata.getCollectionBindings()) {
      if (collection.getCacheConcurrencyStrategy() != null
          && !databases.areExcluded(
              List.of(MappedTables.formatName(collection.getCollectionTable())))) {
        collection.setCacheConcurrencyStrategy(null);
        uncachedNames.add(collection.getRole());
      }
    }
    if (!uncachedNames.isEmpty()) {
      LOGGER.warn(
          "The second-level cache is disabled for {}, because it would keep undone values. Add the"
              + " tables that no global transaction writes to quorate.data-source.excluded-tables",
          uncachedNames);
    }
  }
}
