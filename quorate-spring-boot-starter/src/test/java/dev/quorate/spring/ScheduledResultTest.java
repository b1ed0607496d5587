package dev.quorate.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.TransactionContext;
import dev.quorate.client.internal.participant.PendingWork;
import io.reactivex.rxjava3.core.Completable;
import io.reactivex.rxjava3.core.Flowable;
import io.reactivex.rxjava3.core.Maybe;
import io.reactivex.rxjava3.core.Observable;
import io.reactivex.rxjava3.core.Single;
import io.reactivex.rxjava3.schedulers.TestScheduler;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionService;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import reactor.core.Disposable;
import reactor.core.publisher.Flux;
import reactor.core.publisher.Mono;
import reactor.core.scheduler.Scheduler;
import reactor.core.scheduler.Schedulers;

/** A task whose result reaches its caller indirectly commits only if the caller gets it. */
class ScheduledResultTest {
  private static ConfigurableApplicationContext application;
  private static Transactions transactions;
  private static DataSource database;
  private static ExecutorService pool;

  private final String orderId = UUID.randomUUID().toString();
  private final CompletableFuture<Boolean> debitWrite = new CompletableFuture<>();
  private final CompletableFuture<Boolean> release = new CompletableFuture<>();

  @EnableAutoConfiguration
  @Import(Transactions.class)
  static class Service {
    @Bean
    static ExecutorService jdkPool() {
      return Executors.newCachedThreadPool();
    }
  }

  @BeforeAll
  static void startService(@TempDir Path directory) {
    application = Applications.startWithEntryTable(Service.class, directory, "scheduled-results");
    transactions = application.getBean(Transactions.class);
    database = application.getBean(DataSource.class);
    pool = application.getBean("jdkPool", ExecutorService.class);
  }

  @AfterAll
  static void stopService() {
    application.close();
  }

  @AfterEach
  void releaseTask() {
    release.complete(true);
  }

