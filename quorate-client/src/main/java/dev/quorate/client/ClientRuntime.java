package dev.quorate.client;

/** Event loop threads that several clients of one process share. Each client lives on one loop. */
public interface ClientRuntime extends AutoCloseable {
  /** Creates a runtime with {@code threadCount} daemon threads. */
  @SuppressWarnings("DoNotCallSuggester")
  static ClientRuntime create(int threadCount) {
    throw new UnsupportedOperationException("The network runtime is not part of this commit");
  }

  /** Like {@link QuorateClient#connect}. Clients are assigned to the loops in rotation. */
  QuorateClient connect(ClientConfig config);

  /** Closes the clients that are still open and stops the threads. */
  @Override
  void close();
}
