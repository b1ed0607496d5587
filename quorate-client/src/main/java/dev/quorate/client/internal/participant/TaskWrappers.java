package dev.quorate.client.internal.participant;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Finds and replaces the task inside an executor's wrapper, such as Spring Security's. */
final class TaskWrappers {
  private static final int MAX_WRAPPER_DEPTH = 4;

  /** The field in which a wrapper keeps its task. */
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

  private TaskWrappers() {}

  /**
   * Returns the task of a {@link CompletableFuture} or a completion service that {@code wrapper}
   * contains, or null. Only executors get such a task, so any code that has one is there to run it.
   */
  static @Nullable Runnable findTask(Runnable wrapper) {
    Runnable task = wrapper;
    try {
      for (int depth = 0; depth < MAX_WRAPPER_DEPTH; depth++) {
        Field field = DELEGATE_FIELDS.get(task.getClass()).orElse(null);
        if (field == null || !(field.get(task) instanceof Runnable delegate)) {
          return null;
        } else if (isExecutorTask(delegate)) {
          return delegate;
        }
        task = delegate;
      }
      return null;
    } catch (IllegalAccessException inaccessible) {
      return null;
    }
  }

  /**
   * Returns {@code wrapper}, or a copy of it, with {@code replacement} instead of the result of
   * {@link #findTask}. If it throws, {@code wrapper} is unchanged.
   */
  @SuppressWarnings("ReferenceEquality")
  static Runnable replaceTask(Runnable wrapper, Runnable replacement)
      throws ReflectiveOperationException {
    if (isExecutorTask(wrapper)) {
      return replacement;
    }
    Field field = DELEGATE_FIELDS.get(wrapper.getClass()).orElseThrow(NoSuchFieldException::new);
    Runnable oldDelegate = (Runnable) field.get(wrapper);
    Runnable newDelegate = replaceTask(oldDelegate, replacement);
    if (newDelegate == oldDelegate) {
      return wrapper;
    } else if (wrapper.getClass().isHidden() && wrapper.getClass().isSynthetic()) {
      return copyLambda(wrapper, field, newDelegate);
    }
    field.set(wrapper, newDelegate);
    return wrapper;
  }

  private static boolean isExecutorTask(Runnable task) {
    return task instanceof CompletableFuture.AsynchronousCompletionTask
        || CompletionServiceTasks.isServiceTask(task);
  }

  /** The field {@code arg$N} of a lambda is immutable, and has its constructor's Nth argument. */
  private static Runnable copyLambda(Runnable lambda, Field delegateField, Runnable delegate)
      throws ReflectiveOperationException {
    Class<?> type = lambda.getClass();
    Field[] fields = new Field[type.getDeclaredFields().length];
    @Nullable Object[] arguments = new Object[fields.length];
    for (int index = 0; index < fields.length; index++) {
      fields[index] = type.getDeclaredField("arg$" + (index + 1));
      fields[index].setAccessible(true); // The class is open, because delegateField is accessible.
      arguments[index] = fields[index].equals(delegateField) ? delegate : fields[index].get(lambda);
    }
    Constructor<?> constructor =
        type.getDeclaredConstructor(
            Arrays.stream(fields).map(Field::getType).toArray(Class<?>[]::new));
    constructor.setAccessible(true);
    return (Runnable) constructor.newInstance(arguments);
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
