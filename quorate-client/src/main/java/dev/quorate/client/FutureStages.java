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
import org.jspecify.annotations.Nullable;

/**
 * Detects the dependent stages of a {@link CompletableFuture}. The thread that completes a future
 * runs or submits them, whichever thread has registered them. So does a thread that emits from one
 * of Reactor's shared publishers with the operators of all subscribers, and a worker of a {@link
 * ForkJoinPool} with its queued tasks while it waits for a future. Guava's futures and sequential
 * executors, and the resumption of a Kotlin coroutine, run other threads' callbacks in the same
 * way.
 *
 * <p>Only the stack shows a stage, so each write and call inspects it. That inspection resolves no
 * methods unless it finds a class that can run stages, and ends at the frame of an {@link Anchor}.
 * See journal/stack-inspection.md.
 */
final class FutureStages {
  private static final StackWalker WALKER =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  /** A walk allocates this many frames at once. They cover a JDBC call without a framework. */
  private static final int ESTIMATED_FRAME_COUNT = 20;

  private static final StackWalker CLASS_WALKER = createClassWalker();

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

  private FutureStages() {}

  /**
   * Returns how many futures are running their dependent stages on the calling thread. With {@code
   * endsAtAnchor}, it counts only those that the innermost {@link Anchor} encloses.
   */
  static int countEnclosingStages(boolean endsAtAnchor) {
    Class<?> lastClass = endsAtAnchor ? Anchor.class : null;
    return CLASS_WALKER.walk(frames -> hasRunnerClass(frames.iterator(), lastClass))
        ? WALKER.walk(frames -> countStages(frames.iterator(), lastClass))
        : 0;
  }

  /** Java 22 added the option that omits methods, which are most of the cost of a frame. */
  private static StackWalker createClassWalker() {
    Set<StackWalker.Option> options =
        EnumSet.of(
            StackWalker.Option.RETAIN_CLASS_REFERENCE, StackWalker.Option.SHOW_REFLECT_FRAMES);
    Arrays.stream(StackWalker.Option.values())
        .filter(option -> option.name().equals("DROP_METHOD_INFO"))
        .forEach(options::add);
    return StackWalker.getInstance(options, ESTIMATED_FRAME_COUNT);
  }

  private static boolean hasRunnerClass(
      Iterator<StackWalker.StackFrame> frames, @Nullable Class<?> lastClass) {
    while (frames.hasNext()) {
      Class<?> type = frames.next().getDeclaringClass();
      if (type == lastClass) {
        return false;
      } else if (RUNNER_FLAGS.get(type)) {
        return true;
      }
    }
    return false;
  }

  private static int countStages(
      Iterator<StackWalker.StackFrame> frames, @Nullable Class<?> lastClass) {
    int stageCount = 0;
    boolean callsTask = false;
    while (frames.hasNext()) {
      StackWalker.StackFrame frame = frames.next();
      if (frame.getDeclaringClass() == lastClass) {
        break;
      } else if (runsStages(frame) || (callsTask && stealsTasks(frame))) {
        stageCount++;
      }
      callsTask =
          frame.getDeclaringClass() == ForkJoinTask.class && frame.getMethodName().equals("doExec");
    }
    return stageCount;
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
