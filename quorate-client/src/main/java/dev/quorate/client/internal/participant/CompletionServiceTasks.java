package dev.quorate.client.internal.participant;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An {@link ExecutorCompletionService} passes its executor a future that succeeds even if the
 * submitted task fails. Only a private field of it has the submitter's future. See
 * journal/bugs/spring/wrapper-hides-future.md.
 */
final class CompletionServiceTasks {
  private static final Logger LOGGER = LoggerFactory.getLogger(CompletionServiceTasks.class);
  private static final String TASK_CLASS =
      ExecutorCompletionService.class.getName() + "$QueueingFuture";

  private interface FieldGetter {
    @Nullable Object getValue(Object owner) throws ReflectiveOperationException;
  }

  /** It is initialized at the first such task, because Java 24 warns of each user of Unsafe. */
  private static final class GetterHolder {
    static final FieldGetter GETTER = createGetter();
  }

  private CompletionServiceTasks() {}

  static boolean isServiceTask(Runnable task) {
    return task.getClass().getName().equals(TASK_CLASS);
  }

  /**
   * Returns {@code task} itself if its field is unreadable. So it does for an observed future,
   * which reports its own exception, and cannot see the waits of {@code poll}.
   */
  static Future<?> getSubmitterFuture(Future<?> task) {
    try {
      return GetterHolder.GETTER.getValue(task) instanceof Future<?> future
              && !(future instanceof PendingWork.ObservedResult)
          ? future
          : task;
    } catch (ReflectiveOperationException unreadable) {
      return task;
    }
  }

  private static FieldGetter createGetter() {
    try {
      Field field = Class.forName(TASK_CLASS).getDeclaredField("task");
      if (field.getType() != Future.class) {
        throw new NoSuchFieldException(field + " does not have the type Future");
      } else if (field.trySetAccessible()) {
        return field::get;
      }
      Class<?> unsafeClass = Class.forName("sun.misc.Unsafe");
      Field instanceField = unsafeClass.getDeclaredField("theUnsafe");
      instanceField.setAccessible(true);
      Object unsafe = instanceField.get(null);
      Object offset = unsafeClass.getMethod("objectFieldOffset", Field.class).invoke(unsafe, field);
      Method getObject = unsafeClass.getMethod("getObject", Object.class, long.class);
      return owner -> getObject.invoke(unsafe, owner, offset);
    } catch (ReflectiveOperationException | RuntimeException unreadable) {
      LOGGER.warn(
          "A transaction can commit although a writing task of an ExecutorCompletionService has thrown. Start the JVM with --add-opens=java.base/java.util.concurrent=ALL-UNNAMED",
          unreadable);
      return owner -> null;
    }
  }
}
