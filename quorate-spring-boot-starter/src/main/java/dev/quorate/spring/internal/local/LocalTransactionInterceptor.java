package dev.quorate.spring.internal.local;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.internal.context.Invocation;
import dev.quorate.spring.internal.context.RequestEntities;
import dev.quorate.spring.internal.context.UnmanagedEntities;
import dev.quorate.spring.internal.events.LocalTransactionStack;
import java.lang.reflect.Method;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.springframework.cglib.proxy.MethodInterceptor;
import org.springframework.cglib.proxy.MethodProxy;
import org.springframework.transaction.IllegalTransactionStateException;
import org.springframework.transaction.TransactionDefinition;
import org.springframework.transaction.support.DefaultTransactionStatus;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/** Overrides the template methods of one {@code AbstractPlatformTransactionManager}. */
final class LocalTransactionInterceptor implements MethodInterceptor {
  static final Set<String> METHOD_NAMES =
      Set.of(
          "doBegin",
          "prepareSynchronization",
          "doCommit",
          "doRollback",
          "doCleanupAfterCompletion");

  private final @Nullable RequiresNew requiresNew;
  private final OutcomeCallbacks callbacks;

  /** By the manager's transaction object. */
  private final Map<Object, EnclosedTransaction> transactions = new ConcurrentHashMap<>();

  LocalTransactionInterceptor(@Nullable RequiresNew requiresNew, OutcomeCallbacks callbacks) {
    this.requiresNew = requiresNew;
    this.callbacks = callbacks;
  }

  @Override
  public @Nullable Object intercept(
      Object manager, Method method, Object[] arguments, MethodProxy proxy) throws Throwable {
    Invocation original = () -> proxy.invokeSuper(manager, arguments);
    if (method.getName().equals("doBegin")) {
      TransactionDefinition definition = (TransactionDefinition) arguments[1];
      if (!definition.isReadOnly()) {
        PersistenceContexts.checkSuspendedChanges();
      }
      beginTransaction(arguments[0], definition, original);
      if (!definition.isReadOnly()) {
        UnmanagedEntities.recordWriteTransaction();
      }
      return null;
    }
    if (method.getName().equals("prepareSynchronization")) {
      original.proceed();
      LocalTransactionStack.pushStatus((DefaultTransactionStatus) arguments[0]);
      registerObserver((DefaultTransactionStatus) arguments[0]);
      return null;
    }
    if (arguments[0] instanceof DefaultTransactionStatus status) {
      try {
        return endTransaction(method, arguments, original);
      } finally {
        LocalTransactionStack.recordEnd(status);
      }
    }
    LocalTransactionStack.removeCompleted();
    return endTransaction(method, arguments, original);
  }

  private @Nullable Object endTransaction(Method method, Object[] arguments, Invocation original)
      throws Throwable {
    Object key =
        arguments[0] instanceof DefaultTransactionStatus status
            ? status.getTransaction()
            : arguments[0];
    EnclosedTransaction transaction = transactions.get(key);
    if (transaction == null) {
      return original.proceed();
    }
    switch (method.getName()) {
      case "doCommit" ->
          transaction.commit(
              (DefaultTransactionStatus) arguments[0], original, callbacks.getPolicy());
      case "doRollback" -> transaction.rollback((DefaultTransactionStatus) arguments[0], original);
      default -> {
        transactions.remove(key);
        transaction.cleanUp(original, callbacks);
      }
    }
    return null;
  }

  private void registerObserver(DefaultTransactionStatus status) {
    if (status.isNewSynchronization() && status.hasTransaction()) {
      RequestEntities.listBound()
          .forEach(TransactionSynchronizationManager::registerSynchronization);
    }
    TransactionContext context = TransactionContext.getCurrent();
    if (context != null && status.isNewSynchronization()) {
      TransactionSynchronizationManager.registerSynchronization(
          status.hasTransaction()
              ? new SavepointObserver(context)
              : new EmptyTransaction(context, callbacks));
      EnclosedTransaction transaction =
          status.hasTransaction() ? transactions.get(status.getTransaction()) : null;
      if (transaction != null) {
        TransactionSynchronizationManager.registerSynchronization(transaction.getSeparateEvents());
      }
    }
  }

  private void beginTransaction(Object key, TransactionDefinition definition, Invocation original)
      throws Throwable {
    TransactionContext context = TransactionContext.getCurrent();
    if (context == null) {
      original.proceed();
      return;
    }
    boolean isRequiresNew = RequiresNew.appliesTo(definition);
    if (isRequiresNew && requiresNew == null) {
      throw new IllegalTransactionStateException(
          RequiresNew.describeMissingSetting(
              Objects.requireNonNullElse(definition.getName(), "A programmatic transaction")));
    }
    EnclosedTransaction transaction = new EnclosedTransaction(context, definition.isReadOnly());
    transaction.begin(original, isRequiresNew && requiresNew == RequiresNew.INDEPENDENT);
    transactions.put(key, transaction);
  }
}
