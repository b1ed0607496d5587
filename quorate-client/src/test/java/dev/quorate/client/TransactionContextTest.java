package dev.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class TransactionContextTest {
  private final TransactionContext context = TransactionContext.forTransaction(42);

  @AfterEach
  void assertThreadIsUnbound() {
    assertThat(TransactionContext.getCurrent()).isNull();
  }

  /** The only worker runs its queued task while it joins. */
  @Test
  void taskThatAJoiningWorkerRunsCanWriteOnlyIfItIsWrapped() throws Exception {
    ForkJoinPool pool = new ForkJoinPool(1);
    CompletableFuture<Void> result =
        CompletableFuture.runAsync(
            () -> {
              try (TransactionContext.Scope ignored = context.bind()) {
                CompletableFuture.runAsync(TransactionContext.wrap(context::verifyBinding), pool)
                    .join();
                assertThatThrownBy(CompletableFuture.runAsync(context::verifyBinding, pool)::join)
                    .hasMessageContaining("ForkJoinPool");
              }
            },
            pool);
    try {
      result.get();
    } finally {
      pool.shutdown();
    }

    assertThat(context.isRollbackOnly()).isTrue();
  }

  @Test
  void joinBindsHeaderAndReportsRollbackOnly() {
    try (var scope = TransactionContext.join(context.getHeaderValue())) {
      assertThat(TransactionContext.getCurrent().getTransactionId()).isEqualTo(42);
      TransactionContext.getCurrent().markRollbackOnly();
      assertThat(scope.isRollbackOnly()).isTrue();
    }
  }

  @Test
  void joinWithoutHeaderHidesOuterContext() {
    try (var outer = context.bind()) {
      try (var inner = TransactionContext.join(null)) {
        assertThat(TransactionContext.getCurrent()).isNull();
      }
      assertThat(TransactionContext.getCurrent()).isSameAs(context);
    }
  }

  @Test
  void malformedHeaderIsRefused() {
    assertThatIllegalArgumentException().isThrownBy(() -> TransactionContext.join("1\r\nX: y"));
  }

  @Test
  void outerScopeEndsLeakedInnerScope() {
    TransactionContext.Scope leaked;
    try (var outer = TransactionContext.join(null)) {
      leaked = context.bind();
    }
    assertThat(TransactionContext.getCurrent()).isNull();
    try (var next = context.bind()) {
      leaked.close();
      assertThat(TransactionContext.getCurrent()).isSameAs(context);
    }
  }

  @Test
  void closeOnAnotherThreadUnbinds() {
    CompletableFuture.runAsync(context.bind()::close).join();
    assertThat(TransactionContext.getCurrent()).isNull();
  }

  @Test
  void wrappedTaskThatThrowsUnbinds() {
    Callable<Void> task;
    try (var scope = context.bind()) {
      task =
          TransactionContext.wrapCallable(
              () -> {
                throw new IllegalStateException(TransactionContext.getCurrent().toString());
              });
    }
    assertThatIllegalStateException().isThrownBy(task::call).withMessage(context.toString());
  }

  @Test
  void wrappedExecutorPropagatesPerTask() {
    ExecutorService worker = Executors.newSingleThreadExecutor();
    List<TransactionContext> observed = new ArrayList<>();
    Runnable observer = () -> observed.add(TransactionContext.getCurrent());
    try (var scope = context.bind()) {
      TransactionContext.wrapExecutor(worker).execute(observer);
    }
    CompletableFuture.runAsync(observer, worker).join();
    worker.shutdown();

    assertThat(observed).containsExactly(context, null);
  }
}
