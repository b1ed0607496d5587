package dev.quorate.client.internal.participant;

import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.ObjectStreamClass;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ForkJoinPool.ManagedBlocker;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot of the stages that depend on some incomplete futures, directly or not, and of the
 * waits for them. See journal/decisions/spring/lost-results.md.
 *
 * <p>A future keeps its dependents in a linked stack of serializable nodes. An asynchronous {@code
 * runAfterEither} pushes a node, and passes it to its executor when the other source completes. The
 * older nodes are reachable from it. Its removal also removes the dead nodes directly below it.
 */
final class FutureDependents {
  /** It bounds the cost of a snapshot, which is quadratic for a chain that combines many tasks. */
  private static final int MAX_NODE_COUNT = 128;

  private static final String CLASS_PREFIX = CompletableFuture.class.getName() + "$";

  /** An executor's exception removes the node, and unlike its run, runs no other dependent. */
  @SuppressWarnings("StaticAssignmentOfThrowable") // No code reads its stack trace.
  private static final CompletionException REJECTION = new CompletionException(null);

  /** A snapshot calls them. An override can throw or have effects, as in a minimal stage. */
  private static final Set<String> CALLED_METHOD_NAMES =
      Set.of("isDone", "getNumberOfDependents", "runAfterEitherAsync", "newIncompleteFuture");

