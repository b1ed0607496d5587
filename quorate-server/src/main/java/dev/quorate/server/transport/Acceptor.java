package dev.quorate.server.transport;

import dev.quorate.protocol.wire.Hello;
import dev.quorate.protocol.wire.Welcome;
import dev.quorate.server.admin.AdminService;
import dev.quorate.server.config.NodeEndpoint;
import dev.quorate.server.config.RuntimeConfig;
import dev.quorate.server.core.DataDirectory;
import dev.quorate.server.core.HelloValidator;
import dev.quorate.server.core.LoopCore;
import dev.quorate.server.core.OutdatedClients;
import dev.quorate.server.core.RevocationSync;
import dev.quorate.server.security.Identity;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannel;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLPeerUnverifiedException;

/**
 * Accepts connections on the node's one port, and admits each according to its Hello. It has loops
 * of its own, so that neither a burst of TLS handshakes nor an operator's request delays a group.
 */
final class Acceptor extends ChannelInboundHandlerAdapter {
  /** It is retryable, so that the client waits for its other seeds. */
  private static final Welcome REMOVED_NODE_REFUSAL =
      Welcome.newBuilder()
          .setRefusal("The node was removed from the cluster")
          .setIsRetryable(true)
          .build();

  private static final int MAX_HELLO_BYTES = 4 << 10;
  private static final long HELLO_TIMEOUT_MS = 10_000;
  private static final long ACCEPT_RETRY_DELAY_MS = 100;
  private static final int MAX_PEER_CONNECTION_COUNT = 16_384;
  private static final int MAX_OPERATOR_CONNECTION_COUNT = 256;

  private final NodeContext context;
  private final List<EventLoop> loops;
  private final List<HandshakeQueue> handshakeQueues = new ArrayList<>();
  private final List<GroupLoop> groupLoops;
  private final List<LoopThread> threads;
  private final AdminService adminService;
  private final HttpGateway http;
  private final DataDirectory dataDirectory;
  private final OutdatedClients outdatedClients;
  private final RejectionLog rejections = new RejectionLog();
  private final StartupPeers startupPeers = new StartupPeers();
  private final BufferBudget budget;
  private final Semaphore handshakePermits;

  /** Each purpose has its own limit, so that clients cannot lock out peers and operators. */
  private final Map<Hello.Purpose, Semaphore> permits = new EnumMap<>(Hello.Purpose.class);

  private int nextLoopIndex;

  /** The first of {@code loops} accepts, and all take turns in running the handshakes. */
  Acceptor(
      NodeContext context,
      List<EventLoop> loops,
      LoopThreads loopThreads,
      AdminService adminService,
      HttpGateway http,
      DataDirectory dataDirectory,
      OutdatedClients outdatedClients) {
    this.dataDirectory = dataDirectory;
    this.outdatedClients = outdatedClients;
    this.http = http;
    this.context = context;
    this.loops = loops;
    this.groupLoops = loopThreads.getLoops();
    this.threads = loopThreads.getThreads();
    this.adminService = adminService;
    RuntimeConfig limits = context.config().runtime();
    budget = new BufferBudget((long) limits.maxBufferMib() << 20);
    ConnectionLimits connectionLimits =
        ConnectionLimits.computeForProcess(limits.maxConnectionCount());
    handshakePermits = new Semaphore(connectionLimits.maxHandshakeCount());
    permits.put(Hello.Purpose.CLIENT, new Semaphore(connectionLimits.maxClientCount()));
    permits.put(Hello.Purpose.PEER, new Semaphore(MAX_PEER_CONNECTION_COUNT));
    permits.put(Hello.Purpose.ADMIN, new Semaphore(MAX_OPERATOR_CONNECTION_COUNT));
    permits.put(Hello.Purpose.DISCOVERY, new Semaphore(connectionLimits.maxDiscoveryCount()));
    permits.put(Hello.Purpose.TUNNEL, new Semaphore(connectionLimits.maxTunnelCount()));
    for (EventLoop loop : loops) {
      HandshakeQueue queue = new HandshakeQueue();
      handshakeQueues.add(queue);
      loop.execute(() -> loop.setTurnFinisher(queue::startNextHandshake));
    }
  }

