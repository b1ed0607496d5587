package dev.quorate.client.internal.participant;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Named.named;

import dev.quorate.client.TransactionContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionService;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An executor wraps a task before Quorate gets it. No task runs before {@link #runTasks}. */
// A probe counts the completions of its thread, which must not include those of earlier tests.
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TaskWrapperTest {
  private final TransactionContext context =
      TransactionContext.forTransaction(1, Duration.ofMinutes(2));
  private final List<Runnable> queuedTasks = new ArrayList<>();
  private final Executor pool = TransactionContext.wrapExecutor(queuedTasks::add);

  interface Program {
    void runProgram() throws Exception;
  }

  static final class ClassWrapper implements Runnable {
    private final Runnable task;

    ClassWrapper(Runnable task) {
      this.task = task;
    }

    @Override
    public void run() {
      task.run();
    }
  }

  record RecordWrapper(Runnable task) implements Runnable {
    @Override
    public void run() {
      task.run();
    }
  }

  @SuppressWarnings("UnnecessaryMethodReference") // It is the wrapper.
  static Runnable createLambdaWrapper(Runnable task) {
    return task::run;
  }

  static Stream<Named<UnaryOperator<Runnable>>> listWrappers() {
    return Stream.of(
        named("class", ClassWrapper::new),
        named("lambda", TaskWrapperTest::createLambdaWrapper),
        named("lambda in a class", task -> new ClassWrapper(createLambdaWrapper(task))),
        named("class in a lambda", task -> createLambdaWrapper(new ClassWrapper(task))),
        named("class in a record", task -> new RecordWrapper(new ClassWrapper(task))));
  }

  @ParameterizedTest
  @MethodSource("listWrappers")
  void timedGetOfDebitThatEndsDuringTheFallbackRollsBack(UnaryOperator<Runnable> wrapper)
      throws Exception {
    runInTransaction(() -> runFallbackAfterTimeout(this::runDebit, wrapper));

    assertThat(context.getRollbackReason()).contains("got a timeout");
  }

  @ParameterizedTest
  @MethodSource("listWrappers")
  void timedGetOfLookupCommits(UnaryOperator<Runnable> wrapper) throws Exception {
    runInTransaction(() -> runFallbackAfterTimeout(() -> 1, wrapper));

    assertThat(context.isRollbackOnly()).isFalse();
  }

  @ParameterizedTest
  @MethodSource("listWrappers")
  void deliveredDebitCommits(UnaryOperator<Runnable> wrapper) throws Exception {
    runInTransaction(
        () -> {
          Future<Integer> debit = startTask(this::runDebit, wrapper);
          runTasks();
          assertThat(debit.get()).isEqualTo(1);
        });

    assertThat(context.isRollbackOnly()).isFalse();
  }

  @Test
  void copyOfLambdaKeepsItsCapturedValues() throws Exception {
    List<String> events = new ArrayList<>();

    runInTransaction(
        () -> {
          var unused = startTask(this::runDebit, task -> createLogger(events, "a", 7, "b", task));
          runTasks();
        });

    assertThat(events).containsExactly("a7", "b");
  }

  @Test
  void exceptionInImmutableWrapperRollsBack() throws Exception {
    runInTransaction(
        () -> {
          Future<Integer> debit = startTask(this::runFailingDebit, RecordWrapper::new);
          runTasks();
          assertThatThrownBy(debit::get).hasRootCauseMessage("Intended failure");
        });

    assertThat(context.getRollbackReason()).contains("an exception");
  }

  @Test
  void callerThatPollsADeferredSubmissionCommits() throws Exception {
    runInTransaction(
        () -> {
          List<Runnable> backlog = new ArrayList<>();
          Future<Integer> debit = CompletableFuture.supplyAsync(this::runDebit, backlog::add);
          pool.execute(() -> pool.execute(new ClassWrapper(backlog.get(0))));
          runTasks();
          waitForTimeout(debit);
          runTasks();
          assertThat(debit.get()).isEqualTo(1);
        });

    assertThat(context.isRollbackOnly()).isFalse();
  }

  @Test
  @ExpectedToFail(value = "A record's field is immutable", withExceptions = AssertionError.class)
  void timedGetOfDebitInARecordRollsBack() throws Exception {
    runInTransaction(() -> runFallbackAfterTimeout(this::runDebit, RecordWrapper::new));

    assertThat(context.isRollbackOnly()).isTrue();
  }

  static Stream<Named<UnaryOperator<Runnable>>> listServiceWrappers() {
    return Stream.of(named("none", task -> task), named("class", ClassWrapper::new));
  }

  @ParameterizedTest
  @MethodSource("listServiceWrappers")
  void failedDebitOfCompletionServiceRollsBack(UnaryOperator<Runnable> wrapper) throws Exception {
    runInTransaction(
        () -> {
          CompletionService<Integer> service = createService(wrapper);
          var unused = service.submit(this::runFailingDebit);
          runTasks();
          assertThatThrownBy(service.take()::get).hasRootCauseMessage("Intended failure");
        });

    assertThat(context.getRollbackReason()).contains("an exception");
  }

  @ParameterizedTest
  @MethodSource("listServiceWrappers")
  void debitBesideFailedAndCancelledLookupsOfCompletionServiceCommits(
      UnaryOperator<Runnable> wrapper) throws Exception {
    runInTransaction(
        () -> {
          CompletionService<Integer> service = createService(wrapper);
          Future<Integer> debit = service.submit(this::runDebit);
          Future<Integer> lookup = service.submit(() -> Integer.valueOf("no number"));
          service.submit(() -> 1).cancel(/* mayInterruptIfRunning= */ true);
          runTasks();
          assertThat(debit.get()).isEqualTo(1);
          assertThatThrownBy(lookup::get).hasCauseInstanceOf(NumberFormatException.class);
        });

    assertThat(context.isRollbackOnly()).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "A poll that returns null leaves no trace in the queue or in the future",
      withExceptions = AssertionError.class)
  void timedPollOfCompletionServiceRollsBack() throws Exception {
    runInTransaction(
        () -> {
          CompletionService<Integer> service = createService(task -> task);
          var unused = service.submit(this::runDebit);
          assertThat(service.poll(1, MILLISECONDS)).isNull();
          runTasks();
        });

    assertThat(context.isRollbackOnly()).isTrue();
  }

  private static Runnable createLogger(
      List<String> events, String startEvent, long taskId, String endEvent, Runnable task) {
    return () -> {
      events.add(startEvent + taskId);
      task.run();
      events.add(endEvent);
    };
  }

  private CompletionService<Integer> createService(UnaryOperator<Runnable> wrapper) {
    return new ExecutorCompletionService<>(task -> pool.execute(wrapper.apply(task)));
  }

  private Future<Integer> startTask(Supplier<Integer> function, UnaryOperator<Runnable> wrapper) {
    return CompletableFuture.supplyAsync(function, task -> pool.execute(wrapper.apply(task)));
  }

  private void runFallbackAfterTimeout(Supplier<Integer> function, UnaryOperator<Runnable> wrapper)
      throws InterruptedException {
    waitForTimeout(startTask(function, wrapper));
    runTasks();
  }

  private int runDebit() {
    context.verifyBinding();
    return 1;
  }

  private int runFailingDebit() {
    context.verifyBinding();
    throw new IllegalStateException("Intended failure");
  }

  /** Runs the tasks that are queued now on another thread, and waits for their end. */
  private void runTasks() throws InterruptedException {
    List<Runnable> tasks = List.copyOf(queuedTasks);
    queuedTasks.clear();
    Thread thread = new Thread(() -> tasks.forEach(Runnable::run));
    thread.start();
    thread.join();
  }

  private void runInTransaction(Program program) throws Exception {
    try (TransactionContext.Scope ignored = context.bind()) {
      program.runProgram();
      PendingWork.recordReturn(context);
    }
    PendingWork.waitUntilFinished(context);
  }

  private static void waitForTimeout(Future<?> future) {
    assertThatThrownBy(() -> future.get(1, MILLISECONDS)).isInstanceOf(TimeoutException.class);
  }
}
