package dev.quorate.testkit.participant.rpc;

import dev.quorate.testkit.history.BranchResult;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.participant.BranchCall;
import dev.quorate.testkit.participant.BranchCallback;
import dev.quorate.testkit.participant.BranchCaller;
import io.netty.channel.EventLoopGroup;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Calls the instances of {@link BranchServer}s. An instance without an address is unreachable. */
public final class SocketBranchCaller implements BranchCaller, AutoCloseable {
  private record ConnectionKey(InetSocketAddress address, int connectionIndex) {}

  private final int threadCount;
  private final EventLoopGroup eventLoops;
  private final Map<ConnectionKey, HostConnection> connectionsByKey = new ConcurrentHashMap<>();
  private final Set<String> hostNames = ConcurrentHashMap.newKeySet();
  private final AtomicReferenceArray<@Nullable HostConnection> connectionsByInstance;

  /** One thread carries about 100,000 calls per second. */
  public SocketBranchCaller(Catalog catalog, int threadCount) {
    this.threadCount = threadCount;
    eventLoops = Transport.startEventLoops("branch-caller", threadCount);
    connectionsByInstance = new AtomicReferenceArray<>(catalog.listInstances().size());
  }

  /**
   * Directs later calls to {@code addresses}, by instance index, at the start or after a restart.
   * Blocks for the first attempt to connect to a new address.
   *
   * <p>An address gets several connections only if there are fewer machines than threads. Each
   * connection paces its own frames, and packets are the scarce resource between machines.
   */
  public void setAddresses(Map<Integer, InetSocketAddress> addresses) {
    addresses.values().forEach(address -> hostNames.add(address.getHostString()));
    addresses.forEach(
        (instanceIndex, address) -> {
          int connectionCount = Math.ceilDiv(threadCount, hostNames.size());
          HostConnection connection =
              connectionsByKey.computeIfAbsent(
                  new ConnectionKey(address, instanceIndex % connectionCount),
                  _ -> new HostConnection(eventLoops.next(), address));
          connection.awaitFirstAttempt();
          connectionsByInstance.set(instanceIndex, connection);
        });
  }

  int countConnections() {
    return connectionsByKey.size();
  }

  @Override
  public boolean isResponsive(int instanceIndex) {
    HostConnection connection = connectionsByInstance.get(instanceIndex);
    return connection != null && connection.isResponsive();
  }

  @Override
  public void callBranch(
      int instanceIndex, BranchCall call, long deadlineUs, BranchCallback callback) {
    HostConnection connection = connectionsByInstance.get(instanceIndex);
    if (connection == null) {
      callback.handleFailure(BranchResult.UNREACHABLE);
    } else {
      connection.callBranch(instanceIndex, call, deadlineUs, callback);
    }
  }

  @Override
  public void close() {
    Transport.stopEventLoops(eventLoops);
  }
}
