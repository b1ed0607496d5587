package dev.quorate.spring.internal.admission;

import dev.quorate.client.ErrorCode;
import dev.quorate.client.QuorateException;
import dev.quorate.client.internal.participant.IndependentWork;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Applies the {@link ServiceAdmission} to the first global transaction of one request. One that
 * follows another, or follows {@link IndependentWork}, is never refused here, because its request
 * may have committed something.
 */
public final class RequestAdmission implements AutoCloseable {
  private static final ThreadLocal<@Nullable RequestAdmission> CURRENT = new ThreadLocal<>();

  /** The code that begins and decides a global transaction. */
  @FunctionalInterface
  public interface TransactionBody {
    @Nullable Object runTransaction() throws Throwable;
  }

  /** The admission of one transaction. */
  @FunctionalInterface
  public interface Permit {
    Permit UNCOUNTED = (isSuccess, failure) -> {};

    /** Any thread may call it, and only the first call counts. */
    void releasePermit(boolean isSuccess, @Nullable Throwable failure);
  }

  private final ServiceAdmission service;
  private final int busyThreadCount;
  private final IndependentWork independentWork = IndependentWork.beginTracking();
  private int transactionCount;
  private boolean isAdmitted;
  private volatile boolean hasOverloadFailure;
  private Permit firstPermit = Permit.UNCOUNTED;

  private RequestAdmission(ServiceAdmission service, int busyThreadCount) {
    this.service = service;
    this.busyThreadCount = busyThreadCount;
  }

  /** Binds the result to this thread until it is closed. */
  static RequestAdmission beginRequest(ServiceAdmission service, int busyThreadCount) {
    RequestAdmission request = new RequestAdmission(service, busyThreadCount);
    CURRENT.set(request);
    return request;
  }

  /**
   * Runs {@code body}. Work outside a request is never refused: nothing can answer its sender, and
   * a job or a listener that is slowed down takes on less.
   *
   * @throws QuorateException with {@link ErrorCode#OVERLOADED} instead, if the service is
   *     overloaded
   */
  public static @Nullable Object runIfAdmitted(TransactionBody body) throws Throwable {
    Permit permit = acquirePermit();
    try {
      Object result = body.runTransaction();
      permit.releasePermit(/* isSuccess= */ true, null);
      return result;
    } catch (Throwable failure) {
      permit.releasePermit(/* isSuccess= */ false, failure);
      throw failure;
    }
  }

  /** Like {@link #runIfAdmitted}, for a transaction that ends in another method. */
  public static Permit acquirePermit() {
    RequestAdmission request = CURRENT.get();
    return request == null ? Permit.UNCOUNTED : request.admitTransaction();
  }

  /**
   * Returns whether {@code failure} of this thread's request is an overload, and the request has
   * committed nothing, so that its sender may repeat it.
   */
  static boolean isRepeatableRefusal(Throwable failure) {
    RequestAdmission request = CURRENT.get();
    return request != null
        && request.transactionCount <= 1
        && !request.independentWork.hasStarted()
        && request.hasOverloadFailure
        && isOverload(failure);
  }

  @Override
  public void close() {
    firstPermit.releasePermit(/* isSuccess= */ false, null);
    independentWork.close();
    CURRENT.remove();
  }

  private Permit admitTransaction() {
    if (isAdmitted || independentWork.hasStarted()) {
      transactionCount++;
      return Permit.UNCOUNTED;
    }
    if (!service.tryStartTransaction(busyThreadCount)) {
      hasOverloadFailure = true;
      throw new QuorateException(
          ErrorCode.OVERLOADED, "The service is overloaded; repeat the request later");
    }
    isAdmitted = true;
    hasOverloadFailure = false;
    transactionCount++;
    long startNanos = service.getTimeNanos();
    AtomicBoolean isReleased = new AtomicBoolean();
    firstPermit =
        (isSuccess, failure) -> {
          if (isReleased.compareAndSet(false, true)) {
            hasOverloadFailure = failure != null && isOverload(failure);
            service.recordEnd(service.getTimeNanos() - startNanos, isSuccess);
          }
        };
    return firstPermit;
  }

  /** An overload can also be the cause of an unknown outcome. */
  private static boolean isOverload(Throwable failure) {
    Set<Throwable> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    for (Throwable cause = failure; cause != null && visited.add(cause); cause = cause.getCause()) {
      if (cause instanceof QuorateException refusal && refusal.getCode() != ErrorCode.ROLLED_BACK) {
        return refusal.getCode() == ErrorCode.OVERLOADED;
      }
    }
    return false;
  }
}
