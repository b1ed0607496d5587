package dev.quorate.spring.http;

import static java.util.Objects.requireNonNull;

import dev.quorate.spring.internal.context.InterfaceProxies;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Repeats {@link ClientFilters#insertFirst} just before a client is built, because an application
 * adds its filters after it has got the builder.
 *
 * @param <B> the builder
 * @param <C> the client, whose {@code mutate} method returns another builder
 */
record BuilderProxies<B, C>(
    Class<B> builderType,
    Class<C> clientType,
    Consumer<B> filterSorter,
    Consumer<C> clientInitializer) {
  BuilderProxies(Class<B> builderType, Class<C> clientType, Consumer<B> filterSorter) {
    this(builderType, clientType, filterSorter, client -> {});
  }

  B wrapBuilder(B builder) {
    filterSorter.accept(builder);
    return createBuilderProxy(builder);
  }

  private B createBuilderProxy(B builder) {
    return InterfaceProxies.createProxy(
        builderType,
        builder,
        (method, target) -> {
          if (method.getReturnType() == clientType) {
            filterSorter.accept(builder);
            C client = clientType.cast(requireNonNull(target.proceed()));
            clientInitializer.accept(client);
            return createClientProxy(client);
          }
          return wrapResult(target.proceed());
        });
  }

  private C createClientProxy(C client) {
    return InterfaceProxies.createProxy(
        clientType, client, (method, target) -> wrapResult(target.proceed()));
  }

  private @Nullable Object wrapResult(@Nullable Object result) {
    return result != null && builderType.isInstance(result)
        ? createBuilderProxy(builderType.cast(result))
        : result;
  }
}
