package dev.quorate.jdbc.internal.proxy;

import static java.util.Objects.requireNonNull;

import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.Blob;
import java.sql.Clob;
import org.jspecify.annotations.Nullable;

/**
 * Refuses writes through a Blob or Clob of pgJDBC in a global transaction, which no undo reverts.
 */
record LargeObjectGuard(Object delegate) implements InvocationHandler {
  /** Returns {@code value}, behind a guard if it can write to the database. */
  static @Nullable Object guardValue(@Nullable Object value) {
    if (!(value instanceof Blob || value instanceof Clob)
        || !value.getClass().getName().startsWith("org.postgresql.")) {
      return value;
    }
    return Proxy.newProxyInstance(
        LargeObjectGuard.class.getClassLoader(),
        new Class<?>[] {value instanceof Blob ? Blob.class : Clob.class},
        new LargeObjectGuard(value));
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // It implements equals.
  public @Nullable Object invoke(Object proxy, Method method, Object @Nullable [] arguments)
      throws Throwable {
    String name = method.getName();
    if ((name.startsWith("set") || name.equals("truncate"))
        && TransactionContext.getCurrent() != null) {
      throw SqlErrors.createRefusal(
          name + " of a large object in a global transaction; store a new one with an UPDATE");
    } else if (name.equals("equals") && arguments != null) {
      return proxy == arguments[0];
    }
    try {
      return method.invoke(delegate, arguments);
    } catch (InvocationTargetException failure) {
      throw requireNonNull(failure.getCause());
    }
  }
}
