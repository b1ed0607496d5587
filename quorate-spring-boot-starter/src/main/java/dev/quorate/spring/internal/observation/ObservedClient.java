package dev.quorate.spring.internal.observation;

import static dev.quorate.spring.internal.context.InterfaceProxies.createProxy;

import dev.quorate.client.Branch;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.Resource;
import dev.quorate.spring.internal.context.InterfaceProxies.Interceptor;
import dev.quorate.spring.internal.context.Invocation;
import dev.quorate.spring.internal.context.TransactionScope;
import io.micrometer.observation.Observation;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** The client as data sources and actions use it. It records their resources and requests. */
public final class ObservedClient {
  private static final Set<String> BLOCKING_METHOD_NAMES = Set.of("acquire", "check");

  private final QuorateClient proxy;
  private final List<Resource> resources = new CopyOnWriteArrayList<>();

  public ObservedClient(QuorateClient client, Observations observations) {
    proxy =
        createProxy(
            QuorateClient.class,
            client,
            (method, target) -> {
              Object result = target.proceed();
              if (result instanceof Resource resource) {
                resources.add(resource);
                return createProxy(
                    Resource.class,
                    resource,
                    new RequestObserver(observations, resource.getName().value()));
              }
              return result;
            });
  }

  public QuorateClient getProxy() {
    return proxy;
  }

  List<Resource> getResources() {
    return resources;
  }

  private record RequestObserver(Observations observations, String resourceName)
      implements Interceptor {
    @Override
    public @Nullable Object interceptCall(Method method, Invocation target) throws Throwable {
      if (!observations.hasRegistry()) {
        return target.proceed();
      } else if (BLOCKING_METHOD_NAMES.contains(method.getName())) {
        return observeRequest(method.getName(), target);
      }
      Object result = target.proceed();
      return result instanceof Branch branch ? createProxy(Branch.class, branch, this) : result;
    }

    private @Nullable Object observeRequest(String operation, Invocation request) throws Throwable {
      Observation observation =
          observations.createRequestObservation(operation, resourceName).start();
      try {
        return request.proceed();
      } catch (RuntimeException failure) {
        observation.error(failure);
        throw failure;
      } finally {
        observation.stop();
        TransactionScope.refreshLoggedId();
      }
    }
  }
}