  @ParameterizedTest
  @ValueSource(strings = {"subscribeOn", "publishOn", "runOn"})
  void schedulerThatDisposesItsOwnTaskCommits(String operator) throws Exception {
    Scheduler scheduler = Schedulers.fromExecutor(pool);

    transactions.runGlobal(
        () -> {
          Flux<Boolean> debit =
              switch (operator) {
                case "subscribeOn" ->
                    Mono.fromCallable(this::writeDebit).subscribeOn(scheduler).flux();
                case "publishOn" -> Flux.just(1).publishOn(scheduler).map(element -> writeDebit());
                default ->
                    Flux.just(1)
                        .parallel(2)
                        .runOn(scheduler)
                        .map(element -> writeDebit())
                        .sequential();
              };
          assertThat(debit.blockLast()).isTrue();
        });

    Applications.waitForEntryCount(database, orderId, 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reactorTimeoutRollsBack(boolean usesFutures) {
    assertUndone(
        () -> {
          createSlowDebit(usesFutures)
              .timeout(Mono.fromFuture(debitWrite).publishOn(Schedulers.parallel()))
              .onErrorReturn(false)
              .block();
          release.complete(true);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reactorTimeoutWithFallbackPublisherRollsBack(boolean usesFutures) {
    assertUndone(() -> runWithFallbackPublisher(usesFutures));
  }

  @ParameterizedTest
  @ValueSource(strings = {"dispose", "or", "timeout after a value", "assembled outside"})
  void cancellationOfRunningDebitRollsBack(String cause) {
    Mono<Boolean> trigger = Mono.fromFuture(debitWrite).publishOn(Schedulers.parallel());
    Mono<Boolean> outside =
        createSlowDebit(/* usesFutures= */ false).timeout(trigger, Mono.just(false));

    assertUndone(
        () -> {
          Mono<Boolean> debit = createSlowDebit(/* usesFutures= */ false);
          switch (cause) {
            case "dispose" -> {
              Disposable subscription = debit.subscribe();
              debitWrite.join();
              subscription.dispose();
            }
            case "or" -> debit.or(trigger).block();
            case "assembled outside" -> outside.block();
            default ->
                Flux.just(false, true)
                    .publishOn(createScheduler(/* usesFutures= */ false))
                    .map(writes -> writes && writeDebitAndWait())
                    .timeout(Mono.never(), value -> trigger, Mono.just(false))
                    .blockLast();
          }
          release.complete(true);
        });
  }

  @Test
  void fallbackPublisherOfLookupCommitsItsWrite() throws Exception {
    Scheduler scheduler = createScheduler(/* usesFutures= */ false);

    transactions.runGlobal(
        () -> {
          Mono.fromCallable(() -> debitWrite.complete(true) && release.join())
              .subscribeOn(scheduler)
              .timeout(
                  Mono.fromFuture(debitWrite).publishOn(Schedulers.parallel()),
                  Mono.fromCallable(this::writeDebit).subscribeOn(scheduler))
              .block();
          release.complete(true);
        });

    Applications.waitForEntryCount(database, orderId, 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"blockFirst", "next", "zip", "toFuture"})
  void cancellationAfterDeliveryCommits(String operator) throws Exception {
    transactions.runGlobal(
        () -> {
          Mono<Boolean> debit =
              Mono.fromCallable(this::writeDebit)
                  .subscribeOn(createScheduler(/* usesFutures= */ false))
                  .timeout(Applications.TIMEOUT, Mono.just(false));
          Flux<Boolean> values = debit.concatWith(Mono.never()).timeout(Applications.TIMEOUT);
          switch (operator) {
            case "blockFirst" -> values.publishOn(Schedulers.parallel()).blockFirst();
            case "next" -> values.next().block();
            case "zip" -> debit.zipWith(Mono.just(1).publishOn(Schedulers.parallel())).block();
            default -> debit.toFuture().join();
          }
        });

    Applications.waitForEntryCount(database, orderId, 1);
  }

  @Test
  void substituteValueWhoseCallbacksFollowTheTaskRollsBack() {
    assertUndone(
        () -> {
          CompletableFuture<Boolean> debit =
              CompletableFuture.supplyAsync(this::writeDebitAndWait, pool);
          debitWrite.join();
          TransactionContext context = TransactionContext.getCurrent();
          // The latest callback runs first.
          var unused =
              debit.thenRun(
                  () -> {
                    release.complete(true);
                    PendingWork.waitUntilFinished(context);
                  });
          debit.complete(false);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reactorErrorAfterWriteRollsBack(boolean usesFutures) {
    assertUndone(
        () ->
            Mono.fromCallable(this::writeDebitAndFail)
                .subscribeOn(createScheduler(usesFutures))
                .onErrorReturn(false)
                .block());
  }

  @Test
  void errorOfAnotherSourceRollsBackDeliveredDebit() {
    assertUndone(
        () -> {
          Mono<Boolean> chain =
              Flux.just(1)
                  .publishOn(createScheduler(/* usesFutures= */ false))
                  .map(element -> writeDebit())
                  .then(Mono.<Boolean>error(new IllegalStateException("Intended failure")));
          assertThatThrownBy(chain::block).hasMessage("Intended failure");
        });
  }

  @Test
  @ExpectedToFail(
      value = "The error passes no observed operator, like one of a later lookup",
      withExceptions = AssertionError.class)
  void handledErrorAfterTheLastChangeOfThreadsRollsBack() {
    assertUndone(
        () ->
            Mono.just(1)
                .publishOn(createScheduler(/* usesFutures= */ false))
                .map(element -> writeDebitAndFail())
                .onErrorReturn(false)
                .block());
  }

  @Test
  void handledErrorOfLookupAfterDebitCommits() throws Exception {
    transactions.runGlobal(
        () ->
            Mono.fromCallable(this::writeDebit)
                .subscribeOn(createScheduler(/* usesFutures= */ false))
                .flatMap(
                    element -> Mono.<Boolean>never().timeout(Mono.just(1)).onErrorReturn(false))
                .block());

    Applications.waitForEntryCount(database, orderId, 1);
  }

  @Test
  void substituteValueOfRunningTaskRollsBack() {
    assertUndone(
        () -> {
          CompletableFuture<Boolean> debit =
              CompletableFuture.supplyAsync(this::writeDebitAndWait, pool);
          debitWrite.join();
          // After completeOnTimeout, the woken caller can run the future's callbacks too.
          debit.complete(false);
          release.complete(true);
        });
  }

  @Test
  void failedTaskOfCompletionServiceRollsBack() {
    assertUndone(
        () -> {
          CompletionService<Boolean> completions = new ExecutorCompletionService<>(pool);
          var unused = completions.submit(this::writeDebitAndFail);
          assertThatThrownBy(completions.take()::get).hasRootCauseMessage("Intended failure");
        });
  }

  @Test
  void callerThatStopsPollingRollsBack() {
    assertUndone(
        () -> {
          assertThat(pool.submit(this::writeDebitAndWait).isDone()).isFalse();
          debitWrite.join();
          release.complete(true);
        });
  }

  @Test
  void callerThatPollsUntilCompletionCommits() throws Exception {
    transactions.runGlobal(
        () -> {
          Future<Boolean> debit = pool.submit(this::writeDebitAndWait);
          assertThat(debit.isDone()).isFalse();
          release.complete(true);
          Applications.waitUntilAsserted(() -> assertThat(debit.isDone()).isTrue());
        });

    Applications.waitForEntryCount(database, orderId, 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Single", "Maybe", "Completable", "Observable", "Flowable", "observeOn"})
  @SuppressWarnings("CheckReturnValue") // The test checks the writes.
  void rxJavaTaskCommitsOnlyIfItsResultIsDelivered(String source) throws Exception {
    TestScheduler clock = new TestScheduler();
    var unused = debitWrite.thenRunAsync(() -> clock.advanceTimeBy(1, TimeUnit.SECONDS));

    assertUndone(
        () -> {
          createRxJavaDebit(source, this::writeDebitAndWait)
              .timeout(1, TimeUnit.SECONDS, clock, Single.just(false))
              .blockingGet();
          release.complete(true);
        });
    if (!source.equals("observeOn")) {
      assertUndone(
          () ->
              createRxJavaDebit(source, this::writeDebitAndFail)
                  .onErrorReturnItem(false)
                  .blockingGet());
    }
    transactions.runGlobal(
        () ->
            createRxJavaDebit(source, this::writeDebit)
                .timeout(1, TimeUnit.MINUTES, Single.just(false))
                .toObservable()
                .blockingFirst());

    Applications.waitForEntryCount(database, orderId, 1);
  }

  @SuppressWarnings("UnnecessaryMethodReference") // It hides the type of the pool.
  private static Single<Boolean> createRxJavaDebit(String source, Callable<Boolean> debit) {
    var scheduler = io.reactivex.rxjava3.schedulers.Schedulers.from(pool::execute);
    return switch (source) {
      case "Single" -> Single.fromCallable(debit).subscribeOn(scheduler);
      case "Maybe" -> Maybe.fromCallable(debit).subscribeOn(scheduler).toSingle();
      case "Completable" ->
          Completable.fromCallable(debit).subscribeOn(scheduler).toSingleDefault(true);
      case "Observable" -> Observable.fromCallable(debit).subscribeOn(scheduler).firstOrError();
      case "Flowable" -> Flowable.fromCallable(debit).subscribeOn(scheduler).firstOrError();
      default -> Single.just(1).observeOn(scheduler).map(element -> debit.call());
    };
  }

  private void runWithFallbackPublisher(boolean usesFutures) {
    createSlowDebit(usesFutures)
        .timeout(Mono.fromFuture(debitWrite).publishOn(Schedulers.parallel()), Mono.just(false))
        .block();
    release.complete(true);
  }

  private Mono<Boolean> createSlowDebit(boolean usesFutures) {
    return Mono.fromCallable(this::writeDebitAndWait).subscribeOn(createScheduler(usesFutures));
  }

  /** Reactor calls {@code submit} only on an {@link ExecutorService}. */
  @SuppressWarnings("UnnecessaryMethodReference") // It hides the type of the pool.
  private static Scheduler createScheduler(boolean usesFutures) {
    Executor plainExecutor = pool::execute;
    return Schedulers.fromExecutor(usesFutures ? pool : plainExecutor);
  }

  private boolean writeDebit() {
    Applications.insertEntry(database, orderId);
    return true;
  }

  private boolean writeDebitAndWait() {
    debitWrite.complete(writeDebit());
    return release.join();
  }

  private boolean writeDebitAndFail() {
    writeDebit();
    throw new IllegalStateException("Intended failure");
  }

  private void assertUndone(Transactions.Work work) {
    transactions.assertRollback(work);
    Applications.waitForEntryCount(database, orderId, 0);
  }
}
