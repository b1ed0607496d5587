package dev.quorate.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class FramedChannelTest {
  @Test
  void outputThatAwaitsTheSocketIsSentAfterAMove() throws Exception {
    byte[] frame = new byte[32 << 20];
    EventLoop source = new EventLoop("source", Throwable::printStackTrace);
    EventLoop target = new EventLoop("target", Throwable::printStackTrace);
    source.start();
    target.start();
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      FramedChannel channel =
          new FramedChannel(
              SocketProvider.createOutgoingChannel(), source, FrameListener.IGNORE_ALL);
      Runnable sendAndMove =
          () -> {
            channel.sendFrame(frame, frame.length);
            channel.flushOutput();
            channel.leaveLoop(() -> target.execute(() -> channel.joinLoop(target, () -> {})));
          };
      source.execute(
          () -> {
            channel.register();
            channel
                .getChannel()
                .connect(server.getLocalSocketAddress())
                .addListener(_ -> sendAndMove.run());
          });

      try (Socket receiver = server.accept()) {
        receiver.setSoTimeout(20_000);
        assertThat(receiver.getInputStream().readNBytes(frame.length).length)
            .isEqualTo(frame.length);
      }
    } finally {
      source.stop();
      target.stop();
    }
  }
}
