package dev.quorate.client;

import java.util.concurrent.CompletableFuture;

/**
 * Detects the dependent stages of a {@link CompletableFuture}. The thread that completes a future
 * runs or submits them, whichever thread has registered them.
 */
final class FutureStages {
  private static final StackWalker WALKER =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  private FutureStages() {}

  /** Returns how many futures are running their dependent stages on the calling thread. */
  static int countEnclosingStages() {
    return WALKER.walk(
        frames ->
            (int)
                frames
                    .filter(
                        frame ->
                            frame.getDeclaringClass() == CompletableFuture.class
                                && frame.getMethodName().equals("postComplete"))
                    .count());
  }
}
