package dev.quorate.client;

import org.jspecify.annotations.Nullable;

/** Detects Kotlin coroutines, which change threads without passing a scope on. */
final class Coroutines {
  /** Whether the application has the library that dispatches coroutines to other threads. */
  static final boolean HAS_DISPATCHERS =
      hasDispatchers(Coroutines.class.getClassLoader())
          || hasDispatchers(Thread.currentThread().getContextClassLoader());

  private static final String CONTINUATION_CLASS_NAME =
      "kotlin.coroutines.jvm.internal.BaseContinuationImpl";

  private Coroutines() {}

  /** Returns whether the calling thread is running a coroutine. It walks the stack. */
  static boolean isInCoroutine() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames.anyMatch(frame -> frame.getClassName().equals(CONTINUATION_CLASS_NAME)));
  }

  private static boolean hasDispatchers(@Nullable ClassLoader loader) {
    return loader != null && loader.getResource("kotlinx/coroutines/Dispatchers.class") != null;
  }
}
