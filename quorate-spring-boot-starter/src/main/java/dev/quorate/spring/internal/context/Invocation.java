package dev.quorate.spring.internal.context;

import org.jspecify.annotations.Nullable;

/** The remainder of an intercepted method call. */
@FunctionalInterface
public interface Invocation {
  @Nullable Object proceed() throws Throwable;
}
