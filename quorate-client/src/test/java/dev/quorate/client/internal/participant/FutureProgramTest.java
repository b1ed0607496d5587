package dev.quorate.client.internal.participant;

import static java.util.concurrent.CompletableFuture.allOf;
import static java.util.concurrent.CompletableFuture.anyOf;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Named.named;

import dev.quorate.client.TransactionContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Programs with a task that writes (the debit) and one that does not (the lookup). */
@Timeout(120)
class FutureProgramTest {
  /** It spans 100 intervals of the sampler. */
  private static final long SAMPLED_TIMEOUT_MILLIS = 500;

  interface Program {
    void runProgram(Task debit, Task lookup) throws Exception;
  }

  /** A running task that ends after {@link #releaseTask}. */
  record Task(CompletableFuture<Integer> future, CompletableFuture<Boolean> release) {
    static Task startTask(TransactionContext context, boolean writes) {
      CompletableFuture<Boolean> release = new CompletableFuture<>();
      Executor executor = TransactionContext.wrapExecutor(task -> new Thread(task).start());
      return new Task(
          CompletableFuture.supplyAsync(
              () -> {
                if (writes) {
                  context.verifyBinding();
                }
                release.join();
                return 1;
              },
              executor),
          release);
    }

    CompletableFuture<Integer> createStage() {
      return future.thenApply(value -> value);
    }

    void releaseTask() {
      release.complete(true);
    }

    /** It stands for other work of the caller, such as a fallback, that outlasts the task. */
    void finishTask() {
      releaseTask();
      waitUntil(future::isDone);
    }

    /** Releases this task once the calling thread waits for a future, and {@code first} is done. */
    void releaseDuringWait(Future<?> first) {
      Thread caller = Thread.currentThread();
      new Thread(
              () -> {
                waitUntil(() -> first.isDone() && SampledWait.findWait(caller) != null);
                releaseTask();
              })
          .start();
    }

    void releaseDuringWait() {
      releaseDuringWait(CompletableFuture.completedFuture(true));
    }
  }