  private static final ClassValue<Boolean> READABLE_FLAGS =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return Arrays.stream(type.getMethods())
              .filter(method -> CALLED_METHOD_NAMES.contains(method.getName()))
              .allMatch(method -> method.getDeclaringClass() == CompletableFuture.class);
        }
      };

  /** Lists the fields of a node that are not null, those of its superclasses first. */
  private static final class NodeReader extends ObjectOutputStream {
    private List<Object> values = new ArrayList<>();

    NodeReader() throws IOException {
      super(OutputStream.nullOutputStream());
      enableReplaceObject(true);
    }

    List<Object> readFields(Object node) throws IOException {
      values = new ArrayList<>();
      reset();
      writeObject(node);
      return values.subList(1, values.size());
    }

    @Override
    protected @Nullable Object replaceObject(Object value) {
      values.add(value);
      return values.size() == 1 ? value : null;
    }

    @Override
    protected void writeClassDescriptor(ObjectStreamClass descriptor) {}
  }

  /** A {@code stage} whose function cannot run before {@code source} is complete. */
  private record Dependency(CompletableFuture<?> source, CompletableFuture<?> stage) {
    boolean hasSubstitute() {
      // In this order, because a regular completion is in the other one.
      return stage.isDone() && (!source.isDone() || hasOwnTimeout(stage));
    }
  }

  private final Set<CompletableFuture<?>> futures =
      Collections.newSetFromMap(new IdentityHashMap<>());
  private final List<Dependency> dependencies = new ArrayList<>();
  private final IdentityHashMap<Object, CompletableFuture<?>> futureByBlocker =
      new IdentityHashMap<>();
  private final Queue<CompletableFuture<?>> unreadFutures = new ArrayDeque<>();
  private int nodeCount;
  private boolean isPartial;

  private FutureDependents() {}

  static FutureDependents readDependents(Collection<CompletableFuture<?>> roots) {
    FutureDependents dependents = new FutureDependents();
    roots.forEach(dependents::addFuture);
    while (!dependents.unreadFutures.isEmpty()) {
      dependents.readStack(dependents.unreadFutures.remove());
    }
    return dependents;
  }

  /** Returns whether {@code orTimeout} has completed {@code future}, and not one of its sources. */
  static boolean hasOwnTimeout(CompletableFuture<?> future) {
    return future.getClass() == CompletableFuture.class
        && future.isCompletedExceptionally()
        && future.handle((value, failure) -> failure instanceof TimeoutException).getNow(false);
  }

  @SuppressWarnings("UndefinedEquals") // The set compares identities.
  boolean containsFuture(CompletableFuture<?> future) {
    return futures.contains(future);
  }

  List<CompletableFuture<?>> listIncompleteFutures() {
    return futures.stream().filter(future -> !future.isDone()).toList();
  }

  /** Returns whether a stage is now complete before one of its sources, or has timed out. */
  boolean hasSubstitute() {
    return dependencies.stream().anyMatch(Dependency::hasSubstitute);
  }

  /** Hides the stages that are now complete from {@link #hasSubstitute}. Not thread-safe. */
  void removeCompleteStages() {
    dependencies.removeIf(dependency -> dependency.stage().isDone());
  }

  /** Returns the future for which a thread with {@code blocker} waits, if it is in the snapshot. */
  @Nullable CompletableFuture<?> findAwaitedFuture(Object blocker) {
    return futureByBlocker.get(blocker);
  }

  /** Returns whether the snapshot may lack some dependents. */
  boolean isPartial() {
    return isPartial;
  }

  private void addFuture(CompletableFuture<?> future) {
    if (!isReadable(future)) {
      isPartial = true;
    } else if (futures.add(future)) {
      unreadFutures.add(future);
    }
  }

  private void readStack(CompletableFuture<?> source) {
    if (source.isDone() || source.getNumberOfDependents() == 0) {
      return;
    }
    Thread readingThread = Thread.currentThread();
    CompletableFuture<Boolean> trigger = new CompletableFuture<>();
    var unused =
        source.runAfterEitherAsync(
            trigger,
            () -> {},
            topNode -> {
              // A thread that completes source meanwhile calls this executor too.
              if (Thread.currentThread().equals(readingThread) && !source.isDone()) {
                readNodes(source, topNode);
              }
              throw REJECTION;
            });
    trigger.complete(true);
  }

  private void readNodes(CompletableFuture<?> source, Object topNode) {
    try (NodeReader reader = new NodeReader()) {
      Object node = findFirstNode(reader.readFields(topNode));
      for (; node != null && nodeCount < MAX_NODE_COUNT; nodeCount++) {
        List<Object> fields = reader.readFields(node);
        if (source.isDone()) {
          return; // Its nodes are running, which clears their fields.
        }
        Object nextNode = findFirstNode(fields);
        if (node instanceof ManagedBlocker) {
          futureByBlocker.put(node, source);
        } else if (!hasClassPrefix(node, "CoCompletion")) {
          addStage(node, listFutures(fields));
        } else if (nextNode != null) {
          // Its last field is the node in the stack of the stage's first source.
          Object baseNode = fields.get(fields.size() - 1);
          List<CompletableFuture<?>> baseFutures = listFutures(reader.readFields(baseNode));
          if (!source.isDone()) {
            addStage(baseNode, baseFutures);
          }
          // If both sources are one future, as in allOf(f), that node is the next one too.
          nextNode = fields.size() > 1 || baseFutures.size() == 2 ? nextNode : null;
        }
        node = nextNode;
      }
      isPartial |= node != null;
    } catch (IOException | RuntimeException notSerializable) {
      isPartial = true;
    }
  }

  /** {@code nodeFutures} are the stage and then its sources, unless {@code node} has run. */
  private void addStage(Object node, List<CompletableFuture<?>> nodeFutures) {
    if (nodeFutures.isEmpty()) {
      return;
    }
    CompletableFuture<?> stage = nodeFutures.get(0);
    addFuture(stage);
    // Any one source completes these stages.
    if (!isReadable(stage) || hasClassPrefix(node, "AnyOf") || hasClassPrefix(node, "Or")) {
      return;
    }
    nodeFutures.stream()
        .skip(1)
        .filter(FutureDependents::isReadable)
        .forEach(source -> dependencies.add(new Dependency(source, stage)));
  }

  private static boolean isReadable(CompletableFuture<?> future) {
    return future instanceof PendingWork.ObservedResult || READABLE_FLAGS.get(future.getClass());
  }

  private static List<CompletableFuture<?>> listFutures(List<Object> fields) {
    return fields.stream()
        .filter(CompletableFuture.class::isInstance)
        .<CompletableFuture<?>>map(CompletableFuture.class::cast)
        .toList();
  }

  private static @Nullable Object findFirstNode(List<Object> fields) {
    return !fields.isEmpty()
            && fields.get(0) instanceof ForkJoinTask<?> node
            && hasClassPrefix(node, "")
        ? node
        : null;
  }

  private static boolean hasClassPrefix(Object node, String namePrefix) {
    return node.getClass().getName().startsWith(CLASS_PREFIX + namePrefix);
  }
}
