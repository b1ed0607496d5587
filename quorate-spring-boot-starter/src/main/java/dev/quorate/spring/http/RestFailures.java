package dev.quorate.spring.http;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.internal.remote.RemoteCall;
import io.micrometer.observation.Observation;
import io.micrometer.observation.ObservationHandler;
import io.micrometer.observation.ObservationPredicate;
import io.micrometer.observation.ObservationRegistry;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.WeakHashMap;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.http.client.ClientHttpRequest;
import org.springframework.http.client.observation.ClientRequestObservationContext;

/**
 * Reports to a call the exception that a RestClient or a RestTemplate throws after its interceptors
 * have returned, as when it cannot decode the body. Only the client's observation sees that.
 */
final class RestFailures implements ObservationHandler<ClientRequestObservationContext> {
  private static final Set<ObservationRegistry> OBSERVED_REGISTRIES =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  /** For the clients without a registry. It observes only the requests of transactions. */
  private static final ObservationRegistry DEFAULT_REGISTRY = ObservationRegistry.create();

  static {
    DEFAULT_REGISTRY
        .observationConfig()
        .observationPredicate((name, context) -> TransactionContext.getCurrent() != null);
  }

  /**
   * Keeps the observation of a transaction's request that {@code delegate} disables, and hides it
   * from the application's handlers instead.
   */
  private record MutingPredicate(ObservationPredicate delegate, ObservationRegistry registry)
      implements ObservationPredicate {
    @Override
    public boolean test(String name, Observation.Context context) {
      if (delegate.test(name, context)) {
        return true;
      } else if (!(context instanceof ClientRequestObservationContext)
          || TransactionContext.getCurrent() == null) {
        return false;
      }
      context.put(FilteredHandler.class, true);
      List<ObservationHandler<?>> handlers = getConfigList(registry, "observationHandlers");
      if (handlers.stream().anyMatch(FilteredHandler::requiresWrapper)) {
        handlers.replaceAll(
            handler ->
                FilteredHandler.requiresWrapper(handler) ? new FilteredHandler(handler) : handler);
      }
      return true;
    }
  }

  /** A handler of the application, which ignores what a {@link MutingPredicate} has marked. */
  private static final class FilteredHandler
      extends ObservationHandler.AllMatchingCompositeObservationHandler {
    FilteredHandler(ObservationHandler<?> delegate) {
      super(delegate);
    }

    static boolean requiresWrapper(ObservationHandler<?> handler) {
      return !(handler instanceof FilteredHandler || handler instanceof RestFailures);
    }

    @Override
    public boolean supportsContext(Observation.Context context) {
      return !context.containsKey(FilteredHandler.class) && super.supportsContext(context);
    }
  }

  private RestFailures() {}

  /** Returns the registry to use instead of {@code configured}, which it mostly is. */
  @SuppressWarnings("ReferenceEquality")
  static ObservationRegistry observeRegistry(ObservationRegistry configured) {
    ObservationRegistry registry =
        configured == ObservationRegistry.NOOP ? DEFAULT_REGISTRY : configured;
    if (OBSERVED_REGISTRIES.add(registry)) {
      registry.observationConfig().observationHandler(new RestFailures());
    }
    // The registry may have got predicates since an earlier call.
    RestFailures.<ObservationPredicate>getConfigList(registry, "observationPredicates")
        .replaceAll(
            predicate ->
                registry == DEFAULT_REGISTRY || predicate instanceof MutingPredicate
                    ? predicate
                    : new MutingPredicate(predicate, registry));
    return registry;
  }

  /** The configuration has no getters for its lists, which are thread-safe. */
  @SuppressWarnings("unchecked")
  private static <T> List<T> getConfigList(ObservationRegistry registry, String fieldName) {
    return (List<T>)
        Objects.requireNonNull(
            new DirectFieldAccessor(registry.observationConfig()).getPropertyValue(fieldName));
  }

  @Override
  public boolean supportsContext(Observation.Context context) {
    return context instanceof ClientRequestObservationContext;
  }

  @Override
  public void onError(ClientRequestObservationContext context) {
    ClientHttpRequest request = context.getCarrier();
    if (request != null
        && request.getAttributes().get(RemoteCall.class.getName()) instanceof RemoteCall call) {
      call.recordCallerFailure();
    }
  }
}
