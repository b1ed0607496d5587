package dev.quorate.client;

import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Lets an undo, a confirm, a cancel or an event join the trace of its branch, in whichever instance
 * it runs. A traced branch stores its W3C {@code traceparent}. It is thread-safe.
 */
public final class PhaseTwoTracing {
  private static final Pattern TRACE_PARENT =
      Pattern.compile("00-[0-9a-f]{32}-[0-9a-f]{16}-[0-9a-f]{2}");
  private static final List<Tracer> TRACERS = new CopyOnWriteArrayList<>();

  /**
   * An adapter for a tracing library. The Spring Boot starter registers one for Micrometer Tracing.
   */
  public interface Tracer {
    /** Returns that of the calling thread's span, or null if it has none that is sampled. */
    @Nullable String findTraceParent();

    /** Starts a child of {@code traceParent}, which is the thread's span until it is closed. */
    Span startSpan(String name, long transactionId, String traceParent);
  }

  /** The span of one attempt. */
  public interface Span extends AutoCloseable {
    default void recordFailure(Throwable failure) {}

    @Override
    void close();
  }

  /** Work that may throw {@code E}. */
  @FunctionalInterface
  public interface Work<E extends Exception> {
    void runWork() throws E;
  }

  private PhaseTwoTracing() {}

  /** Registers {@code tracer} for this process, until the result is closed. */
  public static AutoCloseable registerTracer(Tracer tracer) {
    TRACERS.add(tracer);
    return () -> TRACERS.remove(tracer);
  }

  /** Returns what a branch of the calling thread must store, or null. */
  public static @Nullable String findTraceParent() {
    if (TRACERS.isEmpty()) {
      return null;
    }
    for (Tracer tracer : TRACERS) {
      String traceParent = tracer.findTraceParent();
      if (traceParent != null && TRACE_PARENT.matcher(traceParent).matches()) {
        return traceParent;
      }
    }
    return null;
  }

  /** Runs {@code work}, in a span if there is a tracer and a valid {@code traceParent}. */
  public static <E extends Exception> void runInSpan(
      String name, long transactionId, @Nullable String traceParent, Work<E> work) throws E {
    Iterator<Tracer> tracers = TRACERS.iterator();
    if (traceParent == null || !tracers.hasNext() || !TRACE_PARENT.matcher(traceParent).matches()) {
      work.runWork();
      return;
    }
    try (Span span = tracers.next().startSpan(name, transactionId, traceParent)) {
      try {
        work.runWork();
      } catch (Exception | Error failure) {
        span.recordFailure(failure);
        throw failure;
      }
    }
  }
}
