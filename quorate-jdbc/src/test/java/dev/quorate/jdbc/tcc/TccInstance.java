package dev.quorate.jdbc.tcc;

import dev.quorate.client.ClientConfig;
import dev.quorate.client.PhaseTwoHandler;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.tcc.TccOptions;
import dev.quorate.client.tcc.TccParticipant;
import dev.quorate.client.tcc.TccStore;
import dev.quorate.client.tcc.TccStoreException;
import dev.quorate.jdbc.tcc.ExternalSystem.Gateway;
import dev.quorate.jdbc.tcc.ExternalSystem.Order;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A service instance whose accesses to the store and the external system a test can intercept. */
final class TccInstance implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(1);

  final QuorateClient client;
  final Gateway gateway;
  final TccParticipant participant;

  /** Gets the name of each store method before it runs. */
  volatile Consumer<String> beforeStoreAccess = methodName -> {};

  volatile PhaseTwoHandler phaseTwoHandler;

  TccInstance(List<String> seeds, TccStore store, ExternalSystem external, TccOptions options) {
    client = connectClient(seeds);
    gateway = external.new Gateway();
    participant =
        TccParticipant.start(
            observeCalls(QuorateClient.class, client, this::captureHandler),
            observeCalls(TccStore.class, store, (name, any) -> beforeStoreAccess.accept(name)),
            List.of(gateway.payment, gateway.shipment),
            options);
  }

  static QuorateClient connectClient(List<String> seeds) {
    return QuorateClient.connect(
        ClientConfig.builder()
            .setSeeds(seeds)
            .setConnectTimeout(TIMEOUT)
            .setBeginTimeout(TIMEOUT)
            .setRequestTimeout(TIMEOUT)
            .build());
  }

  void payAndShip(Order order) {
    participant.executeTry(gateway.payment, order);
    participant.confirmAfterCommit(gateway.shipment, order);
  }

  /** From now on nothing that the instance does reaches the cluster, the store or the provider. */
  void kill() {
    beforeStoreAccess =
        methodName -> {
          // A worker that logs the failure needs the name, which is no access to the database.
          if (!methodName.equals("getResourceName")) {
            throwKilled();
          }
        };
    gateway.beforeCall = operation -> throwKilled();
    client.abort();
  }

  @Override
  public void close() {
    participant.close();
    client.close();
  }

  private void captureHandler(String methodName, Object[] arguments) {
    if (methodName.equals("openResource")) {
      phaseTwoHandler = (PhaseTwoHandler) arguments[1];
    }
  }

  private static void throwKilled() {
    throw new TccStoreException("The instance was killed", null);
  }

  private static <T> T observeCalls(
      Class<T> type, T target, BiConsumer<String, Object[]> observer) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> {
              observer.accept(method.getName(), arguments);
              try {
                return method.invoke(target, arguments);
              } catch (InvocationTargetException failure) {
                throw failure.getCause();
              }
            }));
  }
}
