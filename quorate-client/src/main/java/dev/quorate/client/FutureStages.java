package dev.quorate.client;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Detects the dependent stages of a {@link CompletableFuture}. The thread that completes a future
 * runs or submits them, whichever thread has registered them. So does a thread that emits from one
 * of Reactor's shared publishers with the operators of all subscribers, and a worker of a {@link
 * ForkJoinPool} with its queued tasks while it waits for a future. Guava's futures and sequential
 * executors, and the resumption of a Kotlin coroutine, run other threads' callbacks in the same
 * way. So does a nested {@code runBlocking} with the coroutines of the outer one.
 *
 * <p>Only the stack shows a stage, so each write and call inspects it. That inspection resolves no
 * methods unless it finds a class that can run stages, and ends at the frame of an {@link Anchor}.
 * See journal/decisions/jdbc/stack-inspection.md.
 */
final class FutureStages {
  private static final StackWalker WALKER =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  static final int UNKNOWN_SITE = 0;

  private static final int FRAMES_PER_STEP = 4;

  /** The frames of a first batch that a walk does not show, and room for a deeper caller. */
  private static final int SPARE_FRAME_COUNT = 4;

  /**
   * The JVM allocates and decodes frames in batches, of which the first has the estimated depth and
   * later ones have 32. So there is a walker for each depth, in steps.
   */
  private static final StackWalker[] CLASS_WALKERS =
      IntStream.rangeClosed(1, 48)
          .mapToObj(stepCount -> createClassWalker(stepCount * FRAMES_PER_STEP))
          .toArray(StackWalker[]::new);

  /** The index of the walker that suited each site last. Races and collisions cost only time. */
  private static final byte[] WALKER_INDEXES = new byte[1_024];

  private static final String BLOCKING_COROUTINE_CLASS = "kotlinx.coroutines.BlockingCoroutine";
  private static final String REACTOR_PACKAGE = "reactor.core.publisher.";
  private static final Pattern SHARED_EMITTER =
      Pattern.compile(
          Pattern.quote(REACTOR_PACKAGE)
              + "(MonoCache\\w+\\$CoordinatorSubscriber#on(Next|Complete|Error)"
              + "|FluxReplay\\$ReplaySubscriber#on(Next|Complete|Error)"
              + "|FluxPublish\\$PublishSubscriber#drain"
              + "|(Sink\\w+|NextProcessor)#tryEmit\\w+)");

  /** Method names by the suffix of the class name, which also matches a shaded copy. */
  private static final Map<String, String> CALLBACK_RUNNERS =
      Map.of(
          ".util.concurrent.AbstractFuture", "complete",
          ".util.concurrent.ExecutionList", "execute",
          ".util.concurrent.SequentialExecutor$QueueWorker", "workOnQueue",
          "kotlinx.coroutines.DispatchedTaskKt", "dispatch",
          "java.util.concurrent.CompletableFuture", "postComplete");

  /** The entry of {@link #CALLBACK_RUNNERS} for each class, or "". */
  private static final ClassValue<String> RUNNER_METHOD_NAMES =
      new ClassValue<>() {
        @Override
        protected String computeValue(Class<?> type) {
          return CALLBACK_RUNNERS.entrySet().stream()
              .filter(entry -> type.getName().endsWith(entry.getKey()))
              .map(Map.Entry::getValue)
              .findAny()
              .orElse("");
        }
      };