  static Stream<Named<Program>> listOrdinaryPrograms() {
    return Stream.of(
        named(
            "join of allOf",
            (debit, lookup) -> {
              debit.releaseDuringWait();
              lookup.releaseDuringWait(debit.future);
              allOf(debit.future, lookup.future).join();
            }),
        named(
            "timed get of allOf that gets its result",
            (debit, lookup) -> {
              debit.releaseDuringWait();
              lookup.releaseDuringWait(debit.future);
              allOf(lookup.future, debit.future).get(1, MINUTES);
            }),
        named(
            "local write beside the tasks, then a join",
            (debit, lookup) -> {
              CompletableFuture<?> sum = debit.future.thenCombine(lookup.future, Integer::sum);
              TransactionContext.getCurrent().verifyBinding();
              debit.finishTask();
              lookup.finishTask();
              sum.join();
            }),
        named(
            "timers that do not fire",
            (debit, lookup) -> {
              CompletableFuture<?> stage = debit.createStage().completeOnTimeout(0, 1, MINUTES);
              CompletableFuture<?> all = allOf(stage, lookup.future).orTimeout(1, MINUTES);
              debit.finishTask();
              lookup.releaseDuringWait();
              all.join();
            }),
        named(
            "loop over anyOf",
            (debit, lookup) -> {
              CompletableFuture<?> stage = debit.createStage();
              lookup.releaseDuringWait();
              anyOf(stage, lookup.future).thenApply(value -> value).get(1, MINUTES);
              debit.finishTask();
              anyOf(stage).join();
            }),
        named(
            "applyToEither that the lookup wins, then a join",
            (debit, lookup) -> {
              CompletableFuture<?> first =
                  debit.future.applyToEither(lookup.future, value -> value);
              CompletableFuture<?> stage = debit.createStage();
              lookup.finishTask();
              first.join();
              debit.finishTask();
              stage.join();
            }),
        named(
            "polling of allOf after the debit",
            (debit, lookup) -> {
              CompletableFuture<?> all = allOf(debit.future, lookup.future);
              debit.finishTask();
              waitForTimeout(all);
              lookup.releaseTask();
              Thread.sleep(20); // The caller's work between two polls.
              all.get(1, MINUTES);
            }),
        named(
            "polling of allOf with an unwrapped future",
            (debit, lookup) -> {
              CompletableFuture<Boolean> unwrapped = new CompletableFuture<>();
              CompletableFuture<?> all = allOf(debit.future, unwrapped);
              debit.finishTask();
              waitForTimeout(all);
              unwrapped.completeOnTimeout(true, SAMPLED_TIMEOUT_MILLIS, MILLISECONDS);
              all.join();
            }),
        named(
            "polling of the lookup's stage, then a join of the debit's",
            (debit, lookup) -> {
              CompletableFuture<?> debitStage = debit.createStage();
              CompletableFuture<?> lookupStage = lookup.createStage();
              waitForTimeout(lookupStage);
              debit.releaseDuringWait();
              lookup.releaseDuringWait(debit.future);
              lookupStage.join();
              debitStage.join();
            }),
        named(
            "completeOnTimeout on the lookup's stage",
            (debit, lookup) -> {
              CompletableFuture<?> price =
                  lookup.createStage().completeOnTimeout(0, 1, MILLISECONDS);
              CompletableFuture<?> all = allOf(debit.future, price);
              price.join();
              debit.finishTask();
              all.join();
            }),
        named(
            "completeOnTimeout on a stage, then a join of the debit",
            (debit, lookup) -> {
              debit.createStage().completeOnTimeout(0, 1, MILLISECONDS).join();
              debit.releaseTask();
              debit.future.join();
            }),
        named(
            "completeOnTimeout on allOf, then a join of another allOf",
            (debit, lookup) -> {
              allOf(debit.future, lookup.future).completeOnTimeout(null, 1, MILLISECONDS).join();
              debit.releaseDuringWait();
              lookup.releaseDuringWait(debit.future);
              allOf(debit.future, lookup.future).join();
            }),
        named(
            "timeout of allOf, then a join of each task",
            (debit, lookup) -> {
              waitForTimeout(allOf(debit.future, lookup.future));
              debit.releaseDuringWait();
              lookup.releaseDuringWait();
              lookup.future.join();
              debit.future.join();
            }),
        named(
            "join of the debit, then a timeout of allOf",
            (debit, lookup) -> {
              CompletableFuture<?> all = allOf(debit.future, lookup.future);
              debit.releaseDuringWait();
              debit.future.join();
              waitForTimeout(all);
            }),
        named(
            "timeout of the lookup after the debit",
            (debit, lookup) -> {
              var unused = debit.future.thenCombine(lookup.future, Integer::sum);
              debit.finishTask();
              waitForTimeout(lookup.future);
            }),
        named(
            "stage that nobody waits for",
            (debit, lookup) -> {
              var unused = debit.future.thenCompose(value -> new CompletableFuture<>());
              debit.finishTask();
            }),
        named(
            "latch and minimal stage",
            (debit, lookup) -> {
              CountDownLatch end = new CountDownLatch(1);
              var unused = debit.future.minimalCompletionStage().thenRun(end::countDown);
              debit.releaseTask();
              end.await();
            }),
        named(
            "polling of a chain that exceeds a snapshot",
            (debit, lookup) -> {
              CompletableFuture<Integer> stage = debit.future;
              for (int index = 0; index < 1_000; index++) {
                stage = stage.thenApply(value -> value);
              }
              waitForTimeout(stage);
              debit.releaseTask();
              stage.join();
            }));
  }

