package dev.quorate.testkit.participant;

import dev.quorate.client.QuorateClient;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Connects the clients of a worker process, normally on one shared set of event loops. */
@FunctionalInterface
public interface ClientFactory {
  /** Returns a new connected client, which the caller closes. Several threads call it at once. */
  QuorateClient connectClient(String clientName);

  /** Returns a factory that uses {@code factories} in rotation. */
  static ClientFactory rotateOver(List<ClientFactory> factories) {
    AtomicInteger clientCount = new AtomicInteger();
    return clientName ->
        factories.get(clientCount.getAndIncrement() % factories.size()).connectClient(clientName);
  }
}
