package dev.quorate.client.internal.participant;

import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.io.Serializable;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds the future from which the submitter of a task gets its result. */
public final class TaskFutures {
  private static final String SUPPLY_TASK_CLASS =
      CompletableFuture.class.getName() + "$AsyncSupply";
  private static final String RUN_TASK_CLASS = CompletableFuture.class.getName() + "$AsyncRun";
  private static final Set<String> SUBMISSION_METHODS =
      Set.of("asyncSupplyStage", "asyncRunStage", "completeAsync");

  /**
   * The future of a task, and for a task of {@code supplyAsync} or {@code runAsync}, the function
   * that computes its value.
   */
  record TaskParts(Future<?> future, @Nullable Supplier<?> function) {}

  /**
   * A task of {@link CompletableFuture} has no accessor for its future or its function. It is
   * serializable, and that future is the first one among its fields.
   */
  private static final class FieldReader extends ObjectOutputStream {
    private final Runnable task;
    private @Nullable CompletableFuture<?> future;

    /** The last field, unless it is serializable, and so may have replaced itself. */
    private @Nullable Object lastField;

    FieldReader(Runnable task) throws IOException {
      super(OutputStream.nullOutputStream());
      this.task = task;
      enableReplaceObject(true);
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    protected @Nullable Object replaceObject(Object value) {
      if (future == null && value instanceof CompletableFuture<?> field) {
        future = field;
      }
      lastField = value instanceof Serializable ? null : value;
      return value == task ? task : null;
    }

    @Nullable Supplier<?> findFunction() {
      String className = task.getClass().getName();
      if (className.equals(SUPPLY_TASK_CLASS) && lastField instanceof Supplier<?> supplier) {
        return supplier;
      } else if (className.equals(RUN_TASK_CLASS) && lastField instanceof Runnable runnable) {
        return (Supplier<@Nullable Object>)
            () -> {
              runnable.run();
              return null;
            };
      }
      return null;
    }
  }

  private TaskFutures() {}

  /**
   * Returns whether the innermost bound task of {@code thread} is a task of {@link
   * CompletableFuture} that is inside its function, and so has not completed its future. It returns
   * false if the thread is running dependent stages.
   */
  static boolean isRunningFunction(Thread thread) {
    String futureClassName = CompletableFuture.class.getName();
    StackTraceElement[] frames = thread.getStackTrace();
    boolean isInInnermostTask = true;
    boolean isInFunction = false;
    for (int index = 0; index < frames.length; index++) {
      String className = frames[index].getClassName();
      String methodName = frames[index].getMethodName();
      if (className.equals(futureClassName)
          && (methodName.equals("postComplete") || methodName.equals("postFire"))) {
        return false;
      }
      isInInnermostTask &= !className.equals(BoundTask.class.getName());
      isInFunction |=
          isInInnermostTask
              && index > 0
              && className.startsWith(futureClassName + "$")
              && (methodName.equals("run") || methodName.equals("tryFire"))
              && !frames[index - 1].getClassName().startsWith(futureClassName);
    }
    return isInFunction;
  }

  /**
   * Returns whether the calling thread is passing a task of {@code supplyAsync} or {@code runAsync}
   * to its executor. An executor with a queue of its own can pass it on later, on another thread.
   */
  static boolean isInSubmission() {
    String futureClassName = CompletableFuture.class.getName();
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames
                    .takeWhile(frame -> !isBoundCall(frame))
                    .filter(frame -> frame.getClassName().equals(futureClassName))
                    .findFirst())
        .filter(frame -> SUBMISSION_METHODS.contains(frame.getMethodName()))
        .isPresent();
  }

  private static boolean isBoundCall(StackWalker.StackFrame frame) {
    return frame.getClassName().equals(BoundTask.class.getName())
        && frame.getMethodName().equals("callBound");
  }

  /** Returns null if {@code task} has no future, as after {@code Executor.execute}. */
  static @Nullable TaskParts findParts(Runnable task) {
    if (!(task instanceof CompletableFuture.AsynchronousCompletionTask)) {
      if (task instanceof Future<?> own) {
        return new TaskParts(
            CompletionServiceTasks.isServiceTask(task)
                ? CompletionServiceTasks.getSubmitterFuture(own)
                : own,
            null);
      }
      Runnable wrapped = TaskWrappers.findTask(task);
      return wrapped == null ? null : findParts(wrapped);
    }
    try (FieldReader reader = new FieldReader(task)) {
      reader.writeObject(task);
      return reader.future == null ? null : new TaskParts(reader.future, reader.findFunction());
    } catch (IOException notSerializable) {
      return null;
    }
  }
}