  /** Whether {@link #countStages} can count a frame of each class. */
  private static final ClassValue<Boolean> RUNNER_FLAGS =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return type == ForkJoinPool.class
              || type.getName().equals(BLOCKING_COROUTINE_CLASS)
              || type.getName().startsWith(REACTOR_PACKAGE)
              || !RUNNER_METHOD_NAMES.get(type).isEmpty();
        }
      };

  /** Marks the position of a scope on the stack, so that opening it needs no inspection. */
  static final class Anchor {
    private Anchor() {}

    static <T extends @Nullable Object, E extends Throwable> T callAction(
        TransactionContext.LocalCallable<T, E> action) throws E {
      return action.call();
    }
  }

  /**
   * A frame that caches the inspection of its callers, which cannot change while it is on the
   * stack. The thread's innermost instance belongs to its innermost frame of this class.
   */
  static final class CachingFrame {
    private static final ThreadLocal<@Nullable CachingFrame> INNERMOST = new ThreadLocal<>();

    /** Whether no class between this frame and the next outer {@link Anchor} can run stages. */
    private boolean hasVerifiedCallers;

    private CachingFrame() {}

    static <T extends @Nullable Object, E extends Throwable> T callAction(
        TransactionContext.LocalCallable<T, E> action) throws E {
      CachingFrame outer = INNERMOST.get();
      INNERMOST.set(new CachingFrame());
      try {
        return action.call();
      } finally {
        INNERMOST.set(outer);
      }
    }
  }

  private FutureStages() {}

  /**
   * Returns how many futures are running their dependent stages on the calling thread. With {@code
   * endsAtAnchor}, it counts only those that the innermost {@link Anchor} encloses.
   */
  static int countEnclosingStages(boolean endsAtAnchor) {
    return countEnclosingStages(endsAtAnchor, UNKNOWN_SITE);
  }

  /** Calls with the same {@code siteHash} are expected at the same depth. */
  static int countEnclosingStages(boolean endsAtAnchor, int siteHash) {
    Class<?> lastClass = endsAtAnchor ? Anchor.class : null;
    CachingFrame cache = endsAtAnchor ? CachingFrame.INNERMOST.get() : null;
    int variant = !endsAtAnchor ? 0 : cache != null && cache.hasVerifiedCallers ? 2 : 1;
    int slot = (3 * siteHash + variant) & (WALKER_INDEXES.length - 1);
    int walkerIndex = WALKER_INDEXES[slot];
    int frameCount =
        CLASS_WALKERS[walkerIndex].walk(frames -> countFrames(frames.iterator(), lastClass, cache));
    if (frameCount < 0) {
      return WALKER.walk(frames -> countStages(frames.iterator(), lastClass));
    }
    int bestIndex =
        Math.min((frameCount + SPARE_FRAME_COUNT) / FRAMES_PER_STEP, CLASS_WALKERS.length - 1);
    if (bestIndex != walkerIndex) {
      WALKER_INDEXES[slot] = (byte) bestIndex;
    }
    return 0;
  }

  /** Java 22 added the option that omits methods, which are most of the cost of a frame. */
  private static StackWalker createClassWalker(int estimatedDepth) {
    Set<StackWalker.Option> options =
        EnumSet.of(
            StackWalker.Option.RETAIN_CLASS_REFERENCE, StackWalker.Option.SHOW_REFLECT_FRAMES);
    Arrays.stream(StackWalker.Option.values())
        .filter(option -> option.name().equals("DROP_METHOD_INFO"))
        .forEach(options::add);
    return StackWalker.getInstance(options, estimatedDepth);
  }

  /**
   * Returns the number of frames that it has inspected, or -1 if one up to {@code lastClass} may
   * run stages.
   */
  private static int countFrames(
      Iterator<StackWalker.StackFrame> frames,
      @Nullable Class<?> lastClass,
      @Nullable CachingFrame cache) {
    int frameCount = 0;
    CachingFrame passedCache = null;
    while (frames.hasNext()) {
      Class<?> type = frames.next().getDeclaringClass();
      frameCount++;
      if (type == lastClass) {
        break;
      } else if (type == CachingFrame.class && cache != null) {
        if (cache.hasVerifiedCallers) {
          break;
        }
        passedCache = cache;
      } else if (RUNNER_FLAGS.get(type)) {
        return -1;
      }
    }
    if (passedCache != null) {
      passedCache.hasVerifiedCallers = true;
    }
    return frameCount;
  }

  private static int countStages(
      Iterator<StackWalker.StackFrame> frames, @Nullable Class<?> lastClass) {
    int stageCount = 0;
    int eventLoopCount = 0;
    boolean callsTask = false;
    while (frames.hasNext()) {
      StackWalker.StackFrame frame = frames.next();
      if (frame.getDeclaringClass() == lastClass) {
        break;
      } else if (runsStages(frame) || (callsTask && stealsTasks(frame))) {
        stageCount++;
      } else if (runsEventLoop(frame)) {
        eventLoopCount++;
      }
      callsTask =
          frame.getDeclaringClass() == ForkJoinTask.class && frame.getMethodName().equals("doExec");
    }
    if (eventLoopCount == 0) {
      return stageCount;
    }
    // All runBlocking calls of a thread share one event loop. The outermost runs only its own.
    while (frames.hasNext()) {
      if (runsEventLoop(frames.next())) {
        return stageCount + eventLoopCount;
      }
    }
    return stageCount + eventLoopCount - 1;
  }

  private static boolean runsEventLoop(StackWalker.StackFrame frame) {
    return frame.getClassName().equals(BLOCKING_COROUTINE_CLASS)
        && frame.getMethodName().equals("joinBlocking");
  }

  /**
   * The pool's own methods run any task, except {@code helpComplete}, which stays within one
   * computation such as a parallel stream. Other classes run the awaited task itself.
   */
  private static boolean stealsTasks(StackWalker.StackFrame frame) {
    return frame.getDeclaringClass() == ForkJoinPool.class
        && !frame.getMethodName().equals("helpComplete");
  }

  private static boolean runsStages(StackWalker.StackFrame frame) {
    if (frame.getDeclaringClass() == ForkJoinPool.class) {
      return frame.getMethodName().equals("helpAsyncBlocker");
    }
    String className = frame.getDeclaringClass().getName();
    if (className.startsWith(REACTOR_PACKAGE)) {
      return SHARED_EMITTER.matcher(className + '#' + frame.getMethodName()).matches();
    }
    String methodName = RUNNER_METHOD_NAMES.get(frame.getDeclaringClass());
    return !methodName.isEmpty() && frame.getMethodName().equals(methodName);
  }
}
