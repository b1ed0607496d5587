package dev.quorate.client.internal.participant;

import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.io.Serializable;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds the future from which the submitter of a task gets its result. */
public final class TaskFutures {
  private static final String SUPPLY_TASK_CLASS =
      CompletableFuture.class.getName() + "$AsyncSupply";
  private static final String RUN_TASK_CLASS = CompletableFuture.class.getName() + "$AsyncRun";
  private static final int MAX_WRAPPER_DEPTH = 4;

  /** The field in which a wrapper, such as Spring Security's or a lambda, keeps its task. */
  private static final ClassValue<Optional<Field>> DELEGATE_FIELDS =
      new ClassValue<>() {
        @Override
        protected Optional<Field> computeValue(Class<?> type) {
          try {
            return findDelegateField(type);
          } catch (LinkageError absentFieldType) {
            return Optional.empty();
          }
        }
      };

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

  /** Returns null if {@code task} has no future, as after {@code Executor.execute}. */
  static @Nullable TaskParts findParts(Runnable task) {
    if (!(task instanceof CompletableFuture.AsynchronousCompletionTask)) {
      Future<?> future =
          task instanceof Future<?> own ? own : findWrappedFuture(task, MAX_WRAPPER_DEPTH);
      return future == null ? null : new TaskParts(future, null);
    }
    try (FieldReader reader = new FieldReader(task)) {
      reader.writeObject(task);
      return reader.future == null ? null : new TaskParts(reader.future, reader.findFunction());
    } catch (IOException notSerializable) {
      return null;
    }
  }

  /**
   * Returns the future of the {@link CompletableFuture}'s task that {@code wrapper} contains, or
   * null. Only executors get such a task, so any code that has one is there to run it.
   */
  private static @Nullable Future<?> findWrappedFuture(Runnable wrapper, int remainingDepth) {
    Field field = DELEGATE_FIELDS.get(wrapper.getClass()).orElse(null);
    try {
      if (field == null || remainingDepth == 0 || !(field.get(wrapper) instanceof Runnable task)) {
        return null;
      } else if (!(task instanceof CompletableFuture.AsynchronousCompletionTask)) {
        return findWrappedFuture(task, remainingDepth - 1);
      }
      TaskParts parts = findParts(task);
      return parts == null ? null : parts.future();
    } catch (IllegalAccessException inaccessible) {
      return null;
    }
  }

  /** A wrapper with a {@link BoundTask} has observed its task already. */
  private static Optional<Field> findDelegateField(Class<?> wrapperClass) {
    List<Field> fields = new ArrayList<>();
    for (Class<?> type = wrapperClass; type != null; type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        int modifiers = field.getModifiers();
        if (field.getType() == BoundTask.class) {
          return Optional.empty();
        } else if (field.getType() == Runnable.class && !Modifier.isStatic(modifiers)) {
          fields.add(field);
        }
      }
    }
    // A worker that drains a queue assigns its field, and may hold another submitter's task.
    return fields.size() == 1
            && Modifier.isFinal(fields.get(0).getModifiers())
            && fields.get(0).trySetAccessible()
        ? Optional.of(fields.get(0))
        : Optional.empty();
  }
}
