package dev.quorate.testkit.participant;

import dev.quorate.client.QuorateClient;

/** Connects the clients of a worker process, normally on one shared set of event loops. */
@FunctionalInterface
public interface ClientFactory {
  /** Returns a new connected client, which the caller closes. Several threads call it at once. */
  QuorateClient connectClient(String clientName);
}
