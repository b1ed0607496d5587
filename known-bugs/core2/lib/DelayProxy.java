import java.io.IOException;
import java.net.*;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** A loopback TCP proxy in front of PostgreSQL that delays each request by {@code delayMs}. */
public final class DelayProxy {
  public volatile int delayMs;
  public final String databaseUrl;
  private final ServerSocket listener;
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();

  public DelayProxy(Harness harness, String database) throws IOException {
    String directUrl = harness.getDatabaseUrl(database);
    int databasePort = URI.create(directUrl.substring("jdbc:".length())).getPort();
    listener = new ServerSocket(harness.allocatePort(), 50, InetAddress.getLoopbackAddress());
    databaseUrl = directUrl.replace(":" + databasePort, ":" + listener.getLocalPort());
    Thread.startVirtualThread(() -> {
      try {
        while (true) {
          Socket client = listener.accept(), server = new Socket(InetAddress.getLoopbackAddress(), databasePort);
          sockets.addAll(List.of(client, server));
          Thread.startVirtualThread(() -> copyBytes(client, server, true));
          Thread.startVirtualThread(() -> copyBytes(server, client, false));
        }
      } catch (IOException listenerClosed) {
        // closeSockets() was called.
      }
    });
  }

  /** Closes all connections and refuses new ones. */
  public void closeSockets() throws IOException {
    listener.close();
    for (Socket socket : sockets) socket.close();
  }

  private void copyBytes(Socket source, Socket target, boolean isDelayed) {
    byte[] buffer = new byte[1 << 18];
    try (source; target) {
      target.setTcpNoDelay(true);
      for (int byteCount; (byteCount = source.getInputStream().read(buffer)) > 0; ) {
        if (isDelayed && delayMs > 0) Thread.sleep(delayMs);
        target.getOutputStream().write(buffer, 0, byteCount);
      }
    } catch (IOException | InterruptedException connectionClosed) {
      // Closing both sockets ends the opposite direction.
    }
  }
}
