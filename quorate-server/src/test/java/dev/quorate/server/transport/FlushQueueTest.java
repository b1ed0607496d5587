package dev.quorate.server.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FlushQueueTest {
  private final EventLoop loop = new EventLoop("unused", _ -> {});
  private final EmbeddedChannel socket = new EmbeddedChannel();
  private final FramedChannel channel = new FramedChannel(socket, loop, FrameListener.IGNORE_ALL);
  private final FlushQueue queue = new FlushQueue();
  private final long startNanos = System.nanoTime();

  @AfterEach
  void stopLoop() {
    loop.stop();
  }

  @ParameterizedTest
  @CsvSource({"true, 1, 4", "true, 80, 6", "false, 1, 3", "false, 80, 5"})
  void secondWriteWaitsForTheInterval(boolean isClient, int roundTripMs, int expectedWriteTimeMs) {
    if (isClient) {
      channel.setBudget(new BufferBudget(1 << 20));
    }
    sendFrame();
    assertThat(flushAt(0, roundTripMs)).isTrue();

    sendFrame();
    assertThat(flushAt(expectedWriteTimeMs - 1, roundTripMs)).isFalse();
    assertThat(flushAt(expectedWriteTimeMs, roundTripMs)).isTrue();
  }

  @Test
  void urgentOutputIsWrittenWithinTheInterval() {
    sendFrame();
    assertThat(flushAt(0, 1)).isTrue();

    sendFrame();
    channel.markOutputUrgent();
    assertThat(flushAt(1, 1)).isTrue();

    sendFrame();
    assertThat(flushAt(2, 1)).isFalse();
    assertThat(flushAt(4, 1)).isTrue();
  }

  private void sendFrame() {
    channel.sendFrame(new byte[1], 1);
    queue.addChannel(channel);
  }

  /** Returns whether the socket was written. */
  private boolean flushAt(int timeMs, int roundTripMs) {
    boolean hasPendingOutput =
        queue.flushDueChannels(
            MILLISECONDS.toNanos(roundTripMs), startNanos + MILLISECONDS.toNanos(timeMs));
    boolean isWritten = socket.releaseOutbound();
    assertThat(hasPendingOutput).isNotEqualTo(isWritten);
    return isWritten;
  }
}
