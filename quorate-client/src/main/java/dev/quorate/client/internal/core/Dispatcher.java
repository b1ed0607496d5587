package dev.quorate.client.internal.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.quorate.client.ClientConfig;
import dev.quorate.client.ErrorCode;
import dev.quorate.client.QuorateException;
import dev.quorate.client.internal.participant.SlowReplyHandler;
import dev.quorate.protocol.ResourceName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The boundary between application threads and a client's event loop, which owns the sessions.
 *
 * <p>All work is queued, also when it comes from the loop itself. A turn empties the queues and
 * then flushes each session once, so its calls share a frame, and a future's callback never
 * re-enters a session. One periodic tick serves all timeouts.
 */
final class Dispatcher {
  static final int TICK_INTERVAL_MS = 20;
  private static final long TICK_INTERVAL_NANOS = MILLISECONDS.toNanos(TICK_INTERVAL_MS);
  private static final long CLOSE_TIMEOUT_NANOS = SECONDS.toNanos(2);

  /** Keeps a producer that outruns the loop from starving its sockets. */
  private static final int MAX_TASKS_PER_TURN = 4_096;

  private final QueueDelayGauge queueDelay = new QueueDelayGauge();
  private final BeginThrottle beginThrottle = new BeginThrottle();
  private final CommitVisibility commitVisibility = new CommitVisibility();
  private final ClientConfig config;
  private final ClientEnvironment environment;
  private final ClusterView view;
  private final long initiatorToken;
  private final long requestTimeoutNanos;
  private final HomeGroupSelector homeGroupSelector;
  private final TopologyRefresher topologyRefresher;
  private final MoveFollower moveFollower;
  private final List<GroupSession> sessions = new ArrayList<>();
  private final Queue<GroupSession> sessionsToFlush = new ArrayDeque<>();
  private final Queue<Task> mailbox = new ConcurrentLinkedQueue<>();

  /** Tasks from the loop itself, which need no atomic instruction. All precede the mailbox's. */
  private final Queue<Task> localTasks = new ArrayDeque<>();

  private final AtomicBoolean isTurnScheduled = new AtomicBoolean();
  private final Runnable turnTask = this::runTurn;
  private final CompletableFuture<Void> termination = new CompletableFuture<>();

  private final AtomicInteger delayedCommitCount = new AtomicInteger();
  private volatile boolean isClosed;

  private @Nullable GroupSession[] sessionsByGroupId;
  private long closeDeadlineNanos = Call.NO_TIMEOUT;

  Dispatcher(
      ClientConfig config, ClientEnvironment environment, ClusterView view, int clientIndex) {
    this.config = config;
    this.environment = environment;
    this.view = view;
    initiatorToken = environment.generateSecret();
    requestTimeoutNanos = config.requestTimeout().toNanos();
    sessionsByGroupId = new @Nullable GroupSession[view.getGroupCount()];
    homeGroupSelector =
        new HomeGroupSelector(
            environment, this::getSession, view, clientIndex, config.beginTimeout().toNanos());
    moveFollower = new MoveFollower(this, view);
    topologyRefresher = new TopologyRefresher(config, environment, view, clientIndex);
    environment.schedule(TICK_INTERVAL_NANOS, this::tick);
  }

  ClientConfig getConfig() {
    return config;
  }

  /** Returns the secret that lets only this client commit the transactions that it began. */
  long getInitiatorToken() {
    return initiatorToken;
  }

  ClientEnvironment getEnvironment() {
    return environment;
  }

  long getAppliedIndex(int groupId) {
    return view.getAppliedIndex(groupId);
  }

  int getFormatVersion() {
    return view.getFormatVersion();
  }

  int getGroupCount() {
    return view.getGroupCount();
  }

  int getFoundingGroupCount() {
    return view.getFoundingGroupCount();
  }

  ResourceRoute getRoute(ResourceName name) {
    return view.getRoute(name);
  }

  CommitVisibility getCommitVisibility() {
    return commitVisibility;
  }

  MoveFollower getMoveFollower() {
    return moveFollower;
  }

  long getRequestTimeoutNanos() {
    return requestTimeoutNanos;
  }

  CompletableFuture<Void> getTermination() {
    return termination;
  }

  /** Hands {@code task} to the event loop, or fails it if the client is closed. Thread-safe. */
  void submit(Task task) {
    if (environment.isEventLoopThread() && !isClosed && mailbox.isEmpty()) {
      localTasks.add(task);
      scheduleTurn();
      return;
    }
    mailbox.add(task);
    // Read after the add: either this thread or finishClosing() sees the task.
    if (isClosed) {
      failQueuedTasks();
    } else {
      scheduleTurn();
    }
  }

  /** Starts an operation and blocks until it completes. */
  <T extends @Nullable Object> T awaitResult(Supplier<CompletableFuture<T>> operation) {
    return awaitResult(environment, operation);
  }

