package dev.quorate.spring.executor;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.internal.context.TransactionScope;
import java.util.function.Supplier;
import kotlin.coroutines.AbstractCoroutineContextElement;
import kotlin.coroutines.Continuation;
import kotlin.coroutines.CoroutineContext;
import kotlinx.coroutines.ThreadContextElement;

/** Binds a global transaction or local scope to each thread that runs a Kotlin coroutine. */
public final class TransactionCoroutineContext extends AbstractCoroutineContextElement
    implements ThreadContextElement<Runnable> {
  private static final CoroutineContext.Key<TransactionCoroutineContext> KEY =
      new CoroutineContext.Key<>() {};

  private final Supplier<TransactionContext.Scope> binding = TransactionContext.captureBinding();

  private TransactionCoroutineContext() {
    super(KEY);
  }

  /** Returns the calling thread's scope, as in {@code runBlocking(dispatcher + captureScope())}. */
  public static CoroutineContext captureScope() {
    return new TransactionCoroutineContext();
  }

  @Override
  public Runnable updateThreadContext(CoroutineContext context) {
    return TransactionScope.restoreBinding(binding)::close;
  }

  @Override
  public void restoreThreadContext(CoroutineContext context, Runnable closeAction) {
    closeAction.run();
  }

  /** Returns a view of {@code continuation} whose context has the calling thread's scope. */
  static Object addScope(Object continuation) {
    Continuation<?> delegate = (Continuation<?>) continuation;
    CoroutineContext context = delegate.getContext().plus(captureScope());
    return new Continuation<Object>() {
      @Override
      public CoroutineContext getContext() {
        return context;
      }

      @Override
      public void resumeWith(Object result) {
        delegate.resumeWith(result);
      }
    };
  }
}
