package dev.quorate.server.transport;

import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.wire.NodeProcess;
import dev.quorate.server.admin.AdminService;
import dev.quorate.server.admin.NodeFormat;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.config.TlsConfig;
import dev.quorate.server.core.DataDirectory;
import dev.quorate.server.core.HeapLayout;
import dev.quorate.server.core.LoopCore;
import dev.quorate.server.core.LoopDispatcher;
import dev.quorate.server.core.LoopLayout;
import dev.quorate.server.core.OutdatedClients;
import dev.quorate.server.monitoring.HistoryRecorder;
import dev.quorate.server.monitoring.HttpRoutes;
import dev.quorate.server.monitoring.RunningNode;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The threads and sockets of one node. */
public final class NodeRuntime implements LoopDispatcher, AutoCloseable {
  private static final long TLS_RELOAD_INTERVAL_MS = 2_000;
  private static final int MAX_ACCEPTOR_COUNT = 8;

  private final NodeContext context;
  private final InetSocketAddress listenAddress;
  private final @Nullable ReloadingCredentials credentials;
  private final List<EventLoop> acceptorLoops = new ArrayList<>();
  private final LoopThreads loopThreads;
  private volatile boolean isStarting = true;
  private volatile @Nullable HistoryRecorder history;

  /** Opens the node's storage, and returns the group count that it records. */
  @FunctionalInterface
  public interface StorageOpener {
    int openStorage() throws IOException;
  }

  /**
   * Checks the listen address and the TLS files, and starts idle event loops.
   *
   * @param opener runs after those checks, because the number of loops follows from its result
   * @param failureHandler runs on a loop that has stopped because an invariant is violated
   */
  public NodeRuntime(
      NodeConfig config,
      ChannelCustomizer customizer,
      Executor background,
      StorageOpener opener,
      Consumer<Throwable> failureHandler)
      throws IOException {
    listenAddress = resolveListenAddress(config);
    HeapLayout heap = new HeapLayout(config, Runtime.getRuntime().maxMemory());
    TlsConfig tls = config.tls();
    credentials =
        tls == null
            ? null
            : new ReloadingCredentials(tls, config.nodeId(), config.getAdvertisedAddress().host());
    if (credentials != null) {
      ReloadingCredentials loaded = credentials;
      background.execute(() -> TlsWarmUp.runHandshakes(loaded, () -> isStarting));
    }

    int processorCount = Runtime.getRuntime().availableProcessors();
    int groupCount;
    try {
      groupCount = opener.openStorage();
    } catch (IOException | RuntimeException e) {
      isStarting = false;
      throw e;
    }
    int loopCount = config.runtime().computeEventLoopCount(groupCount, processorCount);
    String threadPrefix = "quorate-" + config.nodeId() + "-";
    int acceptorCount = tls == null ? 1 : Math.clamp(processorCount / 2, 1, MAX_ACCEPTOR_COUNT);
    SocketProvider sockets = new SocketProvider(loopCount + acceptorCount, customizer, credentials);
    context =
        new NodeContext(
            config,
            heap,
            new LoopLayout(
                config.cluster().groupCount(), loopCount, config.cluster().nodes().size()),
            sockets,
            new PeerProcesses(),
            new SchedulingDelayMeter(),
            new LoadLevelMeter(),
            background);

    for (int index = 0; index < acceptorCount; index++) {
      acceptorLoops.add(new EventLoop(threadPrefix + "acceptor-" + index, failureHandler));
    }
    acceptorLoops.forEach(EventLoop::start);
    loopThreads =
        new LoopThreads(
            context, index -> new EventLoop(threadPrefix + "loop-" + index, failureHandler));
  }

  /** Opens the groups of {@code dataDirectory}, which start to load their state. */
  public void openGroups(DataDirectory dataDirectory) throws IOException {
    context
        .processes()
        .setOwnProcess(
            NodeProcess.newBuilder()
                .setDirectoryTimeNs(dataDirectory.getStorage().readCreationTimeNs())
                .setStartTimeMs(System.currentTimeMillis())
                .setAddress(context.config().getAdvertisedAddress().toString())
                .build());
    context.heap().addInitialReplicas(dataDirectory);
    context
        .sockets()
        .setRevocationSource(
            dataDirectory::listRevokedSerialNumbers, dataDirectory.getRevocationSync());
    loopThreads.start(dataDirectory);
  }

  /** Starts to accept connections. Call it after {@link #openGroups}. */
  public void startListening(DataDirectory dataDirectory) throws IOException {
    isStarting = false;

    RunningNode node =
        new RunningNode(
            context.config(),
            this,
            context.heap().getMemoryBudget(),
            dataDirectory.getStorage()::getStatistics,
            () -> Optional.ofNullable(credentials).map(ReloadingCredentials::getCurrent));
    HistoryRecorder recorder = new HistoryRecorder(node);
    history = recorder;
    context.backgroundExecutor().execute(context.schedulingDelay());
    OutdatedClients outdatedClients = new OutdatedClients(EventLoop::getMonotonicTimeMs);
    AdminService adminService =
        new AdminService(
            context.config(),
            this,
            context.heap().getDiagnosticLog(),
            recorder::getHistory,
            () ->
                new NodeFormat(
                    FormatVersions.LATEST,
                    dataDirectory.getRequiredFormatVersion(),
                    dataDirectory.getClusterFormatVersion(),
                    outdatedClients.listNames()),
            context.backgroundExecutor());
    HttpGateway http =
        new HttpGateway(new HttpRoutes(node, recorder), adminService, context.backgroundExecutor());
    new Acceptor(
            context, acceptorLoops, loopThreads, adminService, http, dataDirectory, outdatedClients)
        .bind(listenAddress);
    loopThreads.startFollowingLoad();
    ReloadingCredentials reloading = credentials;
    if (reloading != null) {
      Runnable reload = () -> context.backgroundExecutor().execute(reloading::reloadFiles);
      EventLoop loop = acceptorLoops.getFirst();
      loop.execute(() -> loop.scheduleRepeatedly(reload, TLS_RELOAD_INTERVAL_MS));
    }
  }

  /**
   * Spreads the loops over the first {@code threadCount} threads, until the next adjustment to the
   * load.
   */
  public void setThreadCount(int threadCount) {
    loopThreads.setThreadCount(threadCount);
  }

  @Override
  public LoopLayout getLayout() {
    return context.layout();
  }

  @Override
  public <T> CompletableFuture<T> callOnLoop(int loopIndex, Function<LoopCore, T> function) {
    GroupLoop loop = loopThreads.getLoops().get(loopIndex);
    CompletableFuture<T> result = new CompletableFuture<>();
    loop.execute(() -> result.complete(function.apply(loop.getCore())));
    return result;
  }

  /** Closes every connection and waits for the loops. It must not be called on one of them. */
  @Override
  public void close() {
    isStarting = false;
    if (history instanceof HistoryRecorder recorder) {
      recorder.close();
    }
    context.schedulingDelay().stop();
    acceptorLoops.forEach(EventLoop::stop);
    loopThreads.stop();
  }

  private static InetSocketAddress resolveListenAddress(NodeConfig config) throws IOException {
    InetSocketAddress address = config.getListenAddress().resolve();
    String failurePrefix = "Cannot listen on " + config.getListenAddress();
    if (address.isUnresolved()) {
      throw new IOException(failurePrefix + ": the host name is unknown");
    }
    if (config.tls() == null && !address.getAddress().isLoopbackAddress()) {
      throw new IOException(
          failurePrefix + ": without a [tls] table, a node listens on a loopback address only");
    }
    return address;
  }
}
