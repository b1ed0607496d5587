package dev.quorate.spring.internal.context;

import dev.quorate.client.OutcomeUnknownException;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds an unknown outcome that a future, a framework or the application has wrapped. */
public final class UnknownOutcomeCauses {
  private UnknownOutcomeCauses() {}

  /** Searches {@code failure} and its causes, and returns null if none is an unknown outcome. */
  public static @Nullable OutcomeUnknownException findInnermost(Throwable failure) {
    OutcomeUnknownException innermost = null;
    Set<Throwable> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    for (Throwable cause = failure; cause != null && visited.add(cause); cause = cause.getCause()) {
      if (cause instanceof OutcomeUnknownException unknown) {
        innermost = unknown;
      }
    }
    return innermost;
  }
}
