package dev.quorate.spring.http;

import java.util.List;

/** Orders the filters or interceptors of an HTTP client. */
final class ClientFilters {
  private ClientFilters() {}

  /**
   * Makes {@code filter} the outermost one, and the only one of its class. The call then exists
   * before an application's filter can delay or fail it. {@code responseObserver} becomes the
   * innermost one.
   */
  static <T> void insertFirst(List<T> filters, T filter, T responseObserver) {
    filters.removeIf(filter.getClass()::isInstance);
    filters.add(0, filter);
    filters.remove(responseObserver);
    filters.add(responseObserver);
  }
}
