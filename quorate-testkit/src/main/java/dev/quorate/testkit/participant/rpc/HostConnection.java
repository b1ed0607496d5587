package dev.quorate.testkit.participant.rpc;

import dev.quorate.testkit.history.BranchResult;
import dev.quorate.testkit.history.HistoryClock;
import dev.quorate.testkit.history.RecordInput;
import dev.quorate.testkit.participant.BranchCall;
import dev.quorate.testkit.participant.BranchCallback;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The connection to one service host. It reconnects by itself and never repeats a call. */
final class HostConnection {
  private static final long TICK_INTERVAL_MS = 100;
  private static final long MAX_SILENCE_US = 400_000;
  private static final int CONNECT_TIMEOUT_MS = 1_000;

  private record PendingCall(long deadlineUs, BranchCallback callback) {}

  private final EventLoop eventLoop;
  private final InetSocketAddress address;
  private final CompletableFuture<Void> firstAttempt = new CompletableFuture<>();
  private final Long2ObjectOpenHashMap<PendingCall> pendingCalls = new Long2ObjectOpenHashMap<>();
  private @Nullable FrameBatcher requests;
  private long nextCallId;
  private volatile boolean isResponsive;

  // Only the event loop uses these.
  private boolean hasChannel;
  private long lastFrameTimeUs;

  @SuppressWarnings("FutureReturnValueIgnored") // The timer ends with the event loop.
  HostConnection(EventLoop eventLoop, InetSocketAddress address) {
    this.eventLoop = eventLoop;
    this.address = address;
    eventLoop.scheduleWithFixedDelay(this::handleTick, 0, TICK_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  /** Blocks until the first connection attempt has succeeded or failed. */
  void awaitFirstAttempt() {
    firstAttempt.join();
  }

  boolean isResponsive() {
    return isResponsive;
  }

  void callBranch(int instanceIndex, BranchCall call, long deadlineUs, BranchCallback callback) {
    FrameBatcher batcher;
    long callId;
    synchronized (this) {
      batcher = requests;
      callId = nextCallId++;
      if (batcher != null) {
        pendingCalls.put(callId, new PendingCall(deadlineUs, callback));
      }
    }
    if (batcher == null) {
      callback.handleFailure(BranchResult.UNREACHABLE);
    } else {
      batcher.sendMessage(output -> call.encode(output.writeLong(callId).writeLong(instanceIndex)));
    }
  }

  private void handleTick() {
    long nowUs = HistoryClock.getTimeUs();
    if (!hasChannel) {
      connect();
    }
    synchronized (this) {
      if (requests != null) {
        requests.sendPing();
      }
      isResponsive = requests != null && nowUs - lastFrameTimeUs < MAX_SILENCE_US;
    }
    failCalls(nowUs);
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void connect() {
    hasChannel = true;
    ChannelFuture attempt =
        new Bootstrap()
            .group(eventLoop)
            .channel(Transport.CHANNEL_TYPE)
            .option(ChannelOption.TCP_NODELAY, true)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    FrameBatcher.receiveFrames(channel, HostConnection.this::handleFrame);
                  }
                })
            .connect(address);
    attempt.addListener(
        _ -> {
          if (attempt.isSuccess()) {
            setRequests(new FrameBatcher(attempt.channel()));
            attempt.channel().closeFuture().addListener(_ -> handleClose());
          } else {
            hasChannel = false;
          }
          firstAttempt.complete(null);
        });
  }

  private synchronized void setRequests(@Nullable FrameBatcher batcher) {
    requests = batcher;
    isResponsive = batcher != null;
    lastFrameTimeUs = HistoryClock.getTimeUs();
  }

  private void handleClose() {
    hasChannel = false;
    setRequests(null);
    failCalls(HistoryClock.NEVER);
  }

  private void handleFrame(RecordInput frame) {
    lastFrameTimeUs = HistoryClock.getTimeUs();
    while (frame.hasRemaining()) {
      PendingCall call = removeCall(frame.readLong());
      BranchResult result = frame.readEnum(BranchResult.CONSTANTS);
      String receipt = frame.readAscii();
      if (call != null) {
        call.callback().handleResponse(result, receipt);
      }
    }
  }

  private synchronized @Nullable PendingCall removeCall(long callId) {
    return pendingCalls.remove(callId);
  }

  /** Ends the calls whose deadline is at or before {@code timeUs}. */
  private void failCalls(long timeUs) {
    List<PendingCall> expiredCalls = new ArrayList<>();
    synchronized (this) {
      for (Iterator<PendingCall> calls = pendingCalls.values().iterator(); calls.hasNext(); ) {
        PendingCall call = calls.next();
        if (call.deadlineUs() <= timeUs) {
          calls.remove();
          expiredCalls.add(call);
        }
      }
    }
    expiredCalls.forEach(call -> call.callback().handleFailure(BranchResult.NO_RESPONSE));
  }
}
