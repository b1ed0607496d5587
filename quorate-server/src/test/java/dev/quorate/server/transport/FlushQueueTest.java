package dev.quorate.server.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class FlushQueueTest {
  private static final int INTERVAL_MS = 4;

  private final EventLoop loop = new EventLoop("unused", _ -> {});
  private final EmbeddedChannel socket = new EmbeddedChannel();
  private final FramedChannel channel = new FramedChannel(socket, loop, FrameListener.IGNORE_ALL);
  private final FlushQueue queue = new FlushQueue();
  private final long startNanos = System.nanoTime();

  @AfterEach
  void stopLoop() {
    loop.stop();
  }

  @Test
  void secondWriteToAClientWaitsForTheInterval() {
    channel.setBudget(new BufferBudget(1 << 20));
    sendFrame();
    assertThat(flushAt(10)).isTrue();
    sendFrame();
    assertThat(flushAt(10 + INTERVAL_MS - 1)).isFalse();
    assertThat(flushAt(10 + INTERVAL_MS)).isTrue();
  }

  @Test
  void peerIsWrittenInEveryTurn() {
    sendFrame();
    assertThat(flushAt(10)).isTrue();
    sendFrame();
    assertThat(flushAt(10)).isTrue();
  }

  private void sendFrame() {
    channel.sendFrame(new byte[1], 1);
    queue.addChannel(channel);
  }

  /** Returns whether the socket was written. */
  private boolean flushAt(int timeMs) {
    boolean hasPendingOutput =
        queue.flushChannels(
                MILLISECONDS.toNanos(INTERVAL_MS), startNanos + MILLISECONDS.toNanos(timeMs))
            != Long.MAX_VALUE;
    boolean isWritten = socket.releaseOutbound();
    assertThat(hasPendingOutput).isNotEqualTo(isWritten);
    return isWritten;
  }
}