  static <T extends @Nullable Object> T awaitResult(
      ClientEnvironment environment, Supplier<CompletableFuture<T>> operation) {
    if (environment.isEventLoopThread()) {
      throw new IllegalStateException(
          "A blocking call on the client's event loop would deadlock; use the asynchronous form");
    }
    try {
      return SlowReplyHandler.awaitReply(operation.get());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new QuorateException(ErrorCode.INTERRUPTED, "The waiting thread was interrupted", e);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof QuorateException failure) {
        // The event loop's stack says nothing about the caller.
        failure.fillInStackTrace();
        throw failure;
      }
      throw new IllegalStateException("The client failed unexpectedly", e);
    }
  }

  /** Makes a closing client wait for a commit whose request is not submitted yet. Thread-safe. */
  CompletableFuture<Void> trackDelayedCommit(CompletableFuture<Void> commit) {
    delayedCommitCount.incrementAndGet();
    var unused = commit.whenComplete((ignored, failure) -> delayedCommitCount.decrementAndGet());
    return commit;
  }

  /** Terminates once votes and decisions are delivered, or after a timeout. Thread-safe. */
  void startClose() {
    submit(
        (dispatcher, nowNanos) -> {
          closeDeadlineNanos = Math.min(closeDeadlineNanos, nowNanos + CLOSE_TIMEOUT_NANOS);
          terminateIfDrained(nowNanos);
        });
  }

  /** Terminates without sending anything more. Thread-safe. */
  void startAbort() {
    isClosed = true;
    environment.execute(this::finishClosing);
  }

  BeginThrottle getBeginThrottle() {
    return beginThrottle;
  }

  HomeGroupSelector getHomeGroupSelector() {
    return homeGroupSelector;
  }

  /** Returns the session of a group. It opens no connection before it has a call. */
  GroupSession getSession(int groupId) {
    if (groupId >= sessionsByGroupId.length) {
      sessionsByGroupId = Arrays.copyOf(sessionsByGroupId, view.getGroupCount());
    }
    GroupSession session = sessionsByGroupId[groupId];
    if (session == null) {
      session =
          new GroupSession(
              groupId, config, environment, view, queueDelay, moveFollower, this::scheduleFlush);
      sessionsByGroupId[groupId] = session;
      sessions.add(session);
    }
    return session;
  }

  private void scheduleFlush(GroupSession session) {
    sessionsToFlush.add(session);
    scheduleTurn();
  }

  private void scheduleTurn() {
    if (!isTurnScheduled.get() && isTurnScheduled.compareAndSet(false, true)) {
      environment.execute(turnTask);
    }
  }

  private void runTurn() {
    long nowNanos = environment.getTimeNanos();
    try {
      Task task;
      for (int taskCount = 0;
          taskCount < MAX_TASKS_PER_TURN && !isClosed && (task = pollTask()) != null;
          taskCount++) {
        task.start(this, nowNanos);
      }
      while (!isClosed && !sessionsToFlush.isEmpty()) {
        sessionsToFlush.remove().flush(nowNanos);
      }
    } finally {
      isTurnScheduled.set(false);
      if (!isClosed && hasQueuedTask()) {
        scheduleTurn();
      }
    }
  }

  private @Nullable Task pollTask() {
    return localTasks.isEmpty() ? mailbox.poll() : localTasks.remove();
  }

  private boolean hasQueuedTask() {
    return !localTasks.isEmpty() || !mailbox.isEmpty();
  }

  private void tick() {
    if (isClosed) {
      return;
    }
    long nowNanos = environment.getTimeNanos();
    long delayNanos = TICK_INTERVAL_NANOS - nowNanos % TICK_INTERVAL_NANOS;
    environment.schedule(delayNanos, this::tick);
    queueDelay.recordTick(nowNanos, nowNanos + delayNanos);
    beginThrottle.recordActivity(nowNanos);
    // Rerouting can add sessions, so an iterator would fail.
    for (int index = 0; index < sessions.size(); index++) {
      GroupSession session = sessions.get(index);
      session.tick(nowNanos);
      homeGroupSelector.rerouteBegins(session, nowNanos);
      homeGroupSelector.refuseKeyedBegins(session, nowNanos);
    }
    if (topologyRefresher.isDue(nowNanos)) {
      topologyRefresher.handleDeadline(nowNanos, sessions.stream().allMatch(GroupSession::isIdle));
    }
    if (closeDeadlineNanos != Call.NO_TIMEOUT) {
      terminateIfDrained(nowNanos);
    }
  }

  private void terminateIfDrained(long nowNanos) {
    boolean isDrained =
        !hasQueuedTask()
            && delayedCommitCount.get() == 0
            && sessions.stream().noneMatch(session -> session.hasCall(Call::isAwaitedOnClose));
    for (GroupSession session : sessions) {
      isDrained &= session.flushAcknowledgements(nowNanos);
    }
    if (isDrained || nowNanos >= closeDeadlineNanos) {
      finishClosing();
    } else {
      sessions.forEach(GroupSession::requestDeferredReplies);
    }
  }

  private void finishClosing() {
    isClosed = true;
    topologyRefresher.closeConnection();
    for (GroupSession session : sessions) {
      session.getTracker().disconnect();
      session.getBranchWindow().removeCalls().forEach(Dispatcher::failAsClosed);
      session.removeCalls(call -> true).forEach(Dispatcher::failAsClosed);
    }
    while (!localTasks.isEmpty()) {
      failAsClosed(localTasks.remove());
    }
    failQueuedTasks();
    termination.complete(null);
  }

  private void failQueuedTasks() {
    for (Task task = mailbox.poll(); task != null; task = mailbox.poll()) {
      failAsClosed(task);
    }
  }

  private static void failAsClosed(Task task) {
    task.handleFailure(new QuorateException(ErrorCode.CLOSED, "The client is closed"));
  }
}
