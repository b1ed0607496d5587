package dev.quorate.spring.internal.jdbc;

import dev.quorate.jdbc.DataSourceOptions.VersionColumn;
import java.util.Collection;
import java.util.List;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.context.event.ApplicationEventMulticaster;
import org.springframework.context.support.AbstractApplicationContext;
import org.springframework.data.mapping.context.MappingContextEvent;
import org.springframework.data.relational.core.mapping.RelationalMappingContext;
import org.springframework.data.relational.core.mapping.RelationalPersistentEntity;
import org.springframework.orm.jpa.EntityManagerFactoryInfo;
import org.springframework.util.ClassUtils;

/** Declares the version columns that the application's object mappings name. */
final class MappedVersions {
  private MappedVersions() {}

  static void declareVersions(
      ConfigurableListableBeanFactory beanFactory, Collection<ManagedDataSource> sources) {
    ClassLoader loader = beanFactory.getBeanClassLoader();
    if (ClassUtils.isPresent("org.springframework.orm.jpa.EntityManagerFactoryInfo", loader)) {
      // A persistence unit declares its own, but may be starting in the background.
      for (var factory : beanFactory.getBeansOfType(EntityManagerFactoryInfo.class).values()) {
        factory.getNativeEntityManagerFactory();
        PersistenceProviders.verifyUnit(factory);
      }
    }
    // A mapping of Spring Data JDBC does not name its data source.
    if (sources.size() == 1
        && ClassUtils.isPresent(
            "org.springframework.data.relational.core.mapping.RelationalMappingContext", loader)) {
      declareSpringDataVersions(beanFactory, sources.iterator().next());
    }
  }

  private static void declareSpringDataVersions(
      ConfigurableListableBeanFactory beanFactory, ManagedDataSource source) {
    // A mapping context adds an entity without @Table at its first use.
    beanFactory
        .getBean(
            AbstractApplicationContext.APPLICATION_EVENT_MULTICASTER_BEAN_NAME,
            ApplicationEventMulticaster.class)
        .addApplicationListener(
            event -> {
              if (event instanceof MappingContextEvent<?, ?> addition
                  && addition.getPersistentEntity()
                      instanceof RelationalPersistentEntity<?> entity) {
                declareEntityVersion(entity, source);
              }
            });
    for (var mapping : beanFactory.getBeansOfType(RelationalMappingContext.class).values()) {
      for (var entity : mapping.getPersistentEntities()) {
        declareEntityVersion(entity, source);
      }
    }
  }

  private static void declareEntityVersion(
      RelationalPersistentEntity<?> entity, ManagedDataSource source) {
    var property = entity.getVersionProperty();
    if (property != null) {
      source.addVersionColumn(
          new VersionColumn(
              entity.getTableName().getReference(),
              property.getColumnName().getReference(),
              List.of()));
    }
  }
}
