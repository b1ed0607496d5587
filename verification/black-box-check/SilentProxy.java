import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;

/** A TCP proxy on loopback that can hold all data, as a partition does, and deliver it late. */
final class SilentProxy {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private final ServerSocket listener = new ServerSocket(0, 1_024, LOOPBACK);
  private volatile boolean isSilent;

  SilentProxy(int targetPort) throws IOException {
    Thread.startVirtualThread(() -> acceptConnections(targetPort));
  }

  int getPort() {
    return listener.getLocalPort();
  }

  void setSilent(boolean isSilent) {
    this.isSilent = isSilent;
  }

  private void acceptConnections(int targetPort) {
    try {
      while (true) {
        Socket client = listener.accept();
        Thread.startVirtualThread(() -> serveConnection(client, targetPort));
      }
    } catch (IOException closed) {
      // The check has ended.
    }
  }

  private void serveConnection(Socket client, int targetPort) {
    try (client;
        Socket server = new Socket(LOOPBACK, targetPort)) {
      Thread.startVirtualThread(() -> forwardBytes(server, client));
      forwardBytes(client, server);
    } catch (IOException unreachable) {
      // The client sees its connection close.
    }
  }

  private void forwardBytes(Socket source, Socket destination) {
    byte[] buffer = new byte[8_192];
    try (destination) {
      destination.setTcpNoDelay(true);
      for (int length = 0; length >= 0; length = source.getInputStream().read(buffer)) {
        while (isSilent) {
          Thread.sleep(10);
        }
        destination.getOutputStream().write(buffer, 0, length);
      }
    } catch (IOException | InterruptedException closed) {
      // The other direction ends too.
    }
  }
}
