package dev.quorate.spring.context;

import org.jspecify.annotations.Nullable;

/** The remainder of an intercepted method call. */
@FunctionalInterface
public interface Invocation {
  @Nullable Object proceed() throws Throwable;
}
