package dev.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.Semaphore;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class TransactionContextTest {
  private static final String HEADER_PREFIX = "000000000000002a-0000000000000001-5000";

  private final TransactionContext context = TransactionContext.forTransaction(42);

  @AfterEach
  void assertThreadIsUnbound() {
    assertThat(TransactionContext.getCurrent()).isNull();
  }

  @Test
  void stageInsideBoundCallCannotWrite() {
    CompletableFuture<Void> future = new CompletableFuture<>();
    CompletableFuture<Void> stage = future.thenRun(context::verifyBinding);
    CompletableFuture<Void> declaredStage =
        future.thenRun(() -> TransactionContext.runLocal(context::verifyBinding));

    context.callBound(() -> future.complete(null));

    assertThatThrownBy(stage::join).hasMessageContaining("A dependent stage");
    assertThatThrownBy(declaredStage::join).hasMessageContaining("A dependent stage");
  }

  @Test
  void cachedInspectionHidesNoInnerStage() {
    CompletableFuture<Void> future = new CompletableFuture<>();
    CompletableFuture<Void> stage = future.thenRun(context::verifyBinding);
    CompletableFuture<Boolean> nestedStage =
        future.thenApply(value -> TransactionContext.callWithCachedInspection(this::verifyBinding));

    context.callBound(
        () ->
            TransactionContext.callWithCachedInspection(
                () -> {
                  assertThat(verifyBinding()).isTrue();
                  return verifyBinding() && future.complete(null);
                }));

    assertThatThrownBy(stage::join).hasMessageContaining("A dependent stage");
    assertThatThrownBy(nestedStage::join).hasMessageContaining("A dependent stage");
  }

  /** The inspection inside the inner bound call ends before it reaches the caching frame. */
  @Test
  void cachedInspectionHidesNoOuterStage() {
    TransactionContext inner = TransactionContext.forTransaction(43);
    CompletableFuture<Void> future = new CompletableFuture<>();
    CompletableFuture<Boolean> stage =
        future.thenApply(
            value ->
                TransactionContext.callWithCachedInspection(
                    () -> {
                      TransactionContext.LocalCallable<Boolean, RuntimeException> write =
                          () -> {
                            inner.verifyBinding();
                            return true;
                          };
                      return inner.callBound(write) && verifyBinding();
                    }));

    context.callBound(() -> future.complete(null));

    assertThatThrownBy(stage::join).hasMessageContaining("A dependent stage");
    assertThat(inner.isRollbackOnly()).isFalse();
  }

  private boolean verifyBinding() {
    context.verifyBinding();
    return true;
  }

  @Test
  void boundCallInsideStageCanWrite() {
    CompletableFuture<Void> future = new CompletableFuture<>();
    CompletableFuture<Boolean> stage =
        future.thenApply(
            value ->
                context.callBound(
                    () -> {
                      context.verifyBinding();
                      TransactionContext.runLocal(context::verifyBinding);
                      return true;
                    }));

    TransactionContext.forTransaction(43).callBound(() -> future.complete(null));

    assertThat(stage.join()).isTrue();
    assertThat(context.isRollbackOnly()).isFalse();
  }

  @Test
  void stageIsInLocalScopeOnlyIfItDeclaresOne() {
    CompletableFuture<Void> future = new CompletableFuture<>();
    CompletableFuture<Boolean> stage =
        future.thenApply(value -> TransactionContext.isInLocalScope());
    CompletableFuture<Boolean> declaredStage =
        future.thenApply(value -> TransactionContext.callLocal(TransactionContext::isInLocalScope));

    TransactionContext.runLocal(() -> future.complete(null));

    assertThat(stage.join()).isFalse();
    assertThat(declaredStage.join()).isTrue();
  }

  /** Otherwise the inner call's anchor would hide the stage from the outer call's binding. */
  @Test
  void boundCallOutlastsTheScopeAroundIt() {
    TransactionContext inner = TransactionContext.forTransaction(43);

    TransactionContext current =
        context.callBound(
            () -> {
              TransactionContext.Scope middle = TransactionContext.join(null);
              return inner.callBound(
                  () -> {
                    middle.close();
                    return TransactionContext.getCurrent();
                  });
            });

    assertThat(current).isSameAs(inner);
  }

  /** The other worker runs the awaited task, and blocks until its queued task was stolen. */
  @Test
  void taskThatAWorkerStealsWhileItJoinsATaskCannotWrite() throws Exception {
    ForkJoinPool pool = new ForkJoinPool(2);
    Semaphore forked = new Semaphore(0);
    Semaphore stolen = new Semaphore(0);
    ForkJoinTask<?> foreignTask =
        ForkJoinTask.adapt(
            () -> {
              stolen.release();
              context.verifyBinding();
            });
    ForkJoinTask<?> awaitedTask =
        ForkJoinTask.adapt(
            () -> {
              var unused = foreignTask.fork();
              forked.release();
              stolen.acquireUninterruptibly();
            });
    try {
      CompletableFuture.runAsync(
              () -> {
                try (TransactionContext.Scope ignored = context.bind()) {
                  var unused = awaitedTask.fork();
                  forked.acquireUninterruptibly();
                  // The joined task itself keeps the context if no other worker takes it.
                  ForkJoinTask.adapt(context::verifyBinding).fork().join();
                  awaitedTask.join();
                }
              },
              pool)
          .get();
    } finally {
      pool.shutdown();
    }

    assertThatThrownBy(foreignTask::join).hasMessageContaining("ForkJoinPool");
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

  /** The task is queued before the binding, so it does not belong to the transaction. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void unrelatedTaskThatAJoiningWorkerRunsCanWrite() throws Exception {
    ForkJoinPool pool = new ForkJoinPool(1);
    Runnable write =
        () -> {
          TransactionContext current = TransactionContext.getCurrent();
          if (current != null) {
            current.verifyBinding();
          }
        };
    try {
      CompletableFuture.runAsync(
              () -> {
                CompletableFuture<Void> unrelatedTask = CompletableFuture.runAsync(write, pool);
                try (TransactionContext.Scope ignored = context.bind()) {
                  unrelatedTask.exceptionally(failure -> null).join();
                }
              },
              pool)
          .get();
    } finally {
      pool.shutdown();
    }

    assertThat(context.isRollbackOnly()).isFalse();
  }

  @Test
  void headerAndReceiptHaveTheSyntaxOfThePreviousRelease() {
    assertThat(context.beginCall().getHeaderValue()).matches("0{14}2a-0{16}-[0-9]+-[0-9a-f]{16}-3");
    assertThat(TransactionContext.fromHeader(HEADER_PREFIX + "-f123456789abcdef-3").createReceipt())
        .isEqualTo("f123456789abcdef-0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "-f123456789abcdef-2", "-f123456789abcdef-2-0123456789abcd02"})
  void headerWithoutReceiptIsRefused(String suffix) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> TransactionContext.join(HEADER_PREFIX + suffix))
        .withMessageContaining("with beginCall()");
  }

  @Test
  void receiptThatListsCallsWithoutReceiptIsRefused() {
    try (OutgoingCall call = context.beginCall()) {
      call.recordReceipt(
          TransactionContext.fromHeader(call.getHeaderValue()).createReceipt() + "-ffffffc48d1");
    }

    assertThat(context.getRollbackReason()).endsWith("with beginCall()");
  }

  @Test
  void joinBindsHeaderAndReportsRollbackOnly() {
    try (var scope = TransactionContext.join(context.beginCall().getHeaderValue())) {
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
  void headerIsParsedExactlyIfItHasTheSyntax() {
    String header = HEADER_PREFIX + "-00000000000000Ab-3";
    Pattern syntax = Pattern.compile("(\\p{XDigit}{16}-){2}\\d{1,9}-\\p{XDigit}{16}-3");
    for (int index = 0; index < header.length(); index++) {
      for (String replacement : List.of("", "-", "+", "f", "g", "1", "111111", "1111111", "٣")) {
        String value = header.substring(0, index) + replacement + header.substring(index + 1);
        Throwable failure = catchThrowable(() -> TransactionContext.fromHeader(value));

        assertThat(failure != null && String.valueOf(failure.getMessage()).contains("header"))
            .as(value)
            .isEqualTo(!syntax.matcher(value).matches());
      }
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
