package dev.quorate.client;

import dev.quorate.client.internal.participant.BoundTask;
import dev.quorate.client.internal.participant.CallReceipts;
import dev.quorate.client.internal.participant.DeferredId;
import dev.quorate.client.internal.participant.HeaderVerification;
import dev.quorate.client.internal.participant.OpenBranches;
import dev.quorate.client.internal.participant.PendingWork;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.TransactionHeader;
import dev.quorate.protocol.TransactionIds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One service's participation in a global transaction: its id, its deadline and a rollback-only
 * flag. Asynchronous code passes it explicitly; blocking code binds it to a thread for a {@link
 * Scope}.
 *
 * <p>A caller sends the header of a {@link #beginCall} as {@link #TRANSACTION_ID_HEADER}. The
 * callee runs inside {@link #join}, and responds with {@link Scope#createReceipt} as {@link
 * #RECEIPT_HEADER}.
 *
 * <p>A write outside global transactions needs a local scope; see {@link #openLocalScope}.
 */
public final class TransactionContext {
  public static final String TRANSACTION_ID_HEADER = "Quorate-Transaction-Id";

  /** A response header whose presence, with the value {@code true}, reports a failed branch. */
  public static final String ROLLBACK_ONLY_HEADER = "Quorate-Rollback-Only";

  /** A response header with which a participant accounts for the branches of a call. */
  public static final String RECEIPT_HEADER = "Quorate-Receipt";

  private static final int MAX_ROLLBACK_REASON_LENGTH = 128;
  private static final ThreadLocal<Scope> INNERMOST_SCOPE = new ThreadLocal<>();

  private final long transactionId;
  private final long signature;
  private final long deadlineNanos;

  /** If it is not null, it replaces the three fields above. */
  private final @Nullable DeferredId deferredId;

  private final ContextValues<Resource, ReadValidator> readValidators = new ContextValues<>();
  private final ContextValues<Class<?>, Object> attachments = new ContextValues<>();
  private volatile boolean isRollbackOnly;
  private volatile String rollbackReason = "";
  private volatile boolean isReadValidationDeferred;

  private TransactionContext(long transactionId, long signature, Duration remainingTime) {
    this(transactionId, signature, remainingTime, null);
  }

  private TransactionContext(
      long transactionId, long signature, Duration remainingTime, @Nullable DeferredId deferredId) {
    this.deferredId = deferredId;
    this.transactionId = transactionId;
    this.signature = signature;
    deadlineNanos = System.nanoTime() + remainingTime.toNanos();
  }

  /**
   * Creates a context, bound to no thread, from a caller's {@link OutgoingCall#getHeaderValue}. The
   * nodes verify its signature in every request.
   *
   * @throws IllegalArgumentException if {@code headerValue} is malformed
   */
  public static TransactionContext fromHeader(String headerValue) {
    return fromHeader(TransactionHeader.parseValue(headerValue));
  }

  /** Like {@link #fromHeader(String)}. */
  public static TransactionContext fromHeader(TransactionHeader header) {
    TransactionContext context =
        new TransactionContext(header.transactionId(), header.signature(), header.remainingTime());
    CallReceipts.attachToContext(context, header);
    return context;
  }

  /** For the client: creates the context of {@link QuorateClient#beginDeferred}. */
  public static TransactionContext fromDeferredId(DeferredId deferredId) {
    return new TransactionContext(0, 0, Duration.ZERO, deferredId);
  }

  /**
   * Creates a context, bound to no thread, that only names a transaction. It has no signature, so
   * the nodes refuse its branches and its rollback.
   */
  public static TransactionContext forTransaction(long transactionId, Duration remainingTime) {
    return new TransactionContext(transactionId, /* signature= */ 0, remainingTime);
  }

  /** Like {@link #forTransaction(long, Duration)}, with the longest timeout. */
  public static TransactionContext forTransaction(long transactionId) {
    return forTransaction(transactionId, Duration.ofMillis(Limits.MAX_TIMEOUT_MS));
  }

  /**
   * Binds the transaction that {@code headerValue} names to the calling thread. A null value binds
   * no transaction and hides any outer scope, so a request that has lost its header cannot write.
   *
   * @throws IllegalArgumentException if {@code headerValue} is malformed
   */
  public static Scope join(@Nullable String headerValue) {
    return new Scope(headerValue == null ? null : fromHeader(headerValue));
  }

  /**
   * Declares that the calling thread may write outside global transactions until the scope is
   * closed. If a global transaction is bound, it stays bound and the writes belong to it; only
   * {@link #suspendTransaction} leaves one.
   */
  public static Scope openLocalScope() {
    Scope outer = findOpenScope();
    return outer != null && outer.context != null
        ? new Scope(outer.context, outer.stageDepth, Scope.Kind.PLAIN, outer.position.forCopy())
        : suspendTransaction();
  }

  /** Runs {@code action} inside {@link #openLocalScope}. */
  public static <E extends Throwable> void runLocal(LocalRunnable<E> action) throws E {
    TransactionContext.<@Nullable Void, E>callLocal(
        () -> {
          action.run();
          return null;
        });
  }

  /** Like {@link #runLocal}, and returns the result of {@code action}. */
  public static <T extends @Nullable Object, E extends Throwable> T callLocal(
      LocalCallable<T, E> action) throws E {
    if (getCurrent() == null) {
      return callAnchored(null, Scope.Kind.LOCAL, action);
    }
    try (Scope ignored = openLocalScope()) {
      return action.call();
    }
  }

  /**
   * Hides the bound global transaction, if any, and opens a local scope. Its writes commit by
   * themselves, and survive that transaction's rollback.
   */
  public static Scope suspendTransaction() {
    return new Scope(
        null,
        FutureStages.countEnclosingStages(/* endsAtAnchor= */ false),
        Scope.Kind.LOCAL,
        Position.COUNTED);
  }

  /**
   * Returns whether the caller is in a local scope, and so in no global transaction. A future's
   * dependent stage is not in the scope of the thread that completes the future, because a global
   * transaction may have registered it.
   */
  public static boolean isInLocalScope() {
    Scope scope = findOpenScope();
    return scope != null && scope.kind == Scope.Kind.LOCAL && !scope.hasInnerStage();
  }

  /** For participants: returns whether only a dependent stage hides the thread's local scope. */
  public static boolean isInStageOfLocalScope() {
    Scope scope = findOpenScope();
    return scope != null && scope.kind == Scope.Kind.LOCAL && scope.hasInnerStage();
  }

  /**
   * For framework integrations: returns whether the caller is a dependent stage that runs inside
   * the global transaction or the local scope of the thread that has completed its future.
   */
  public static boolean isInDependentStage() {
    Scope scope = findOpenScope();
    return scope != null
        && (scope.context != null || scope.kind == Scope.Kind.LOCAL)
        && scope.hasInnerStage();
  }

  /**
   * Returns whether the caller is a Kotlin coroutine, or a task that one has submitted, with
   * neither a global transaction nor a local scope. Such code may have been started inside a global
   * transaction, so participants refuse its writes and calls, whether or not they are strict.
   */
  public static boolean isInUnscopedCoroutine() {
    Scope scope = findOpenScope();
    if (scope != null && scope.kind == Scope.Kind.UNSCOPED_COROUTINE) {
      return true;
    }
    return getCurrent() == null && Coroutines.isInCoroutine() && !isInLocalScope();
  }

  /** Returns whether the calling thread has any open {@link Scope}, even of {@code join(null)}. */
  public static boolean hasBinding() {
    return findOpenScope() != null;
  }

  /** Returns the context bound to the calling thread, or null outside a global transaction. */
  public static @Nullable TransactionContext getCurrent() {
    Scope scope = findOpenScope();
    return scope == null ? null : scope.context;
  }

  /** Returns the contexts whose bindings to the calling thread an inner scope hides. */
  public static List<TransactionContext> listSuspended() {
    List<TransactionContext> suspended = new ArrayList<>(0);
    TransactionContext current = getCurrent();
    for (Scope scope = findOpenScope(); scope != null; scope = scope.outerScope) {
      TransactionContext context = scope.isClosed ? null : scope.context;
      if (context != null && (current == null || !current.hasSameTransaction(context))) {
        suspended.add(context);
      }
    }
    return suspended;
  }

  /**
   * For the initiator: returns the result of {@code commit}, which first reaches each {@link
   * ReadValidator} as a commit or a rollback of the calling thread.
   */
  public CompletableFuture<Void> trackCommit(CompletableFuture<Void> commit) {
    if (readValidators.isEmpty()) {
      return commit;
    }
    Thread initiator = Thread.currentThread();
    CompletableFuture<Void> result = new CompletableFuture<>();
    var unused =
        commit.whenComplete(
            (value, failure) -> {
              if (failure == null) {
                try {
                  readValidators
                      .listValues()
                      .forEach(validator -> validator.recordCommit(initiator));
                } finally {
                  result.complete(null);
                }
              } else {
                try {
                  readValidators
                      .listValues()
                      .forEach(validator -> validator.recordRollback(initiator));
                } finally {
                  result.completeExceptionally(failure);
                }
              }
            });
    return result;
  }

  /** Like {@link #markRollbackOnly}, once the calling thread has requested or seen the rollback. */
  public void markRolledBack() {
    markRollbackOnly();
    OpenBranches.abortBranches(this);
    readValidators
        .listValues()
        .forEach(validator -> validator.recordRollback(Thread.currentThread()));
  }

  /**
   * For participants: returns the incoming calls for which the calling thread works, and whose
   * headers no node has verified. Neither a suspension nor a task leaves them behind.
   */
  public static List<TransactionContext> listUnverified() {
    List<TransactionContext> unverified = new ArrayList<>(0);
    for (Scope scope = findOpenScope(); scope != null; scope = skipClosedScopes(scope.outerScope)) {
      if (scope.context != null && HeaderVerification.isUnverified(scope.context)) {
        unverified.add(scope.context);
      }
      unverified.addAll(scope.unverifiedContexts);
    }
    return unverified;
  }

  /** For framework integrations: the result repeats the calling thread's binding on any thread. */
  public static Supplier<Scope> captureBinding() {
    Supplier<Scope> opener = captureScopeOpener();
    Scope source = findOpenScope();
    PendingWork task = source == null ? null : source.runningTask;
    List<TransactionContext> unverified =
        source == null ? List.of() : listUnverified().stream().distinct().toList();
    return () -> {
      Scope scope = opener.get();
      scope.runningTask = task;
      scope.unverifiedContexts = unverified;
      return scope;
    };
  }

  private static Supplier<Scope> captureScopeOpener() {
    if (isInLocalScope()) {
      return TransactionContext::suspendTransaction;
    }
    if (Coroutines.HAS_DISPATCHERS && isInUnscopedCoroutine()) {
      return () -> new Scope(null, 0, Scope.Kind.UNSCOPED_COROUTINE, Position.COUNTED);
    }
    Scope scope = findOpenScope();
    TransactionContext context = scope == null ? null : scope.context;
    return scope != null && scope.isAmbiguous()
        ? () -> new Scope(context, Scope.AMBIGUOUS_STAGE_DEPTH)
        : () -> new Scope(context);
  }

  /**
   * Returns a task that runs {@code task} in the current global transaction or local scope, or in
   * neither. The commit waits for its first run, so wrap only a task that will run. If it throws
   * after a write, the transaction rolls back.
   */
  public static Runnable wrap(Runnable task) {
    BoundTask bound = BoundTask.beginTask();
    Runnable observed = bound.observeRunnable(task);
    return () -> bound.runBound(observed);
  }

  /**
   * Like {@link #wrap(Runnable)}. If the task writes, its result must be complete before the
   * commit.
   */
  public static <T extends @Nullable Object> Callable<T> wrapCallable(Callable<T> task) {
    BoundTask bound = BoundTask.beginTask();
    CompletableFuture<Boolean> completion = new CompletableFuture<>();
    bound.setFuture(completion);
    return () ->
        bound.<T, Exception>callBound(
            () -> {
              try {
                return task.call();
              } finally {
                completion.complete(true);
              }
            });
  }

  /**
   * Returns an executor that runs each task in the context of the thread that submits it. The
   * commit waits for the task. If the task writes, and its future fails or is incomplete at the
   * commit, the transaction rolls back.
   */
  public static Executor wrapExecutor(Executor executor) {
    return task -> BoundTask.submitTask(executor, task);
  }

  /**
   * Like {@link #wrapExecutor}, but runs each task in this context. A dependent stage of a {@code
   * CompletableFuture} needs it to write or call a participant.
   */
  public Executor bindExecutor(Executor executor) {
    PendingWork parent = findRunningTask();
    return task -> {
      try (Scope scope = bind()) {
        scope.runningTask = parent;
        BoundTask.submitTask(executor, task);
      }
    };
  }

  /** For the client: returns the task of this context that the calling thread runs, or null. */
  public @Nullable PendingWork findRunningTask() {
    Scope scope = findOpenScope();
    return scope != null && equals(scope.context) ? scope.runningTask : null;
  }

  /**
   * For participants: precedes a write in this context.
   *
   * @throws QuorateException with {@link ErrorCode#INVALID_REQUEST} if the caller is a dependent
   *     stage that got this context from the thread that completed its future, and so may belong to
   *     another transaction; this context is then rollback-only
   */
  public void verifyBinding() {
    Scope scope = findOpenScope();
    if (scope == null || !scope.isVerified) {
      verifyScope(scope);
    }
    if (scope != null && scope.runningTask != null && equals(scope.context)) {
      scope.runningTask.recordWrite();
    }
  }

  /**
   * For framework integrations: runs {@code action}, and inspects the stack between this call and
   * {@link #callBound} only for its first write or call.
   */
  public static <T extends @Nullable Object, E extends Throwable> T callWithCachedInspection(
      LocalCallable<T, E> action) throws E {
    return FutureStages.CachingFrame.callAction(action);
  }

  /**
   * For participants: inspects the stack at once, where it is shorter than inside {@code action},
   * which is one write. Only {@link #callAsWriter} uses the result.
   *
   * @param writer is private to the connection that writes
   * @param site is equal for writes that probably have the same callers, such as their SQL
   */
  public static <T extends @Nullable Object, E extends Throwable> T callWrite(
      Object writer, Object site, LocalCallable<T, E> action) throws E {
    Scope scope = findOpenScope();
    if (scope == null || scope.context == null) {
      return action.call();
    }
    Object outerWriter = scope.verifiedWriter;
    scope.verifiedWriter = scope.hasInnerStage(site.hashCode()) ? null : writer;
    try {
      return action.call();
    } finally {
      scope.verifiedWriter = outerWriter;
    }
  }

  /**
   * For participants: lets {@link #verifyBinding} inside {@code action} reuse the inspection of the
   * enclosing {@link #callWrite} of {@code writer}, if any. {@code action} must not call the
   * driver, whose callbacks can run a dependent stage.
   */
  public static <T extends @Nullable Object, E extends Throwable> T callAsWriter(
      Object writer, LocalCallable<T, E> action) throws E {
    Scope scope = findOpenScope();
    if (scope == null) {
      return action.call();
    }
    scope.isVerified = writer.equals(scope.verifiedWriter);
    try {
      return action.call();
    } finally {
      scope.isVerified = false;
    }
  }

  private void verifyScope(@Nullable Scope scope) {
    if (scope != null && equals(scope.context) && scope.isAmbiguous()) {
      markRollbackOnly("a write or call in a dependent stage of a CompletableFuture");
      throw new QuorateException(
          ErrorCode.INVALID_REQUEST,
          "A dependent stage of a CompletableFuture cannot use transaction %s of the thread that completed the future, because another request may have registered the stage. Use the stage's Async form with TransactionContext.getCurrent().bindExecutor(executor). Pass that executor to a Guava future's listener too. After a shared Reactor publisher, block for its value first. The same holds for an unwrapped task that a ForkJoinPool worker runs while it joins a future in this transaction; run such a transaction on another executor. It also holds for a coroutine that a nested runBlocking runs; give the outer runBlocking a dispatcher"
              .formatted(this));
    }
  }

  /** Begins a call to a participant. The caller must close it. */
  public OutgoingCall beginCall() {
    verifyScope(findOpenScope());
    var unused = getTransactionId(); // A refused begin must leave no call open.
    return new OutgoingCall(this);
  }

  /**
   * Returns the value of {@link #RECEIPT_HEADER}, once the handler has ended. It blocks only for
   * this context's unfinished tasks, and to prepare its work in a database of prepared mode.
   */
  public String createReceipt() {
    PendingWork.endCallingWork(this);
    PendingWork.waitUntilFinished(this);
    OpenBranches.prepareForReceipt(this);
    // Read in this order: a failed call sets the flag before it ends.
    String receipt = CallReceipts.forContext(this).formatReceipt();
    return isRollbackOnly ? CallReceipts.FAILURE_RECEIPT : receipt;
  }

  /** Binds this context to the calling thread until the scope is closed. */
  public Scope bind() {
    return new Scope(this);
  }

  /**
   * Runs {@code action} with this context bound to the calling thread. It is cheaper than {@link
   * #bind}, and so is each write and call of {@code action}.
   */
  public <T extends @Nullable Object, E extends Throwable> T callBound(LocalCallable<T, E> action)
      throws E {
    return callAnchored(this, Scope.Kind.PLAIN, action);
  }

  /**
   * Returns the id. After {@link QuorateClient#beginDeferred}, it may have to begin the
   * transaction.
   *
   * @throws QuorateException if no group accepts that begin
   */
  public long getTransactionId() {
    return deferredId == null ? transactionId : deferredId.awaitHeader().transactionId();
  }

  /** Returns whether {@link #getTransactionId} returns at once. */
  public boolean hasId() {
    return deferredId == null || deferredId.findHeader() != null;
  }

  /** Compares the ids, without causing a begin. */
  public boolean hasSameTransaction(TransactionContext other) {
    return equals(other)
        || (hasId() && other.hasId() && getTransactionId() == other.getTransactionId());
  }

  /** For framework integrations: see {@link DeferredId#runWhenBegun}. */
  public void runWhenBegun(LongConsumer action) {
    if (deferredId == null) {
      action.accept(transactionId);
    } else {
      deferredId.runWhenBegun(action);
    }
  }

  /** For the client and framework integrations: null unless the begin was deferred. */
  public @Nullable DeferredId findDeferredId() {
    return deferredId;
  }

  /**
   * Returns an upper bound of the time until the transaction expires. If it is zero, the
   * transaction can no longer commit.
   */
  public Duration getRemainingTime() {
    long endNanos = deferredId == null ? deadlineNanos : deferredId.getDeadlineNanos();
    return Duration.ofNanos(Math.max(0, endNanos - System.nanoTime()));
  }

  /** Returns the secret part of the header value. */
  public long getSignature() {
    return deferredId == null ? signature : deferredId.awaitHeader().signature();
  }

  /** Makes the initiator's commit roll back, once the flag has reached the initiator's context. */
  public void markRollbackOnly() {
    isRollbackOnly = true;
  }

  /**
   * Like {@link #markRollbackOnly()}. The cluster's operators see up to 128 characters of the first
   * {@code reason}, so it must not contain row values.
   */
  public void markRollbackOnly(String reason) {
    if (rollbackReason.isEmpty()) {
      rollbackReason = reason.substring(0, Math.min(reason.length(), MAX_ROLLBACK_REASON_LENGTH));
    }
    markRollbackOnly();
  }

  /** Returns the first reason that was given to {@link #markRollbackOnly(String)}, or "". */
  public String getRollbackReason() {
    return rollbackReason;
  }

  public boolean isRollbackOnly() {
    return isRollbackOnly;
  }

  /**
   * With {@code isDeferred}, the caller promises to call {@link #validateReads} before this service
   * responds. Reads are then validated together, and mostly by the request of a later write.
   * Otherwise each local transaction validates its reads when it ends. An initiator's context
   * defers them to {@link GlobalTransaction#commit}.
   */
  public void setReadValidationDeferred(boolean isDeferred) {
    isReadValidationDeferred = isDeferred;
  }

  public boolean isReadValidationDeferred() {
    return isReadValidationDeferred;
  }

  /** For participants: returns the validator of the reads in {@code resource}, created once. */
  public ReadValidator getReadValidator(Resource resource, Supplier<ReadValidator> factory) {
    return readValidators.getOrCreateValue(resource, factory);
  }

  /** Returns whether {@link #validateReads} may block. */
  public boolean hasPendingReads() {
    return !isRollbackOnly && readValidators.hasMatchingValue(ReadValidator::hasPendingReads);
  }

  /**
   * Waits for the outcome of the transactions whose writes this context has read. It does nothing
   * if the context is rollback-only.
   *
   * @throws QuorateException with {@link ErrorCode#STALE_READ} if such a write is undone, or if
   *     that cannot be excluded; the context is then rollback-only
   */
  public void validateReads() {
    if (!hasPendingReads()) {
      return;
    }
    try {
      for (ReadValidator validator : readValidators.listValues()) {
        validator.validateReads();
      }
    } catch (Exception failure) {
      markRollbackOnly(ErrorCode.STALE_READ.name());
      throw new QuorateException(
          ErrorCode.STALE_READ,
          "Validating the reads of transaction " + this + " failed: " + failure.getMessage(),
          failure);
    }
  }

  /**
   * For framework integrations: waits for work that must precede the commit. If the transaction's
   * timeout or an interrupt comes first, it marks this context rollback-only, keeps the interrupt
   * status and returns false.
   */
  public boolean waitForWork(CountDownLatch completion) {
    try {
      if (completion.await(getRemainingTime().toNanos(), TimeUnit.NANOSECONDS)) {
        return true;
      }
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
    }
    markRollbackOnly();
    return false;
  }

  /** For framework integrations: returns this context's value of {@code type}, created once. */
  public <T> T getAttachment(Class<T> type, Supplier<T> factory) {
    return type.cast(attachments.getOrCreateValue(type, factory));
  }

  /** Like {@link #getAttachment}, but creates nothing. */
  public <T> @Nullable T findAttachment(Class<T> type) {
    return type.cast(attachments.findValue(type));
  }

  /** Returns the id as the console shows it, or "(not begun)" unless {@link #hasId}. */
  @Override
  public String toString() {
    return hasId() ? TransactionIds.format(getTransactionId()) : "(not begun)";
  }

  private static <T extends @Nullable Object, E extends Throwable> T callAnchored(
      @Nullable TransactionContext context, Scope.Kind kind, LocalCallable<T, E> action) throws E {
    try (Scope ignored = new Scope(context, 0, kind, Position.ANCHOR)) {
      return FutureStages.Anchor.callAction(action);
    }
  }

  private static @Nullable Scope findOpenScope() {
    return skipClosedScopes(INNERMOST_SCOPE.get());
  }

  private static @Nullable Scope skipClosedScopes(@Nullable Scope innermost) {
    Scope scope = innermost;
    while (scope != null && scope.isClosed) {
      scope = scope.outerScope;
    }
    return scope;
  }

  /** How a scope knows which stages were running when it was opened. */
  private enum Position {
    /** It has counted those of the whole stack. */
    COUNTED,
    /** It lasts exactly as long as its anchor's frame, and ignores the stages around that. */
    ANCHOR,
    /** It repeats the binding of the innermost anchor. */
    ANCHOR_COPY;

    Position forCopy() {
      return this == COUNTED ? COUNTED : ANCHOR_COPY;
    }
  }

  /** The argument of {@link #runLocal}. */
  @FunctionalInterface
  public interface LocalRunnable<E extends Throwable> {
    void run() throws E;
  }

  /** The argument of {@link #callLocal} and {@link #callBound}. */
  @FunctionalInterface
  public interface LocalCallable<T extends @Nullable Object, E extends Throwable> {
    T call() throws E;
  }

  /** A binding to one thread. Any thread may close it, and closing it again has no effect. */
  public static final class Scope implements AutoCloseable {
    /** The depth of a binding that was captured in a dependent stage. Every depth exceeds it. */
    private static final int AMBIGUOUS_STAGE_DEPTH = -1;

    private enum Kind {
      /** Binds {@link Scope#context}, which may be null. */
      PLAIN,
      LOCAL,
      /** The binding of a task that a coroutine without a scope has submitted. */
      UNSCOPED_COROUTINE
    }

    private final Thread owner = Thread.currentThread();
    private final @Nullable TransactionContext context;
    private final int stageDepth;
    private final Kind kind;
    private final Position position;

    /** Only {@link #owner} uses it. */
    private @Nullable Scope outerScope = findOpenScope();

    /** The writer of the running {@link #callWrite}, if that has found no inner stage. */
    private @Nullable Object verifiedWriter;

    /** Whether {@link #owner} is inside {@link #callAsWriter} for {@link #verifiedWriter}. */
    private boolean isVerified;

    /** The innermost task of {@link #context} that {@link #owner} runs. */
    private @Nullable PendingWork runningTask;

    /** The result of {@link #listUnverified} on the thread whose binding this scope repeats. */
    private List<TransactionContext> unverifiedContexts = List.of();

    private volatile boolean isClosed;

    private Scope(@Nullable TransactionContext context) {
      this(
          context,
          context == null ? 0 : FutureStages.countEnclosingStages(/* endsAtAnchor= */ false));
    }

    private Scope(@Nullable TransactionContext context, int stageDepth) {
      this(context, stageDepth, Kind.PLAIN, Position.COUNTED);
    }

    private Scope(
        @Nullable TransactionContext context, int stageDepth, Kind kind, Position position) {
      this.context = context;
      this.kind = kind;
      this.position = position;
      this.stageDepth = stageDepth;
      runningTask = context == null ? null : context.findRunningTask();
      INNERMOST_SCOPE.set(this);
    }

    /** For the client: attributes the writes and the work of this scope to {@code task}. */
    public void setRunningTask(PendingWork task) {
      runningTask = task;
    }

    /**
     * Like {@link TransactionContext#createReceipt}. Without a transaction it reports a failure.
     */
    public String createReceipt() {
      if (context == null) {
        return CallReceipts.FAILURE_RECEIPT;
      }
      PendingWork.endCallingWork(context);
      PendingWork.recordReturn(context);
      return context.createReceipt();
    }

    public boolean isBoundToCallingThread() {
      return Thread.currentThread().equals(owner);
    }

    /** Ends this binding, and no inner one. */
    public void removeBinding() {
      isClosed = true;
      if (isBoundToCallingThread()) {
        unlinkClosedScopes();
      }
    }

    /** Returns whether this scope has a transaction and it is rollback-only. */
    public boolean isRollbackOnly() {
      return context != null && context.isRollbackOnly;
    }

    /** Ends this binding. On the bound thread it also ends inner bindings that were left open. */
    @Override
    public void close() {
      if (!isClosed && isBoundToCallingThread()) {
        for (Scope inner = INNERMOST_SCOPE.get();
            inner != null && !inner.equals(this);
            inner = inner.outerScope) {
          // An anchor whose frame is still on the stack would end the inspections of outer scopes.
          if (inner.position != Position.ANCHOR) {
            inner.isClosed = true;
          }
        }
      }
      removeBinding();
    }

    private boolean isAmbiguous() {
      return context != null && hasInnerStage();
    }

    private boolean hasInnerStage() {
      return hasInnerStage(FutureStages.UNKNOWN_SITE);
    }

    private boolean hasInnerStage(int siteHash) {
      return FutureStages.countEnclosingStages(position != Position.COUNTED, siteHash) > stageDepth;
    }

    private static void unlinkClosedScopes() {
      Scope innermost = findOpenScope();
      for (Scope scope = innermost; scope != null; scope = scope.outerScope) {
        scope.outerScope = skipClosedScopes(scope.outerScope);
      }
      if (innermost == null) {
        INNERMOST_SCOPE.remove();
      } else {
        INNERMOST_SCOPE.set(innermost);
      }
    }
  }
}
