package dev.quorate.spring.internal.hibernate;

import static dev.quorate.spring.internal.context.InterfaceProxies.createProxy;

import dev.quorate.spring.internal.jdbc.ManagedDataSource;
import java.util.Map;
import org.hibernate.boot.registry.StandardServiceRegistryBuilder;
import org.hibernate.resource.transaction.internal.TransactionCoordinatorBuilderInitiator;
import org.hibernate.resource.transaction.spi.DdlTransactionIsolator;
import org.hibernate.resource.transaction.spi.IsolationDelegate;
import org.hibernate.resource.transaction.spi.TransactionCoordinator;
import org.hibernate.resource.transaction.spi.TransactionCoordinatorBuilder;
import org.hibernate.service.spi.ServiceContributor;
import org.hibernate.service.spi.ServiceRegistryImplementor;

/**
 * Runs the work that Hibernate isolates from the local transaction outside the global one too: id
 * allocation from a table, and schema management. Hibernate keeps an allocated block of ids in
 * memory, so an undo of the allocation would issue those ids twice.
 */
public final class IsolatedWorkContributor implements ServiceContributor {
  @Override
  public void contribute(StandardServiceRegistryBuilder registryBuilder) {
    registryBuilder.addInitiator(
        new TransactionCoordinatorBuilderInitiator() {
          @Override
          public TransactionCoordinatorBuilder initiateService(
              Map<String, Object> settings, ServiceRegistryImplementor registry) {
            return wrapFactory(
                TransactionCoordinatorBuilder.class, super.initiateService(settings, registry));
          }
        });
  }

  /** The interfaces differ between Hibernate 6 and 7, so no class could implement both. */
  private static <T> T wrapFactory(Class<T> type, T factory) {
    return createProxy(
        type,
        factory,
        (method, target) -> {
          Object result = target.proceed();
          if (result instanceof TransactionCoordinator coordinator) {
            return wrapFactory(TransactionCoordinator.class, coordinator);
          } else if (result instanceof IsolationDelegate isolator) {
            return createProxy(
                IsolationDelegate.class,
                isolator,
                (call, work) -> ManagedDataSource.callUnwrapped(work));
          } else if (result instanceof DdlTransactionIsolator isolator) {
            return createProxy(
                DdlTransactionIsolator.class,
                isolator,
                (call, work) -> ManagedDataSource.callSchemaTool(work));
          }
          return result;
        });
  }
}