  /** Starts to listen. It blocks, and must not be called on an event loop. */
  void bind(InetSocketAddress address) throws IOException {
    ServerChannel server = SocketProvider.createServerChannel();
    server.config().setOption(ChannelOption.SO_REUSEADDR, true);
    server.pipeline().addLast(this);
    loops.getFirst().getNettyLoop().register(server).syncUninterruptibly();
    ChannelFuture binding = server.bind(address).awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "Cannot listen on %s: %s"
              .formatted(context.config().getListenAddress(), binding.cause().getMessage()),
          binding.cause());
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext serverContext, Object accepted) {
    Channel socket = (Channel) accepted;
    if (!handshakePermits.tryAcquire()) {
      rejections.reportRejection(socket, "Too many connections are in their handshake");
      socket.unsafe().closeForcibly();
      return;
    }
    EventLoop loop = loops.get(nextLoopIndex);
    HandshakeQueue queue = handshakeQueues.get(nextLoopIndex);
    nextLoopIndex = (nextLoopIndex + 1) % loops.size();
    loop.execute(() -> startHandshake(socket, loop, queue));
  }

  private void startHandshake(Channel socket, EventLoop loop, HandshakeQueue queue) {
    try {
      context.sockets().prepareChannel(socket, /* isOutgoing= */ false);
    } catch (ChannelException alreadyClosed) {
      handshakePermits.release();
      socket.unsafe().closeForcibly();
      return;
    }
    queue.addChannel(socket);
    socket.pipeline().addLast(http.createDetector());
    FramedChannel channel = new FramedChannel(socket, loop, FrameListener.IGNORE_ALL);
    channel.setListener(new Handshake(channel, loop));
    channel.register();
  }

  /** Out of file descriptors, accepting fails at once, so an immediate retry would spin. */
  @Override
  public void exceptionCaught(ChannelHandlerContext serverContext, Throwable cause) {
    rejections.reportRejection(serverContext.channel(), cause.toString());
    serverContext.channel().config().setAutoRead(false);
    loops
        .getFirst()
        .scheduleOnce(
            () -> serverContext.channel().config().setAutoRead(true), ACCEPT_RETRY_DELAY_MS);
  }

  private void handleHello(FramedChannel channel, EventLoop loop, Hello hello) throws IOException {
    Optional<Identity> identity;
    try {
      identity = channel.readIdentity();
    } catch (SSLPeerUnverifiedException e) {
      String reason = "A certificate with a role, from a trusted authority, is required: ";
      refuseConnection(channel, Welcome.newBuilder().setRefusal(reason + e.getMessage()));
      return;
    }
    if (RevocationFilter.isCheckIncomplete(channel.getChannel())
        && !(identity.orElse(null) instanceof Identity.Node)) {
      refuseConnection(
          channel, Welcome.newBuilder().setRefusal(RevocationSync.REFUSAL).setIsRetryable(true));
      return;
    }
    Optional<String> refusal =
        identity
            .flatMap(role -> findRoleRefusal(hello, role))
            .or(
                () ->
                    HelloValidator.findRefusal(
                        hello,
                        context.config(),
                        dataDirectory.getRequiredFormatVersion(),
                        dataDirectory.getGroupCount()));
    Semaphore purposePermits = permits.get(hello.getPurpose());
    if (refusal.isPresent() || purposePermits == null) {
      refuseConnection(channel, Welcome.newBuilder().setRefusal(refusal.orElseThrow()));
    } else if (purposePermits.tryAcquire()) {
      channel.getChannel().closeFuture().addListener(_ -> purposePermits.release());
      channel.getChannel().attr(ChannelCustomizer.CLIENT_NAME).set(hello.getClientName());
      channel.getChannel().attr(ChannelCustomizer.PURPOSE).set(hello.getPurpose());
      recordOutdatedClient(channel.getChannel(), hello);
      admitConnection(channel, loop, hello, identity);
    } else {
      refuseConnection(
          channel,
          Welcome.newBuilder()
              .setRefusal(
                  "The node has reached its limit of "
                      + hello.getPurpose()
                      + " connections; see max_connection_count and the open-file limit")
              .setIsRetryable(true));
    }
  }

  private void recordOutdatedClient(Channel socket, Hello hello) {
    if (OutdatedClients.isOutdatedClient(hello)
        && socket.remoteAddress() instanceof InetSocketAddress address) {
      Runnable onClosed = outdatedClients.addConnection(hello, address.getHostString());
      socket.closeFuture().addListener(_ -> onClosed.run());
    }
  }

  private static Optional<String> findRoleRefusal(Hello hello, Identity identity) {
    boolean isPermitted =
        switch (hello.getPurpose()) {
          case CLIENT, TUNNEL -> identity instanceof Identity.Service;
          case PEER -> identity instanceof Identity.Node node && node.nodeId() == hello.getNodeId();
          case ADMIN -> identity instanceof Identity.Operator || identity instanceof Identity.Node;
          case DISCOVERY -> !(identity instanceof Identity.Monitor);
          case PURPOSE_UNSPECIFIED, UNRECOGNIZED -> true;
        };
    return isPermitted
        ? Optional.empty()
        : Optional.of(
            "A certificate for %s does not permit this %s connection"
                .formatted(identity.toUris(), hello.getPurpose()));
  }

  private void admitConnection(
      FramedChannel channel, EventLoop loop, Hello hello, Optional<Identity> identity) {
    channel.setReadingPaused(true);
    switch (hello.getPurpose()) {
      case CLIENT -> {
        Identity.Service service =
            identity.map(Identity.Service.class::cast).orElse(Identity.Service.UNRESTRICTED);
        GroupLoop target = groupLoops.get(context.layout().getLoopIndex(hello.getGroupId()));
        channel.leaveLoop(
            () ->
                target.addClientChannel(
                    channel, () -> admitClient(channel, target, hello, service)));
      }
      case PEER -> {
        int index = Math.floorMod(hello.getEventLoopIndex(), threads.size());
        GroupLoop source = groupLoops.get(index);
        channel.leaveLoop(
            () ->
                source.execute(
                    () -> admitPeer(channel, source.getCore(), threads.get(index), hello)));
      }
      case TUNNEL ->
          groupLoops.getFirst().execute(() -> admitTunnel(channel, loop, hello.getNodeId()));
      default -> {
        GroupLoop source = groupLoops.getFirst();
        source.execute(
            () -> {
              boolean isRefused =
                  hello.getPurpose() == Hello.Purpose.DISCOVERY
                      && source.getCore().isNodeRemoved(context.config().nodeId());
              Welcome welcome = isRefused ? REMOVED_NODE_REFUSAL : source.getCore().createWelcome();
              loop.execute(() -> admitOnLoop(channel, loop, hello, welcome));
            });
      }
    }
  }

  private void admitClient(
      FramedChannel channel, GroupLoop target, Hello hello, Identity.Service service) {
    channel.setBudget(budget);
    channel.setListener(new ClientListener(channel, target, hello, service));
    channel.sendFrame(target.getCore().createWelcome());
    channel.setReadingPaused(false);
  }

  /** Runs on the loop of {@code core}, and continues on {@code target}. */
  private void admitPeer(FramedChannel channel, LoopCore core, LoopThread target, Hello hello) {
    int nodeId = hello.getNodeId();
    Welcome welcome =
        core.createWelcome().toBuilder().setProcess(context.processes().getOwnProcess()).build();
    core.requestMissedRevocations(nodeId);
    boolean isRemoved = core.isNodeRemoved(nodeId);
    Optional<String> refusal =
        isRemoved
            ? Optional.of("Node " + nodeId + " was removed from the cluster")
            : context.processes().checkNewConnection(nodeId, hello.getProcess());
    Runnable onJoined =
        refusal.isPresent()
            ? () ->
                refuseConnection(
                    channel,
                    Welcome.newBuilder().setRefusal(refusal.get()).setIsNodeRemoved(isRemoved))
            : () -> {
              channel.setListener(
                  target.getPeers().acceptPeer(channel, nodeId, hello.getProcess()));
              channel.sendFrame(welcome);
              startupPeers.resumeWhenVerified(channel, target.getEventLoop());
            };
    target.getEventLoop().execute(() -> channel.joinLoop(target.getEventLoop(), onJoined));
  }

  /** Runs on the first group loop, and continues on {@code loop}. Only a node can be the target. */
  private void admitTunnel(FramedChannel channel, EventLoop loop, int nodeId) {
    Consumer<String> failureHandler =
        reason ->
            refuseConnection(
                channel,
                Welcome.newBuilder()
                    .setRefusal("No tunnel to node " + nodeId + ": " + reason)
                    .setIsRetryable(true));
    Optional<NodeEndpoint> target =
        groupLoops.getFirst().getCore().listNodes().stream()
            .filter(node -> node.id() == nodeId)
            .findAny();
    if (target.isEmpty()) {
      loop.execute(() -> failureHandler.accept("it is not a member of the cluster"));
      return;
    }
    context
        .backgroundExecutor()
        .execute(
            () -> {
              InetSocketAddress address =
                  context.sockets().resolvePeerAddress(target.get().address());
              loop.execute(
                  () -> {
                    channel.setBudget(budget);
                    Tunnel.openTunnel(channel, address, context.sockets(), failureHandler);
                  });
            });
  }

  private void admitOnLoop(FramedChannel channel, EventLoop loop, Hello hello, Welcome welcome) {
    channel.sendFrame(welcome);
    if (hello.getPurpose() == Hello.Purpose.ADMIN) {
      channel.setBudget(budget);
      channel.setListener(new AdminListener(channel, loop, adminService));
      channel.setReadingPaused(false);
    } else {
      channel.closeAfterFlush();
    }
  }

  private void refuseConnection(FramedChannel channel, Welcome.Builder refusal) {
    rejections.reportRejection(channel.getChannel(), refusal.getRefusal());
    channel.sendFrame(refusal.build());
    channel.closeAfterFlush();
  }

  /** The stage of a connection before its Hello. */
  private final class Handshake implements FrameListener {
    private final FramedChannel channel;
    private final EventLoop loop;
    private final long deadlineMs = EventLoop.getMonotonicTimeMs() + HELLO_TIMEOUT_MS;

    Handshake(FramedChannel channel, EventLoop loop) {
      this.loop = loop;
      this.channel = channel;
    }

    @Override
    public int getMaxFrameBytes() {
      return MAX_HELLO_BYTES;
    }

    @Override
    public void handleFrame(ByteBuffer frame) throws IOException {
      channel.setListener(IGNORE_ALL);
      handshakePermits.release();
      handleHello(channel, loop, Hello.parseFrom(frame));
    }

    @Override
    public void checkTimeouts(long nowMs) {
      if (nowMs > deadlineMs) {
        channel.close("no Hello within " + HELLO_TIMEOUT_MS + " ms");
      }
    }

    @Override
    public void handleClosed() {
      handshakePermits.release();
      SslHandler tls = channel.getChannel().pipeline().get(SslHandler.class);
      Throwable failure = tls == null ? null : tls.handshakeFuture().cause();
      // Browsers and probes open connections and abandon them, which is not worth a report.
      if (failure instanceof SSLHandshakeException || failure instanceof NotSslRecordException) {
        rejections.reportRejection(channel.getChannel(), String.valueOf(failure.getMessage()));
      }
    }
  }
}
