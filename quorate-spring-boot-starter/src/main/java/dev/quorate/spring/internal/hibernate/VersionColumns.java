package dev.quorate.spring.internal.hibernate;

import dev.quorate.jdbc.DataSourceOptions.VersionColumn;
import dev.quorate.spring.internal.jdbc.WrappedDatabases;
import java.util.ArrayList;
import java.util.List;
import org.hibernate.boot.Metadata;
import org.hibernate.engine.spi.SessionFactoryImplementor;
import org.hibernate.mapping.PersistentClass;
import org.hibernate.mapping.RootClass;
import org.hibernate.mapping.UnionSubclass;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Declares the {@code @Version} columns, so that an undo never makes a version usable twice. */
final class VersionColumns {
  private static final Logger LOGGER = LoggerFactory.getLogger(VersionColumns.class);

  private VersionColumns() {}

  static void declareColumns(Metadata metadata, WrappedDatabases databases) {
    for (PersistentClass entity : metadata.getEntityBindings()) {
      if (entity instanceof RootClass root
          && root.isVersioned()
          && !databases.areExcluded(MappedTables.listHierarchyTables(root))) {
        checkType(root);
        listColumns(root).forEach(databases::addVersionColumn);
      }
    }
  }

  static void logAssignedKeys(SessionFactoryImplementor factory) {
    List<String> entityNames = new ArrayList<>();
    factory
        .getMappingMetamodel()
        .forEachEntityDescriptor(
            entity -> {
              if (entity.isVersioned()
                  && entity.getGenerator().getClass().getSimpleName().equals("Assigned")) {
                entityNames.add(entity.getEntityName());
              }
            });
    if (!entityNames.isEmpty()) {
      LOGGER.warn(
          "The versioned entities {} have assigned ids. If an insert is undone and its id is inserted again, optimistic locking cannot distinguish the two rows",
          entityNames);
    }
  }

  private static void checkType(RootClass root) {
    Class<?> type = root.getVersion().getType().getReturnedClass();
    if (!Number.class.isAssignableFrom(type)) {
      throw new IllegalStateException(
          ("The @Version attribute of %s has the type %s, which an undo cannot advance. Use an"
                  + " integer type, or add its table to quorate.data-source.excluded-tables. See"
                  + " the upgrade steps in CHANGELOG.md")
              .formatted(root.getEntityName(), type.getName()));
    }
  }

  private static List<VersionColumn> listColumns(RootClass root) {
    String column = root.getVersion().getColumns().get(0).getName();
    List<String> tables = new ArrayList<>(MappedTables.listHierarchyTables(root));
    if (root.getSubclasses().stream().anyMatch(UnionSubclass.class::isInstance)) {
      return tables.stream().map(table -> new VersionColumn(table, column, List.of())).toList();
    }
    String rootTable = MappedTables.formatName(root.getTable());
    tables.remove(rootTable);
    return List.of(new VersionColumn(rootTable, column, tables));
  }
}
