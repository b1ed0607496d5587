package dev.quorate.spring.internal.hibernate;

import dev.quorate.jdbc.internal.proxy.MapperConnections;
import jakarta.persistence.EntityManager;
import jakarta.transaction.Synchronization;
import java.sql.Connection;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import org.hibernate.engine.spi.SessionImplementor;
import org.hibernate.persister.entity.EntityPersister;
import org.hibernate.resource.transaction.spi.TransactionStatus;
import org.jspecify.annotations.Nullable;

/** The reads whose results a Hibernate session keeps. */
public final class SessionReads {
  /** The sessions with a pending check. Hibernate logs each repeated registration. */
  private static final Set<SessionImplementor> REGISTERED_SESSIONS =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  private record CommitCheck(SessionImplementor session) implements Synchronization {
    /** Follows the last flush. */
    @Override
    public void beforeCompletion() {
      REGISTERED_SESSIONS.remove(session);
      session.doWork(MapperConnections::validateOmittedWrite);
    }

    @Override
    public void afterCompletion(int status) {
      REGISTERED_SESSIONS.remove(session);
    }
  }

  private SessionReads() {}

  public static boolean isEmptySession(EntityManager entityManager) {
    return entityManager.getDelegate() instanceof SessionImplementor session
        && session.getPersistenceContextInternal().getNumberOfManagedEntities() == 0;
  }

  /** The connection that a session holds has the request's queries in a scope of its own. */
  public static void addFailureActions(EntityManager entityManager, List<Runnable> failureActions) {
    if (entityManager.getDelegate() instanceof SessionImplementor session
        && session.getJdbcCoordinator().getLogicalConnection().isPhysicallyConnected()) {
      session.doWork(connection -> MapperConnections.addFailureActions(connection, failureActions));
    }
  }

  /** Returns the connection that a session keeps between transactions, as with open-in-view. */
  public static @Nullable Connection findIdleConnection(EntityManager entityManager) {
    if (!entityManager.isOpen()
        || !(entityManager.getDelegate() instanceof SessionImplementor session)) {
      return null;
    }
    var connection = session.getJdbcCoordinator().getLogicalConnection();
    // The session's isTransactionInProgress can be false for one that is marked for rollback.
    return connection.isPhysicallyConnected()
            && connection
                .getPhysicalJdbcTransaction()
                .getStatus()
                .isOneOf(
                    TransactionStatus.NOT_ACTIVE,
                    TransactionStatus.COMMITTED,
                    TransactionStatus.ROLLED_BACK)
        ? connection.getPhysicalConnection()
        : null;
  }

  /** Makes the commit of the open local transaction validate its reads, even without a write. */
  public static void validateAtCommit(EntityManager entityManager, Class<?> entityType) {
    if (entityManager.getDelegate() instanceof SessionImplementor session
        && session.isTransactionInProgress()
        && isUndoable(session, entityType)
        && REGISTERED_SESSIONS.add(session)) {
      session
          .getTransactionCoordinator()
          .getLocalSynchronizations()
          .registerSynchronization(new CommitCheck(session));
    }
  }

  private static boolean isUndoable(SessionImplementor session, Class<?> entityType) {
    EntityPersister persister =
        session.getFactory().getMappingMetamodel().findEntityDescriptor(entityType);
    return persister != null
        && (persister.hasCascades()
            || !MappingIntegrator.findDatabases(session.getFactory())
                .areExcluded(
                    Arrays.stream(persister.getQuerySpaces()).map(String::valueOf).toList()));
  }
}