  static Stream<Named<Program>> listProgramsWithFallback() {
    return Stream.of(
        named(
            "completeOnTimeout on a stage",
            (debit, lookup) -> debit.createStage().completeOnTimeout(0, 1, MILLISECONDS).join()),
        named(
            "completeOnTimeout on the older of two stages",
            (debit, lookup) -> {
              CompletableFuture<?> stage = debit.createStage();
              var unused = allOf(debit.future);
              stage.thenApply(value -> 1).completeOnTimeout(0, 1, MILLISECONDS).join();
            }),
        named(
            "orTimeout on a stage that another stage follows",
            (debit, lookup) ->
                debit.createStage().orTimeout(1, MILLISECONDS).exceptionally(failure -> 0).join()),
        named(
            "completeOnTimeout on allOf",
            (debit, lookup) ->
                allOf(lookup.future, debit.future).completeOnTimeout(null, 1, MILLISECONDS).join()),
        named("cancellation of a stage", (debit, lookup) -> debit.createStage().cancel(false)),
        named(
            "completeOnTimeout on allOf after the debit",
            (debit, lookup) -> {
              CompletableFuture<?> all = allOf(debit.future, lookup.future);
              debit.finishTask();
              all.completeOnTimeout(null, 1, MILLISECONDS).join();
              lookup.finishTask();
            }),
        named(
            "orTimeout on allOf with an unwrapped future, after the debit",
            (debit, lookup) -> {
              CompletableFuture<Boolean> unwrapped = new CompletableFuture<>();
              CompletableFuture<?> all = allOf(debit.future, unwrapped);
              debit.finishTask();
              all.orTimeout(1, MILLISECONDS).exceptionally(failure -> null).join();
              unwrapped.complete(true);
            }),
        named(
            "timed get of allOf whose unwrapped future ends during the fallback",
            (debit, lookup) -> {
              CompletableFuture<Boolean> unwrapped = new CompletableFuture<>();
              CompletableFuture<?> all = allOf(debit.future, unwrapped);
              debit.finishTask();
              waitForTimeout(all);
              Thread.sleep(SAMPLED_TIMEOUT_MILLIS);
              unwrapped.complete(true);
            }),
        named(
            "completeOnTimeout on allOf whose unwrapped future ends during the fallback",
            (debit, lookup) -> {
              CompletableFuture<Boolean> unwrapped = new CompletableFuture<>();
              CompletableFuture<?> all = allOf(debit.future, unwrapped);
              debit.finishTask();
              all.completeOnTimeout(null, 1, MILLISECONDS).join();
              Thread.sleep(SAMPLED_TIMEOUT_MILLIS);
              unwrapped.complete(true);
            }),
        named(
            "timed get of allOf after the debit",
            (debit, lookup) -> {
              CompletableFuture<?> all = allOf(debit.future, lookup.future);
              debit.finishTask();
              waitForTimeout(all);
            }),
        named(
            "timed get of allOf whose lookup ends during the fallback",
            (debit, lookup) -> {
              CompletableFuture<?> all = allOf(debit.future, lookup.future);
              debit.finishTask();
              waitForTimeout(all.thenApply(value -> 1));
              lookup.finishTask();
            }),
        named(
            "timed get of allOf after the debit, then a join of the lookup",
            (debit, lookup) -> {
              CompletableFuture<?> all = allOf(debit.future, lookup.future);
              debit.finishTask();
              waitForTimeout(all);
              lookup.releaseTask();
              lookup.future.join();
            }),
        named(
            "timed get of allOf, then a join of the lookup",
            (debit, lookup) -> {
              waitForTimeout(allOf(debit.future, lookup.future));
              debit.releaseDuringWait();
              lookup.releaseDuringWait(debit.future);
              lookup.future.join();
            }),
        named(
            "timed get of a stage, then a join of the lookup's stage",
            (debit, lookup) -> {
              CompletableFuture<?> lookupStage = lookup.createStage();
              waitForTimeout(debit.createStage());
              debit.releaseDuringWait();
              lookup.releaseDuringWait(debit.future);
              lookupStage.join();
            }),
        named(
            "timed get of a future that a callback completes",
            (debit, lookup) -> {
              CompletableFuture<Integer> bridge = new CompletableFuture<>();
              var unused = debit.future.thenAccept(bridge::complete);
              waitForTimeout(bridge);
            }));
  }

  @ParameterizedTest
  @MethodSource("listOrdinaryPrograms")
  void programThatGetsTheResultCommits(Program program) throws Exception {
    assertThat(runInTransaction(program).isRollbackOnly()).isFalse();
  }

