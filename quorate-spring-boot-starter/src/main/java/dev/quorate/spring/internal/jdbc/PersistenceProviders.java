package dev.quorate.spring.internal.jdbc;

import static java.util.Objects.requireNonNull;

import jakarta.persistence.EntityManagerFactory;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.springframework.beans.BeanWrapper;
import org.springframework.beans.BeanWrapperImpl;
import org.springframework.orm.jpa.EntityManagerFactoryInfo;

/**
 * Refuses a persistence unit that would keep undone values in memory. The starter adapts only
 * Hibernate's caches and id generators.
 */
final class PersistenceProviders {
  private PersistenceProviders() {}

  static void verifyUnit(EntityManagerFactoryInfo unit) {
    EntityManagerFactory factory = unit.getNativeEntityManagerFactory();
    WrappedDatabases databases = WrappedDatabases.findTargets(unit.getDataSource());
    if (databases.isEmpty()) {
      return;
    }
    String className = factory.getMetamodel().getClass().getName();
    if (className.startsWith("org.eclipse.persistence.")) {
      var descriptors =
          (Map<?, ?>) getProperty(new BeanWrapperImpl(factory), "databaseSession.descriptors");
      for (Object descriptor : descriptors.values()) {
        verifyDescriptor(new BeanWrapperImpl(descriptor), databases);
      }
    } else if (!className.startsWith("org.hibernate.")) {
      throw new IllegalStateException(
          "Persistence unit '%s' has a wrapped data source, so its provider must be Hibernate or EclipseLink"
              .formatted(unit.getPersistenceUnitName()));
    }
  }

  private static void verifyDescriptor(BeanWrapper descriptor, WrappedDatabases databases) {
    if ((Boolean) getProperty(descriptor, "descriptorTypeAggregate")) {
      return;
    }
    Object entityName = getProperty(descriptor, "javaClassName");
    List<String> tables =
        ((Collection<?>) getProperty(descriptor, "tableNames"))
            .stream().map(String::valueOf).toList();
    if (!(Boolean) getProperty(descriptor, "isolated") && !databases.areExcluded(tables)) {
      throw new IllegalStateException(
          "EclipseLink's shared cache would keep undone values of %s. Set the JPA property jakarta.persistence.sharedCache.mode=NONE"
              .formatted(entityName));
    }
    for (String path : List.of("sequence.tableName", "sequence.defaultSequence.tableName")) {
      if (descriptor.isReadableProperty(path)
          && descriptor.getPropertyValue(path) instanceof String table
          && !databases.areExcluded(List.of(table))) {
        throw new IllegalStateException(
            "EclipseLink would issue ids of %s twice after an undo in the table %s. Use GenerationType.SEQUENCE or IDENTITY"
                .formatted(entityName, table));
      }
    }
  }

  private static Object getProperty(BeanWrapper properties, String path) {
    return requireNonNull(properties.getPropertyValue(path), path);
  }
}
