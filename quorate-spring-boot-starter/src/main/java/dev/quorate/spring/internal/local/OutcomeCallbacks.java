package dev.quorate.spring.internal.local;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.springframework.transaction.support.TransactionSynchronization.STATUS_COMMITTED;
import static org.springframework.transaction.support.TransactionSynchronization.STATUS_ROLLED_BACK;
import static org.springframework.transaction.support.TransactionSynchronization.STATUS_UNKNOWN;

import dev.quorate.client.Outcome;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.internal.participant.HeaderVerification;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.spring.internal.context.CallbackTasks;
import dev.quorate.spring.internal.context.TransactionOutcome;
import dev.quorate.spring.internal.context.TransactionScope;
import dev.quorate.spring.internal.events.CallbackPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.context.SmartLifecycle;
import org.springframework.scheduling.concurrent.CustomizableThreadFactory;
import org.springframework.scheduling.concurrent.ExecutorConfigurationSupport;

/**
 * Runs best-effort callbacks after a global decision, in their order of registration and outside
 * any transaction. Each gets a {@code TransactionSynchronization} status. The initiator's thread
 * runs them if it learns the outcome; otherwise the home group is polled, and a pooled thread does.
 */
public final class OutcomeCallbacks implements SmartLifecycle, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(OutcomeCallbacks.class);
  private static final long FIRST_POLL_DELAY_MS = 10;
  private static final long MAX_POLL_DELAY_MS = 1_000;

  /** Tomcat's default, because the callbacks would otherwise run on request threads. */
  private static final int MAX_THREAD_COUNT = 200;

  private final QuorateClient client;
  private final CallbackPolicy policy;
  private final Map<Long, Registration> registrations = new ConcurrentHashMap<>();

  /** Those whose callbacks are waiting or running. */
  private final Set<Registration> unfinishedRegistrations = ConcurrentHashMap.newKeySet();

  private final ThreadPoolExecutor executor =
      new ThreadPoolExecutor(
          MAX_THREAD_COUNT,
          MAX_THREAD_COUNT,
          1,
          MINUTES,
          new LinkedBlockingQueue<>(),
          new CustomizableThreadFactory("quorate-outcome-"));
  private volatile boolean isRunning;

  /** {@code callbacks} changes only inside an atomic operation of {@link #registrations}. */
  private static final class Registration {
    final List<IntConsumer> callbacks = new ArrayList<>();
    final CompletableFuture<Void> completion = new CompletableFuture<>();
  }

  public OutcomeCallbacks(QuorateClient client, CallbackPolicy policy) {
    this.policy = policy;
    this.client = client;
    executor.allowCoreThreadTimeOut(true);
  }

  CallbackPolicy getPolicy() {
    return policy;
  }

  /** Announces a later {@link #completeTransaction}, which makes polling unnecessary. */
  public void registerInitiator(long transactionId) {
    registrations.put(transactionId, new Registration());
  }

  /** Runs the callbacks now, or with {@code STATUS_UNKNOWN}, once the outcome is known. */
  public void completeTransaction(long transactionId, int status) {
    if (status != STATUS_UNKNOWN) {
      runCallbacks(transactionId, status);
    } else if (registrations.computeIfPresent(
            transactionId,
            (id, registration) -> registration.callbacks.isEmpty() ? null : registration)
        != null) {
      schedulePoll(transactionId, FIRST_POLL_DELAY_MS);
    }
  }

  void addCallback(TransactionContext context, IntConsumer callback) {
    if (!TransactionOutcome.isObservable(context)) {
      // The context has no branch, and a forged header may name another caller's transaction.
      Registration refused = new Registration();
      refused.callbacks.add(callback);
      executor.execute(
          () -> {
            // The callbacks suspend it. An unverified header then still refuses their writes.
            try (TransactionContext.Scope ignored =
                HeaderVerification.isUnverified(context) ? context.bind() : null) {
              runCallbacks(context.toString(), refused, STATUS_ROLLED_BACK);
            }
          });
      return;
    }
    registrations.compute(
        context.getTransactionId(),
        (transactionId, existing) -> {
          Registration registration = existing == null ? new Registration() : existing;
          registration.callbacks.add(callback);
          unfinishedRegistrations.add(registration);
          if (existing == null) {
            schedulePoll(transactionId, FIRST_POLL_DELAY_MS);
          }
          return registration;
        });
  }

  @Override
  public void start() {
    isRunning = true;
  }

  @Override
  public void stop() {
    isRunning = false;
  }

  /** Delays the shutdown, up to Spring's timeout per phase, until every callback has run. */
  @Override
  public void stop(Runnable onStopped) {
    stop();
    var unused =
        CompletableFuture.allOf(
                unfinishedRegistrations.stream()
                    .map(registration -> registration.completion)
                    .toArray(CompletableFuture<?>[]::new))
            .thenRun(onStopped);
  }

  @Override
  public boolean isRunning() {
    return isRunning;
  }

  /** It stops after the servers and before the task executors. */
  @Override
  public int getPhase() {
    return ExecutorConfigurationSupport.DEFAULT_PHASE + 1;
  }

  @Override
  public void close() {
    executor.shutdown();
    if (!unfinishedRegistrations.isEmpty()) {
      LOGGER.error(
          "The application stops before the after-commit callbacks of transactions {} have run",
          registrations.keySet().stream().map(TransactionIds::format).toList());
    }
  }

  private void schedulePoll(long transactionId, long delayMs) {
    if (!executor.isShutdown()) {
      CompletableFuture.delayedExecutor(delayMs, MILLISECONDS, Runnable::run)
          .execute(() -> pollOutcome(transactionId, Math.min(2 * delayMs, MAX_POLL_DELAY_MS)));
    }
  }

  private void pollOutcome(long transactionId, long nextDelayMs) {
    var unused =
        client
            .queryOutcomeAsync(transactionId)
            .whenComplete(
                (outcome, failure) -> {
                  if (outcome == null || outcome == Outcome.UNDECIDED) {
                    schedulePoll(transactionId, nextDelayMs);
                  } else {
                    executor.execute(() -> runCallbacks(transactionId, convertOutcome(outcome)));
                  }
                });
  }

  private static int convertOutcome(Outcome outcome) {
    return switch (outcome) {
      case COMMITTED -> STATUS_COMMITTED;
      case ROLLED_BACK -> STATUS_ROLLED_BACK;
      default -> STATUS_UNKNOWN;
    };
  }

  private void runCallbacks(long transactionId, int status) {
    Registration registration = registrations.remove(transactionId);
    if (registration != null && !registration.callbacks.isEmpty()) {
      runCallbacks(TransactionIds.format(transactionId), registration, status);
    }
  }

  /** A failure is only logged: an initiator's caller would take an exception for a rollback. */
  private void runCallbacks(String formattedId, Registration registration, int status) {
    List<CompletableFuture<?>> tasks = new ArrayList<>();
    for (IntConsumer callback : registration.callbacks) {
      try (TransactionScope ignored = TransactionScope.suspendContext()) {
        CallbackTasks.runCallback(() -> callback.accept(status), tasks);
      } catch (Exception | Error failure) {
        LOGGER.error("A callback of transaction {} failed", formattedId, failure);
      }
    }
    var unused =
        CompletableFuture.allOf(tasks.toArray(CompletableFuture<?>[]::new))
            .thenRun(
                () -> {
                  unfinishedRegistrations.remove(registration);
                  registration.completion.complete(null);
                });
  }
}