  @ParameterizedTest
  @MethodSource("listProgramsWithFallback")
  void programWhoseDebitEndsDuringTheFallbackRollsBack(Program program) throws Exception {
    TransactionContext context =
        runInTransaction(
            (debit, lookup) -> {
              program.runProgram(debit, lookup);
              debit.finishTask();
            });

    assertThat(context.getRollbackReason()).contains("got a timeout");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void substituteOfAComposedStageRollsBack() throws Exception {
    TransactionContext context =
        runInTransaction(
            (debit, lookup) -> {
              CompletableFuture<Integer> stage = debit.future.thenCompose(value -> lookup.future);
              debit.finishTask();
              stage.completeOnTimeout(0, SAMPLED_TIMEOUT_MILLIS, MILLISECONDS).join();
              lookup.finishTask();
            });

    assertThat(context.isRollbackOnly()).isTrue();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void pollerCommitsIfAnUnwrappedFutureEndsBetweenTwoWaits() throws Exception {
    TransactionContext context =
        runInTransaction(
            (debit, lookup) -> {
              CompletableFuture<Boolean> unwrapped = new CompletableFuture<>();
              CompletableFuture<?> all = allOf(debit.future, unwrapped);
              debit.finishTask();
              waitForTimeout(all);
              Thread.sleep(SAMPLED_TIMEOUT_MILLIS);
              unwrapped.complete(true);
              all.join();
            });

    assertThat(context.isRollbackOnly()).isFalse();
  }

  @Test
  @ExpectedToFail(value = "getNow only reads a field", withExceptions = AssertionError.class)
  void fallbackAfterGetNowRollsBack() throws Exception {
    TransactionContext context =
        runInTransaction(
            (debit, lookup) -> {
              debit.future.getNow(0);
              debit.finishTask();
            });

    assertThat(context.isRollbackOnly()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "A wait that no sample sees leaves no trace in a stage",
      withExceptions = AssertionError.class)
  void fallbackAfterUnsampledTimeoutOfAStageRollsBack() throws Exception {
    TransactionContext context =
        runInTransaction(
            (debit, lookup) -> {
              assertThatThrownBy(() -> debit.createStage().get(0, MILLISECONDS))
                  .isInstanceOf(TimeoutException.class);
              debit.finishTask();
            });

    assertThat(context.isRollbackOnly()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "A debit that was joined before the allOf leaves the same trace, and must commit",
      withExceptions = AssertionError.class)
  void timeoutOfAllOfThatIsCreatedAfterTheDebitRollsBack() throws Exception {
    TransactionContext context =
        runInTransaction(
            (debit, lookup) -> {
              debit.finishTask();
              waitForTimeout(allOf(debit.future, lookup.future));
            });

    assertThat(context.isRollbackOnly()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "A join of a complete future only reads a field",
      withExceptions = AssertionError.class)
  void joinOfEachTaskCommitsAfterATimeoutThatFollowsTheDebit() throws Exception {
    TransactionContext context =
        runInTransaction(
            (debit, lookup) -> {
              CompletableFuture<?> all = allOf(debit.future, lookup.future);
              debit.finishTask();
              waitForTimeout(all);
              lookup.releaseTask();
              lookup.future.join();
              debit.future.join();
            });

    assertThat(context.isRollbackOnly()).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "An allOf is no dependent of a source that was already complete",
      withExceptions = AssertionError.class)
  void joinOfANewAllOfCommitsAfterATimeoutThatFollowsTheDebit() throws Exception {
    TransactionContext context =
        runInTransaction(
            (debit, lookup) -> {
              CompletableFuture<?> all = allOf(debit.future, lookup.future);
              debit.finishTask();
              waitForTimeout(all);
              lookup.releaseTask();
              allOf(debit.future, lookup.future).join();
            });

    assertThat(context.isRollbackOnly()).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "No probe sees whether a source or a substitute completes the allOf",
      withExceptions = AssertionError.class)
  void secondWaitCommitsIfAnUnwrappedFutureEndsAfterTheDebit() throws Exception {
    TransactionContext context =
        runInTransaction(
            (debit, lookup) -> {
              CompletableFuture<Boolean> unwrapped = new CompletableFuture<>();
              CompletableFuture<?> all = allOf(debit.future, unwrapped);
              var unused =
                  debit.future.thenRun(
                      () ->
                          unwrapped.completeOnTimeout(true, SAMPLED_TIMEOUT_MILLIS, MILLISECONDS));
              waitForTimeout(all);
              debit.releaseDuringWait();
              all.join();
            });

    assertThat(context.isRollbackOnly()).isFalse();
  }

  private static TransactionContext runInTransaction(Program program) throws Exception {
    TransactionContext context = TransactionContext.forTransaction(1, Duration.ofMinutes(2));
    List<Task> tasks = new ArrayList<>();
    try (TransactionContext.Scope ignored = context.bind()) {
      tasks.add(Task.startTask(context, /* writes= */ true));
      tasks.add(Task.startTask(context, /* writes= */ false));
      program.runProgram(tasks.get(0), tasks.get(1));
      PendingWork.recordReturn(context);
    } finally {
      tasks.forEach(Task::releaseTask);
    }
    PendingWork.waitUntilFinished(context);
    return context;
  }

  private static void waitForTimeout(Future<?> future) {
    assertThatThrownBy(() -> future.get(SAMPLED_TIMEOUT_MILLIS, MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
  }

  private static void waitUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean() && !Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(MILLISECONDS.toNanos(1));
    }
  }
}
