package dev.quorate.server.transport;

import dev.quorate.server.config.NodeEndpoint;
import dev.quorate.server.core.DataDirectory;
import dev.quorate.server.core.DuplicateNode;
import dev.quorate.server.core.LoopCore;
import dev.quorate.server.core.LoopRuntime;
import dev.quorate.server.core.PeerMessage;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link LoopCore} on one {@link LoopThread} at a time. Its tasks and its clients' channels
 * move with it.
 */
final class GroupLoop implements LoopRuntime {
  /** Each batch is one turn of another loop, so this is seconds of backlog under load. */
  private static final int MAX_MAILBOX_BATCH_COUNT = 8_192;

  private final NodeContext context;
  private final int loopIndex;
  private final List<GroupLoop> allLoops;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger mailboxBatchCount = new AtomicInteger();
  private final Set<FramedChannel> clientChannels = ConcurrentHashMap.newKeySet();
  private volatile LoopThread thread;
  private volatile LoopThread assignedThread;
  private @Nullable LoopCore core;

  GroupLoop(NodeContext context, int loopIndex, LoopThread thread, List<GroupLoop> allLoops) {
    this.context = context;
    this.loopIndex = loopIndex;
    this.thread = thread;
    this.assignedThread = thread;
    this.allLoops = allLoops;
  }

  /** Opens the loop's groups. It must be the first task of its first thread. */
  void openCore(DataDirectory dataDirectory) {
    SecureRandom random = new SecureRandom(); // It generates the signing keys.
    core =
        new LoopCore(
            context.config(),
            dataDirectory,
            context.heap(),
            context.layout(),
            loopIndex,
            this,
            random);
    thread.addLoop(this);
  }

  /** Returns the core, which only this loop's tasks and its current thread may use. */
  LoopCore getCore() {
    return Objects.requireNonNull(core, "The loop has not opened its core");
  }

  /**
   * Takes a channel that has left its event loop, and then runs {@code onJoined} unless it is
   * closed.
   */
  void addClientChannel(FramedChannel channel, Runnable onJoined) {
    execute(
        () -> {
          channel.joinLoop(thread.getEventLoop(), onJoined);
          clientChannels.add(channel);
          channel.getChannel().closeFuture().addListener(_ -> clientChannels.remove(channel));
        });
  }

  /** Makes the loop move to {@code target} after a later turn. Any thread may call it. */
  void assignThread(LoopThread target) {
    assignedThread = target;
  }

  boolean isMoveDue() {
    return !assignedThread.equals(thread);
  }

  /** Leaves the current thread, which calls it between two turns. */
  void moveToAssignedThread() {
    LoopThread target = assignedThread;
    thread.removeLoop(this);
    List<FramedChannel> movingChannels = new ArrayList<>();
    clientChannels.forEach(channel -> channel.leaveLoop(() -> movingChannels.add(channel)));
    thread.getEventLoop().runQueuedTasks();
    target
        .getEventLoop()
        .execute(
            () -> {
              thread = target;
              target.addLoop(this);
              movingChannels.forEach(channel -> channel.joinLoop(target.getEventLoop(), () -> {}));
            });
  }

  /** Runs the queued tasks and {@link LoopCore#serveInput}, and returns whether work remains. */
  boolean serveInput() {
    runTasks();
    return getCore().serveInput();
  }

  /** Runs the queued tasks and {@link LoopCore#finishTurn}, and returns whether work remains. */
  boolean finishTurn() {
    runTasks();
    return getCore().finishTurn();
  }

  private void runTasks() {
    while (tasks.poll() instanceof Runnable task) {
      task.run();
    }
  }

  boolean hasTasks() {
    return !tasks.isEmpty();
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    thread.getEventLoop().requestTurn();
  }

  @Override
  public long getMonotonicTimeMs() {
    return EventLoop.getMonotonicTimeMs();
  }

  @Override
  public void sendToNode(NodeEndpoint node, PeerMessage message) {
    thread.getPeers().sendMessage(node, message);
  }

  @Override
  public void flushPeerMessages() {
    thread.getEventLoop().flushPeerChannels();
  }

  @Override
  public int getSchedulingDelayUs() {
    return context.schedulingDelay().getDelayUs();
  }

  @Override
  public void recordAwaitedRequests(int requestCount) {
    context.loadLevel().recordRequests(requestCount);
  }

  @Override
  public int getBatchLevel() {
    return thread.getBatchLevel();
  }

  @Override
  public int getRoundTripUs() {
    return thread.getRoundTripUs();
  }

  @Override
  public boolean isLinkFailing(int nodeId) {
    return thread.getPeers().isLinkFailing(nodeId);
  }

  @Override
  public List<DuplicateNode> listDuplicateNodes() {
    return context.processes().listDuplicateNodes();
  }

  @Override
  public void sendToLoop(int targetLoopIndex, List<PeerMessage> messages) {
    allLoops.get(targetLoopIndex).postMessages(messages);
  }

  /** Queues {@code messages}, unless this loop has fallen far behind. Any thread may call it. */
  void postMessages(List<PeerMessage> messages) {
    if (mailboxBatchCount.get() < MAX_MAILBOX_BATCH_COUNT) {
      mailboxBatchCount.incrementAndGet();
      tasks.add(
          () -> {
            mailboxBatchCount.decrementAndGet();
            messages.forEach(getCore()::handleMessage);
          });
      thread.getEventLoop().requestTurn();
    }
  }
}
