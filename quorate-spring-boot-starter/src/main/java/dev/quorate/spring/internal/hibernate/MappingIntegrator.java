package dev.quorate.spring.internal.hibernate;

import dev.quorate.spring.internal.jdbc.WrappedDatabases;
import javax.sql.DataSource;
import org.hibernate.SessionFactory;
import org.hibernate.SessionFactoryObserver;
import org.hibernate.boot.Metadata;
import org.hibernate.boot.spi.BootstrapContext;
import org.hibernate.engine.config.spi.ConfigurationService;
import org.hibernate.engine.spi.SessionFactoryImplementor;
import org.hibernate.event.spi.EventType;
import org.hibernate.integrator.spi.Integrator;
import org.hibernate.service.spi.SessionFactoryServiceRegistry;

/** Adapts a persistence unit on a wrapped data source before Hibernate builds its persisters. */
public final class MappingIntegrator implements Integrator {
  /** Hibernate copies the data source here, whichever setting supplied it. */
  private static final String DATA_SOURCE_SETTING = "hibernate.connection.datasource";

  @Override
  public void integrate(
      Metadata metadata, BootstrapContext bootstrap, SessionFactoryImplementor factory) {
    factory
        .getEventEngine()
        .getListenerRegistry()
        .getEventListenerGroup(EventType.MERGE)
        .appendListener(new MergeObserver());
    WrappedDatabases databases = findDatabases(factory);
    if (!databases.isEmpty()) {
      WriteVerifier.registerListeners(factory.getEventEngine().getListenerRegistry());
      StageLoadVerifier.registerListeners(factory.getEventEngine().getListenerRegistry());
      VersionColumns.declareColumns(metadata, databases);
      SecondLevelCache.disableForUndoableTables(metadata, databases);
      factory.addObserver(
          new SessionFactoryObserver() {
            @Override
            public void sessionFactoryCreated(SessionFactory created) {
              VersionColumns.logAssignedKeys(factory);
            }
          });
    }
  }

  @Override
  public void disintegrate(
      SessionFactoryImplementor factory, SessionFactoryServiceRegistry registry) {}

  static WrappedDatabases findDatabases(SessionFactoryImplementor factory) {
    Object setting =
        factory
            .getServiceRegistry()
            .requireService(ConfigurationService.class)
            .getSettings()
            .get(DATA_SOURCE_SETTING);
    return WrappedDatabases.findTargets(setting instanceof DataSource source ? source : null);
  }
}
