package dev.quorate.spring.internal.hibernate;

import java.util.List;
import java.util.stream.Stream;
import org.hibernate.mapping.Join;
import org.hibernate.mapping.PersistentClass;
import org.hibernate.mapping.Table;

/** Names Hibernate's tables as the declarations of a data source do. */
final class MappedTables {
  private MappedTables() {}

  static String formatName(Table table) {
    String namespace = table.getSchema() == null ? table.getCatalog() : table.getSchema();
    return namespace == null ? table.getName() : namespace + "." + table.getName();
  }

  /** Returns the primary, subclass and secondary tables of the hierarchy of {@code entity}. */
  static List<String> listHierarchyTables(PersistentClass entity) {
    PersistentClass root = entity.getRootClass();
    return Stream.concat(
            root.getSubclassTableClosure().stream(),
            root.getSubclassJoinClosure().stream().map(Join::getTable))
        .filter(table -> !table.isAbstractUnionTable())
        .map(MappedTables::formatName)
        .distinct()
        .toList();
  }
}
