package dev.quorate.spring.http;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.internal.remote.RemoteCall;
import io.micrometer.observation.Observation;
import io.micrometer.observation.ObservationHandler;
import io.micrometer.observation.ObservationRegistry;
import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;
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

  private RestFailures() {}

  /** Returns the registry to use instead of {@code configured}, which it mostly is. */
  @SuppressWarnings("ReferenceEquality")
  static ObservationRegistry observeRegistry(ObservationRegistry configured) {
    ObservationRegistry registry =
        configured == ObservationRegistry.NOOP ? DEFAULT_REGISTRY : configured;
    if (OBSERVED_REGISTRIES.add(registry)) {
      registry.observationConfig().observationHandler(new RestFailures());
    }
    return registry;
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
