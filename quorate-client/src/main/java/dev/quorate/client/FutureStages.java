package dev.quorate.client;

import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.regex.Pattern;

/**
 * Detects the dependent stages of a {@link CompletableFuture}. The thread that completes a future
 * runs or submits them, whichever thread has registered them. So does a thread that emits from one
 * of Reactor's shared publishers with the operators of all subscribers, and a worker of a {@link
 * ForkJoinPool} with its queued tasks while it waits for a future. Guava's futures and sequential
 * executors, and the resumption of a Kotlin coroutine, run other threads' callbacks in the same
 * way.
 */
final class FutureStages {
  private static final StackWalker WALKER =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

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

  private FutureStages() {}

  /** Returns how many futures are running their dependent stages on the calling thread. */
  static int countEnclosingStages() {
    return WALKER.walk(frames -> countStages(frames.iterator()));
  }

  private static int countStages(Iterator<StackWalker.StackFrame> frames) {
    int stageCount = 0;
    boolean callsTask = false;
    while (frames.hasNext()) {
      StackWalker.StackFrame frame = frames.next();
      if (runsStages(frame) || (callsTask && stealsTasks(frame))) {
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
