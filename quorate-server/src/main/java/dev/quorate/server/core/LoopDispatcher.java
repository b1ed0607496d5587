package dev.quorate.server.core;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Lets any thread inspect or change the loops of a running node. */
public interface LoopDispatcher {
  LoopLayout getLayout();

  /**
   * Runs {@code function} as input of a turn of one loop. It must be brief, and an exception from
   * it stops the node. The future never completes if the node stops first.
   */
  <T> CompletableFuture<T> callOnLoop(int loopIndex, Function<LoopCore, T> function);

  /** Like {@link #callOnLoop} for all loops, with the results in order of loop index. */
  default <T> CompletableFuture<List<T>> callOnEveryLoop(Function<LoopCore, T> function) {
    List<CompletableFuture<T>> calls =
        IntStream.range(0, getLayout().loopCount())
            .mapToObj(loopIndex -> callOnLoop(loopIndex, function))
            .toList();
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> calls.stream().map(CompletableFuture::join).toList());
  }
}
