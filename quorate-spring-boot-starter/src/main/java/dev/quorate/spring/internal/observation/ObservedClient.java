package dev.quorate.spring.internal.observation;

import static dev.quorate.spring.internal.context.InterfaceProxies.createProxy;

import dev.quorate.client.QuorateClient;
import dev.quorate.client.Resource;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** The client as data sources and actions use it. It records their resources and requests. */
public final class ObservedClient {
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
                return new ObservedResource(resource, observations);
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
}
