package dev.quorate.spring.internal.context;

import org.jspecify.annotations.Nullable;

/**
 * The time in which one thread runs the filters and the handler of a request that has joined no
 * transaction. Unlike Spring's request attributes, it is never copied to another thread.
 */
public final class RequestDispatch implements AutoCloseable {
  private static final ThreadLocal<@Nullable RequestDispatch> CURRENT = new ThreadLocal<>();

  private final @Nullable RequestDispatch outer = CURRENT.get();

  private RequestDispatch() {}

  public static RequestDispatch beginDispatch() {
    RequestDispatch dispatch = new RequestDispatch();
    CURRENT.set(dispatch);
    return dispatch;
  }

  public static @Nullable RequestDispatch getCurrent() {
    return CURRENT.get();
  }

  @Override
  public void close() {
    CURRENT.set(outer);
  }
}
