package dev.quorate.jdbc.internal.proxy;

import dev.quorate.client.TransactionContext;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the statements that ShardingSphere-JDBC submits to its executor in the scope of the
 * submitting thread. That executor calls the transmittees of the TransmittableThreadLocal library,
 * which is no dependency.
 */
final class ShardingSpherePropagation implements InvocationHandler {
  private static final String TRANSMITTER_CLASS_NAME =
      "com.alibaba.ttl.TransmittableThreadLocal$Transmitter";
  private static final int MAX_SUBMITTER_DEPTH = 12;

  /** The library rejects null as a captured value or backup. */
  private static final Object NO_BINDING = new Object();

  private ShardingSpherePropagation() {}

  /** Precedes the first connection. */
  static void registerTransmittee() {
    try {
      Class<?> type = Class.forName(TRANSMITTER_CLASS_NAME + "$Transmittee");
      Object transmittee =
          Proxy.newProxyInstance(
              type.getClassLoader(), new Class<?>[] {type}, new ShardingSpherePropagation());
      Class.forName(TRANSMITTER_CLASS_NAME)
          .getMethod("registerTransmittee", type)
          .invoke(null, transmittee);
    } catch (ReflectiveOperationException ignored) {
      // Without version 2.14 of the library, WriteScopes refuses the executor's writes.
    }
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public @Nullable Object invoke(Object proxy, Method method, Object[] arguments)
      throws ReflectiveOperationException {
    return switch (method.getName()) {
      case "capture" ->
          isSubmittedByShardingSphere() ? TransactionContext.captureBinding() : NO_BINDING;
      case "replay" -> arguments[0] instanceof Supplier<?> binding ? binding.get() : NO_BINDING;
      case "clear" -> NO_BINDING;
      case "restore" -> {
        if (arguments[0] instanceof TransactionContext.Scope scope) {
          scope.close();
        }
        yield null;
      }
      case "equals" -> proxy == arguments[0];
      default -> method.invoke(this, arguments);
    };
  }

  /** ShardingSphere waits for its tasks. Those of the library's other users may outlive a scope. */
  private static boolean isSubmittedByShardingSphere() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames
                    .limit(MAX_SUBMITTER_DEPTH)
                    .anyMatch(
                        frame ->
                            frame
                                .getClassName()
                                .startsWith("org.apache.shardingsphere.infra.executor.")));
  }
}
