package dev.quorate.jdbc.servers;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * A TCP proxy for a loopback port that counts round trips: each time that a client sends again
 * after the server has sent.
 */
public final class RoundTripCounter implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final AtomicInteger roundTripCount = new AtomicInteger();
  private volatile Consumer<String> requestListener = request -> {};

  public RoundTripCounter(int serverPort) throws IOException {
    runUntilClosed(() -> acceptConnections(serverPort));
  }

  public int getPort() {
    return listener.getLocalPort();
  }

  /** Passes what clients send to {@code listener}, which delays it by blocking. */
  public void setRequestListener(Consumer<String> listener) {
    requestListener = listener;
  }

  /** Returns the number of round trips since the previous call. */
  public int takeCount() {
    return roundTripCount.getAndSet(0);
  }

  @Override
  public void close() throws IOException {
    listener.close();
    threads.shutdownNow();
  }

  private interface SocketTask {
    void run() throws IOException;
  }

  private void runUntilClosed(SocketTask task) {
    threads.execute(
        () -> {
          try {
            task.run();
          } catch (IOException closed) {
            // The peer or the listener closed, which ends the task.
          }
        });
  }

  private void acceptConnections(int serverPort) throws IOException {
    while (true) {
      Socket client = listener.accept();
      Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort);
      AtomicBoolean hasReply = new AtomicBoolean();
      runUntilClosed(() -> forwardBytes(server, client, reply -> hasReply.set(true)));
      runUntilClosed(
          () ->
              forwardBytes(
                  client,
                  server,
                  request -> {
                    roundTripCount.addAndGet(hasReply.getAndSet(false) ? 1 : 0);
                    requestListener.accept(request);
                  }));
    }
  }

  private static void forwardBytes(Socket source, Socket target, Consumer<String> beforeWrite)
      throws IOException {
    try (source;
        target) {
      target.setTcpNoDelay(true);
      byte[] buffer = new byte[1 << 16];
      for (int length; (length = source.getInputStream().read(buffer)) >= 0; ) {
        beforeWrite.accept(new String(buffer, 0, length, StandardCharsets.ISO_8859_1));
        target.getOutputStream().write(buffer, 0, length);
      }
    }
  }
}
