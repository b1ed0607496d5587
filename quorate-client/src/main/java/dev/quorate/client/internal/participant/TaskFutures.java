package dev.quorate.client.internal.participant;

import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Finds the future from which the submitter of a task gets its result. */
public final class TaskFutures {
  /**
   * A task of {@link CompletableFuture} has no accessor for its future. It is serializable, and
   * that future is the first one among its fields.
   */
  private static final class FieldReader extends ObjectOutputStream {
    private final Runnable task;
    private @Nullable CompletableFuture<?> future;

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
      return value == task ? task : null;
    }
  }

  private TaskFutures() {}

  /** Returns null if {@code task} has no future, as after {@code Executor.execute}. */
  public static @Nullable Future<?> findFuture(Runnable task) {
    if (!(task instanceof CompletableFuture.AsynchronousCompletionTask)) {
      return task instanceof Future<?> future ? future : null;
    }
    try (FieldReader reader = new FieldReader(task)) {
      reader.writeObject(task);
      return reader.future;
    } catch (IOException notSerializable) {
      return null;
    }
  }
}
