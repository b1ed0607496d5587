package dev.quorate.client;

import dev.quorate.client.internal.netty.NettyRuntime;

/** Event loop threads that several clients of one process share. Each client lives on one loop. */
public interface ClientRuntime extends AutoCloseable {
  /** Creates a runtime with {@code threadCount} daemon threads. */
  static ClientRuntime create(int threadCount) {
    return new NettyRuntime(threadCount);
  }

  /** Like {@link QuorateClient#connect}. Clients are assigned to the loops in rotation. */
  QuorateClient connect(ClientConfig config);

  /** Closes the clients that are still open and stops the threads. */
  @Override
  void close();
}
